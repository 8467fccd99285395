#include "cli/commands/planned_move.hpp"

#include <map>
#include <set>
#include <thread>

#include "base/duration.hpp"
#include "cli/commands/flush_now.hpp"
#include "cli/commands/world.hpp"
#include "cli/observer.hpp"
#include "cli/outlast.hpp"
#include "cli/words.hpp"
#include "cli/world_list.hpp"
#include "client/handles.hpp"

namespace pset::cli {
namespace {

// Ranks work on from their commit until the move, and that work is lost.
constexpr Duration kCheckpointPoll = std::chrono::milliseconds(5);
constexpr Duration kListingInterval = std::chrono::seconds(1);

bool is_wholly_on(const Bitmap& nodes, Observer& observer, const std::string& world) {
  const ViewHandle view = observer.latest();
  if (pset_view_version(view.get(), world.c_str()) == 0) return false;
  return std::ranges::all_of(members_of(*set_in(*view, world)), [&](uint32_t member) {
    return member != PSET_VACANT && nodes.test(NodeId(observer.describe(member).node));
  });
}

// A sealed checkpoint fits no world whose sets a publish has changed, or in which one has shrunk.
bool keeps_the_roles(const Bitmap& drained, Observer& observer) {
  if (drained.empty()) return false;
  const ViewHandle view = observer.latest();
  const auto goes = [&](uint32_t member) {
    return member != PSET_VACANT && drained.test(NodeId(observer.describe(member).node));
  };
  const auto shrinks = [&](const std::string& name) {
    const SetHandle set = set_in(*view, name);
    return set->set->repair == PSET_REPAIR_SHRINK && std::ranges::any_of(members_of(*set), goes);
  };
  return std::ranges::none_of(names_in(*view), shrinks);
}

std::optional<int64_t> number_of(const std::optional<MemoryCheckpoint>& memory) {
  if (!memory || memory->fate != MemoryCheckpoint::Fate::kCommitted) return std::nullopt;
  return memory->id.number;
}

// Waits for the commits of one world.
class CommitWatch {
 public:
  CommitWatch(const WorldRecord& first, Index applied, bool is_one_of_many)
      : since_(applied), seen_(first.in_memory), is_one_of_many_(is_one_of_many) {}

  // A commit that has come since the watch began, and that suits the move.
  std::optional<AfterCommit> look(const WorldRecord& world, const Bitmap& drained,
                                  Observer& observer) {
    // A writer in the background may commit a step on disk that the memory has long passed.
    if (world.on_disk && world.on_disk->index > since_) {
      if (world.on_disk->value >= number_of(seen_)) return AfterCommit{world.state.set};
      if (!std::exchange(is_disk_behind_, true))
        progress(
            "the checkpoint on disk is behind the one in memory, so this move waits for another");
    }
    const std::optional<MemoryCheckpoint> last = std::exchange(seen_, world.in_memory);
    if (!seen_ || !number_of(seen_) || !seen_->follows(last)) return std::nullopt;
    // A commit with a `why` fits no next world. Drained nodes may be switched off at once, so one
    // of its two copies must be elsewhere.
    const bool fits = seen_->why.empty() && keeps_the_roles(drained, observer);
    if (world.flush.terms && !fits) {
      throw Failure(PSET_CONFLICT,
                    "with --flush, no checkpoint of {} would fit its ranks after this move; see "
                    "pset unpack and pset pack",
                    world.name());
    }
    if (fits && drained.count() == 1 &&
        (is_one_of_many_ || !is_wholly_on(drained, observer, world.name()))) {
      return AfterCommit{seen_->world, true};
    }
    // With --flush the commit reaches the disk just after the move, and the command waits for that.
    if (world.flush.terms && !world.flush.failure) return AfterCommit{seen_->world};
    if (!std::exchange(needs_disk_, true))
      progress("this move could lose a checkpoint in memory, so it waits for one on disk");
    return std::nullopt;
  }

  // A fault may take the attempt that was warned, and then its successor is.
  void warn(const Daemon& daemon, const WorldState& world, int warning) {
    if (warning == 0 || !world.current || world.set == warned_) return;
    const Result<admin::Status> sent = call_patiently(
        daemon.dir, admin::Submit{WorldNote{world.set, SignalAsked{warning, world.set.name}}});
    if (!sent && sent.error().status != PSET_SUPERSEDED) throw Failure(sent.error());
    warned_ = world.set;
  }

  [[nodiscard]] std::string what_is_missing() const {
    return fmt::format("no {}checkpoint was committed{}", is_disk_behind_ ? "current " : "",
                       needs_disk_ ? " on disk" : "");
  }

