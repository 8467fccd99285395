// What an operator can do to a running MPI world: pset restart, pset signal, and planned moves.
#include "cli/commands/world.hpp"

#include <thread>

#include "base/duration.hpp"
#include "cli/daemons.hpp"
#include "cli/observer.hpp"
#include "cli/words.hpp"
#include "client/handles.hpp"
#include "os/spawn.hpp"

namespace pset::cli {
namespace {

// Ranks work on from their commit until the move, and that work is lost.
constexpr Duration kCheckpointPoll = std::chrono::milliseconds(5);

// Any other signal would end or stop ranks, which their launchers would take for a crash.
int parse_warning(const std::string& text) {
  for (const int warning : launch::kWarnings) {
    const std::string name = launch::name_of_signal(warning);
    if (text == name || text == "SIG" + name || text == std::to_string(warning)) return warning;
  }
  throw Failure(PSET_BAD_ARGUMENT, "the signal must be USR1, USR2, XCPU, ALRM or URG, not {:?}",
                text);
}

const SetName& last_world(const admin::Status& status) {
  if (status.ended || status.ending) throw Failure(PSET_ENDED, "the job has ended");
  if (!status.world.set.name.empty()) return status.world.set;
  throw Failure(PSET_CONFLICT,
                "this job has no world of pset launch yet; one whose processes are started "
                "without the launcher never has");
}

Result<admin::Status> send(const Daemon& daemon, const WorldNote& note) {
  return call_patiently(daemon.dir, admin::Submit{note});
}

int restart(const Context& context, const RestartAsked& asked) {
  const Daemon daemon = find_job(context.dir);
  const SetName& world = last_world(daemon.status);
  must(send(daemon, {world, asked}));
  context.out.say({{"world", to_text(world)}}, fmt::format("restarting {}", to_text(world)));
  return kExitOk;
}

struct SignalOptions {
  std::string signal;
  std::optional<std::string> set;
};

int signal_ranks(const Context& context, const SignalOptions& options) {
  const int warning = parse_warning(options.signal);
  const Daemon daemon = find_job(context.dir);
  const SetName& world = last_world(daemon.status);
  const std::string set = options.set.value_or(world.name);
  std::ignore = set_in(*Observer(daemon).latest(), set);  // fails for a misspelling
  must(send(daemon, {world, SignalAsked{warning, set}}));
  const char* name = launch::name_of_signal(warning);
  context.out.say({{"world", to_text(world)}, {"set", set}, {"signal", name}},
                  fmt::format("sent SIG{} to the ranks of {}", name, set));
  return kExitOk;
}

// Drained nodes may be switched off at once, so one of its two copies must be elsewhere. It fits no
// world in which a set has shrunk.
bool outlives_in_memory(const Bitmap& drained, Observer& observer, const std::string& world) {
  if (drained.count() != 1) return false;
  const ViewHandle view = observer.latest();
  const auto goes = [&](uint32_t member) {
    return member != PSET_VACANT && drained.test(NodeId(observer.describe(member).node));
  };
  const auto shrinks = [&](const std::string& name) {
    const SetHandle set = set_in(*view, name);
    return set->set->repair == PSET_REPAIR_SHRINK && std::ranges::any_of(members_of(*set), goes);
  };
  return std::ranges::none_of(names_in(*view), shrinks) &&
         !std::ranges::all_of(members_of(*set_in(*view, world)), goes);
}

std::optional<int64_t> number_of(const std::optional<MemoryCheckpoint>& memory) {
  if (!memory || memory->fate != MemoryCheckpoint::Fate::kCommitted) return std::nullopt;
  return memory->id.number;
}

}  // namespace

void PlannedMove::add_flags(CLI::App& app) {
  CLI::Option* after = app.add_flag("--after-checkpoint", asked_,
                                    "Wait until the MPI world commits its next checkpoint");
  app.add_option("--signal", signal_, "Ask its ranks for one with this signal, such as USR1")
      ->needs(after);
  add_duration(app, "--timeout", timeout_, "Change nothing if none comes in this long")
      ->needs(after);
}

std::optional<AfterCommit> PlannedMove::await_checkpoint(const std::filesystem::path& dir,
                                                         const Bitmap& drained) const {
  if (!asked_) return std::nullopt;
  const int warning = signal_ ? parse_warning(*signal_) : 0;
  const Daemon daemon = find_job(dir);
  std::ignore = last_world(daemon.status);  // fails without one
  Observer observer(daemon);
  std::ignore = observer.latest();  // or an old commit could pass for the next
  bool told = false;
  bool is_disk_behind = false;
  const admin::Status first = must(admin::call(daemon.dir, admin::GetStatus{}));
  std::optional<MemoryCheckpoint> seen = first.in_memory;
  const Time deadline = began_ + timeout_;
  for (SetName warned; current_time() < deadline; std::this_thread::sleep_for(kCheckpointPoll)) {
    const admin::Status status = must(admin::call(daemon.dir, admin::GetStatus{}));
    const SetName& world = last_world(status);
    // A writer in the background may commit a step on disk that the memory has long passed.
    if (status.on_disk && status.on_disk->index > first.applied) {
      if (status.on_disk->value >= number_of(seen)) return AfterCommit{world};
      if (!std::exchange(is_disk_behind, true))
        progress(
            "the checkpoint on disk is behind the one in memory, so this move waits for another");
    }
    const std::optional<MemoryCheckpoint> last = std::exchange(seen, status.in_memory);
    if (number_of(seen) && seen->follows(last)) {
      // A commit with a `why` fits no next world.
      if (seen->why.empty() && outlives_in_memory(drained, observer, world.name))
        return AfterCommit{seen->world, true};
      if (!std::exchange(told, true))
        progress("this move could lose a checkpoint in memory, so it waits for one on disk");
    }
    // A fault may take the world that was warned, and then its successor is.
    if (warning == 0 || !status.world.current || world == warned) continue;
    const Result<admin::Status> sent = send(daemon, {world, SignalAsked{warning, world.name}});
    if (!sent && sent.error().status != PSET_SUPERSEDED) throw Failure(sent.error());
    warned = world;
  }
  throw Failure(PSET_TIMED_OUT, "no {}checkpoint was committed{} within {}; nothing changed",
                is_disk_behind ? "current " : "", told ? " on disk" : "",
                format_duration(timeout_));
}

void add_world(Commands& commands) {
  auto restarting = commands.add("restart", "Restart the MPI world from its checkpoint", restart);
  restarting.app.add_option("--reason", restarting.options.reason, "For the log");

  auto signalling = commands.add("signal", "Send a signal to the MPI world's ranks", signal_ranks);
  signalling.app.add_option("signal", signalling.options.signal, "USR1, USR2, XCPU, ALRM or URG")
      ->required();
  signalling.app.add_option("set", signalling.options.set, "Only to this set's ranks");
}

}  // namespace pset::cli
