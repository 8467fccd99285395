#include "cli/commands/world_watch.hpp"

#include <thread>

#include "cli/commands/empty_watch.hpp"
#include "cli/history/replay.hpp"
#include "cli/world_list.hpp"

namespace pset::cli {
namespace {

// A cycle's next step waits for this command.
constexpr Duration kWorldInterval = std::chrono::milliseconds(100);
constexpr int kRestPerReplay = 4;

std::optional<End> end_of(const WorldRecord& world, bool is_declared,
                          const std::optional<End>& job) {
  return is_declared ? cli::end_of(world, job) : job;
}

}  // namespace

Sight WorldWatch::look() {
  const Result<Daemon> daemon = find_daemon(dir_, {.world = name_});
  Sight sight = daemon ? ask(*daemon) : read_log(daemon.error());
  if (!sight.end) std::this_thread::sleep_for(sight.lost ? kWaitInterval : kWorldInterval);
  return sight;
}

bool WorldWatch::follows(JobId job) {
  if (run_ == JobId()) run_ = job;
  return job == run_;
}

Sight WorldWatch::ask(const Daemon& daemon) {
  admin::Status status = daemon.status;
  if (knows_its_job(status) && !follows(status.job))
    return {.lost = Error{PSET_CONFLICT, fmt::format("another run has taken {}", dir_.string())}};
  const bool is_current = knows_its_job(status) && (status.in_touch || status.ended);
  // The world may have been started a moment ago, on another node.
  if (status.worlds.empty() && is_current) {
    try {
      status = latest_worlds(daemon);
    } catch (const Failure& failure) {
      return {.lost = Error{failure.status(), failure.what()}};
    }
    // The one world of a job that declares none has no name until it has met.
    if (!status.declares_worlds && status.worlds.empty() && !end_in(status)) return {};
    std::ignore = world_in(status, name_);
  }
  if (knows_its_job(status) && !status.worlds.empty()) {
    const std::optional<End> end =
        end_of(world_in(status, name_), status.declares_worlds, end_in(status));
    if (end || is_current) return {end};
  }
  // Its job may have ended unheard, and then it would never have a quorum again.
  return {.lost =
              Error{PSET_NO_QUORUM, fmt::format("the daemon in {} has no {}", daemon.dir.string(),
                                                status.job == JobId() ? "job" : "quorum")}};
}

Sight WorldWatch::read_log(const Error& no_daemon) {
  const Time start = current_time();
  if (start < read_at_) return {.lost = no_daemon};
  std::optional<Replay> replay;
  try {
    replay.emplace(dir_).run([](const Event& /*event*/) {});
  } catch (const Failure&) {
    return {.lost = no_daemon};  // a daemon may be about to make the log, or to mend it
  }
  read_at_ = current_time() + kRestPerReplay * (current_time() - start);
  if (replay->job() == JobId() || !follows(replay->job())) return {.lost = no_daemon};
  const Directory& directory = replay->directory();
  const WorldRecord* world = directory.world(name_);
  if (world == nullptr && directory.concluded()) {
    std::vector<WorldRecord> worlds;
    for (const auto& [name, other] : directory.worlds()) worlds.push_back(other);
    throw unknown_world(name_, worlds);
  }
  if (world == nullptr) return {.lost = no_daemon};
  return {.end = end_of(*world, directory.declares_worlds(), directory.concluded()),
          .lost = no_daemon};
}

}  // namespace pset::cli