 private:
  Index since_;
  std::optional<MemoryCheckpoint> seen_;
  bool is_one_of_many_;
  SetName warned_;
  bool is_disk_behind_ = false;
  bool needs_disk_ = false;
};

std::vector<std::string> worlds_on(const Bitmap& nodes, const Daemon& daemon, Observer& observer) {
  const ViewHandle view = observer.latest();
  const auto is_there = [&](uint32_t member) {
    return member != PSET_VACANT && nodes.test(NodeId(observer.describe(member).node));
  };
  std::vector<std::string> names;
  for (const WorldRecord& world : latest_worlds(daemon).worlds) {
    if (!world.end && pset_view_version(view.get(), world.name().c_str()) != 0 &&
        std::ranges::any_of(members_of(*set_in(*view, world.name())), is_there)) {
      names.push_back(world.name());
    }
  }
  return names;
}

void flush_after_move(const Daemon& daemon, const std::vector<std::string>& worlds) try {
  flush_last_commits(daemon, worlds);
} catch (const Failure& failure) {
  throw Failure(failure.status(),
                "the move is made, but its checkpoint is only in the memory of the old nodes: {}",
                failure.what());
}

}  // namespace

void PlannedMove::add_flags(CLI::App& app, bool names_world) {
  CLI::Option* after = app.add_flag("--after-checkpoint", asked_,
                                    "Wait until the MPI world commits its next checkpoint");
  app.add_option("--signal", signal_, "Ask its ranks for one with this signal, such as USR1")
      ->needs(after);
  add_duration(app, "--timeout", timeout_, "Change nothing if none comes in this long")
      ->needs(after);
  if (names_world) add_world_flag(app, world_, "Which world, if the job has several")->needs(after);
}

void PlannedMove::make(const std::filesystem::path& dir, const Bitmap& drained,
                       const std::function<bool(const AfterCommit&)>& move) const {
  const Time deadline = current_time() + timeout_;
  const int warning = signal_ ? parse_warning(*signal_) : 0;
  const Daemon daemon = find_job(dir);
  require_running(daemon.status);
  const bool is_by_node = daemon.status.declares_worlds && !drained.empty();
  std::vector<std::string> names;
  if (!is_by_node) names = {choose_world(daemon, world_).name()};
  Observer observer(daemon);

  std::map<std::string, std::optional<CommitWatch>> watches;
  for (const std::string& name : names) watches[name];
  // Until the first move bars the nodes, a start or a repair can put another world on them.
  Time listed_at = Time::min();
  const auto list_worlds = [&] {
    if (!is_by_node || (!watches.empty() && current_time() < listed_at + kListingInterval)) return;
    listed_at = current_time();
    for (const std::string& name :
         outlast(dir, deadline, [&] { return worlds_on(drained, daemon, observer); })) {
      watches[name];
      if (std::ranges::count(names, name) == 0) names.push_back(name);
    }
  };
  // A small member has only the drained node, and the log does not show whether a spare took its
  // second copy. So it moves at a commit in memory, and is safe from its next commit on.
  std::set<std::string> moved;
  std::vector<std::string> to_flush;
  const auto is_done = [&](const std::string& name, std::optional<CommitWatch>& watch) {
    if (!watch) std::ignore = observer.latest();  // or an old commit could pass for the next
    const admin::Status status = outlast(dir, deadline, [&] {
      return must(admin::call(daemon.dir, admin::GetStatus{.world = name}));
    });
    require_running(status);
    const WorldRecord& world = world_in(status, name);
    if (world.end && is_by_node) return true;
    if (world.end) throw Failure(PSET_CONFLICT, "{}", explain_end(world));
    if (!watch) watch.emplace(world, status.applied, is_by_node);
    if (const std::optional<AfterCommit> commit = watch->look(world, drained, observer)) {
      watch.reset();
      if (moved.contains(name)) return true;
      const bool may_be_only_copy = commit->in_memory && is_wholly_on(drained, observer, name);
      if (!move(*commit)) return false;
      if (may_be_only_copy) moved.insert(name);
      if (world.flush.terms && !commit->in_memory) to_flush.push_back(name);
      return !may_be_only_copy;
    }
    watch->warn(daemon, world.state, warning);
    return false;
  };
  while (true) {
    for (auto one = watches.begin(); one != watches.end();)
      one = is_done(one->first, one->second) ? watches.erase(one) : std::next(one);
    list_worlds();
    if (watches.empty() || current_time() >= deadline) break;
    std::this_thread::sleep_for(kCheckpointPoll);
  }
  flush_after_move(daemon, to_flush);
  if (watches.empty()) return;
  const std::optional<CommitWatch>& first = watches.begin()->second;
  const std::string missing = first ? first->what_is_missing() : "no checkpoint was committed";
  if (!is_by_node)
    throw Failure(PSET_TIMED_OUT, "{} within {}; nothing changed", missing,
                  format_duration(timeout_));
  for (const std::string& name : moved) {
    if (!watches.contains(name)) continue;
    throw Failure(PSET_TIMED_OUT,
                  "{} has moved, but has committed no checkpoint since; the drained node may have "
                  "the only copy of its last",
                  name);
  }
  const size_t gone = names.size() - watches.size();
  std::erase_if(names, [&](const std::string& name) { return !watches.contains(name); });
  throw Failure(PSET_TIMED_OUT, "{} by {} within {}; {}", missing, list_some(names),
                format_duration(timeout_),
                gone == 0 ? "nothing changed" : counted(gone, "other world") + " left those nodes");
}

}  // namespace pset::cli
