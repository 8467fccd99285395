// pset recover
#include <random>
#include <thread>

#include "agreement/quorum.hpp"
#include "base/duration.hpp"
#include "cli/commands.hpp"
#include "cli/daemons.hpp"
#include "cli/observer.hpp"
#include "cli/which_run.hpp"
#include "node/version_skip.hpp"

namespace pset::cli {
namespace {

using namespace std::chrono_literals;

constexpr const char* kRiskFlag = "--accept-losing-commits";
constexpr Duration kRepeatInterval = 500ms;

struct RecoverOptions {
  bool risk_accepted = false;
  Duration timeout{};  // 0 to follow the job's settings
};

// A recovery takes a few election timeouts, and a few syncs of disks that may be slow.
Duration usual_limit(const Settings& settings) { return 20s + 10 * settings.election_timeout; }

// A daemon counts as in touch for a while after the quorum has gone, so only a 'latest' proves one.
bool has_quorum(const Daemon& daemon) {
  if (!daemon.status.in_touch) return false;
  try {
    return Observer(daemon).latest() != nullptr;
  } catch (const Failure& failure) {
    if (failure.status() == PSET_NO_QUORUM || failure.status() == PSET_UNREACHABLE) return false;
    throw;
  }
}

// A daemon that can't write its log is never in good standing.
bool is_back(const Daemon& daemon) {
  const admin::Status& status = daemon.status;
  return status.coordinator && (status.good_standing || !status.disk_error.empty()) &&
         has_quorum(daemon);
}

Failure give_up(const admin::Status& status, Duration limit) {
  const std::string after = format_duration(limit);
  if (status.coordinator) {
    return {PSET_TIMED_OUT,
            "the job has a quorum again, but this daemon was not admitted within {}", after};
  }
  if (status.answering == 0) {
    return {PSET_TIMED_OUT, "no count of the daemons ended within {}; give a longer --timeout",
            after};
  }
  if (status.answering < majority_of(status.roster_size)) {
    return {PSET_NO_QUORUM, "even a forced recovery needs a majority, and {} of {} answered in {}",
            status.answering, status.roster_size, after};
  }
  return {PSET_TIMED_OUT,
          "{} of {} daemons answer, but no election ended within {}; it may yet. If disks are "
          "slow, repeat this with a longer --timeout",
          status.answering, status.roster_size, after};
}

void force_quorum(Daemon& daemon, const RecoverOptions& options) {
  auto& [dir, status] = daemon;
  const Time start = current_time();
  Time repeat_at = start;
  Time tell_at = start + kProgressInterval;
  do {
    const Time now = current_time();
    const Duration limit = options.timeout == 0s ? usual_limit(status.settings) : options.timeout;
    if (now - start > limit) throw give_up(status, limit);
    if (now >= tell_at) {
      progress(status.answering == 0
                   ? "counting the daemons"
                   : fmt::format("{} of {} daemons answer", status.answering, status.roster_size));
      tell_at = now + kProgressInterval;
    }
    if (now >= repeat_at) {
      must(admin::call(dir, admin::ForceRecovery{}));
      repeat_at = now + kRepeatInterval;
    }
    std::this_thread::sleep_for(kPollInterval);
    status = must(admin::call(dir, admin::GetStatus{}));
  } while (!is_back(daemon));
}

// The logs may be old ones that show no sign of it, so the election may not have skipped.
void skip(const Daemon& daemon) {
  std::random_device random;
  const admin::Submit request{skip_versions(Incarnation(random()), Term(random()))};
  const Result<admin::Status> done = call_patiently(daemon.dir, request);
  if (done || done.error().status == PSET_ENDED) return;  // an ended job makes no more versions
  throw Failure(done.error().status, "version numbers may not have skipped, so repeat this: {}",
                done.error().message);
}

int recover(const Context& context, const RecoverOptions& options) {
  if (!options.risk_accepted) {
    throw Failure(
        PSET_BAD_ARGUMENT,
        "recovery goes on without the missing daemons' logs. If those and the empty or old "
        "disks make half of the roster, it can lose committed versions. "
        "If the daemons can't be brought back, repeat this with {}",
        kRiskFlag);
  }
  require_meant_run(context.dir);
  Daemon daemon = must(find_daemon(context.dir));
  if (daemon.status.job == JobId()) {
    throw Failure(PSET_NOT_YET, "the daemon in {} has no log; recover from a node that has one",
                  daemon.dir.string());
  }
  const bool is_forced = !has_quorum(daemon);
  if (is_forced) force_quorum(daemon, options);
  skip(daemon);
  context.out.say({{"forced", is_forced}},
                  is_forced
                      ? "the job has a quorum again, and version numbers skip ahead"
                      : "the job has a quorum; nothing was forced, but version numbers skip ahead");
  return kExitOk;
}

}  // namespace

void add_recover(Commands& commands) {
  auto [app, options] =
      commands.add("recover", "Force a quorum after restarts; it can lose commits", recover);
  app.add_flag(kRiskFlag, options.risk_accepted, "Go on although committed versions may be lost");
  add_duration(app, "--timeout", options.timeout,
               "Give up after this long; 0 means 20s and ten election timeouts");
}

}  // namespace pset::cli
