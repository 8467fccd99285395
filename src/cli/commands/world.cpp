// What an operator can do to a running MPI world: pset restart and pset signal.
#include "cli/commands/world.hpp"

#include <algorithm>

#include "cli/commands.hpp"
#include "cli/observer.hpp"
#include "cli/words.hpp"
#include "cli/world_list.hpp"
#include "os/spawn.hpp"

namespace pset::cli {
namespace {

Result<admin::Status> send(const Daemon& daemon, const WorldNote& note) {
  return call_patiently(daemon.dir, admin::Submit{note});
}

// The planner refuses a note for an attempt that is over, and has no words for one that never was.
const SetName& last_attempt(const WorldRecord& world) {
  if (world.end) throw Failure(PSET_CONFLICT, "{}", explain_end(world));
  if (world.state.set.name.empty())
    throw Failure(PSET_CONFLICT, "{} has not begun yet", world.name());
  return world.state.set;
}

struct RestartOptions {
  std::string world;
  RestartAsked asked;
};

int restart(const Context& context, const RestartOptions& options) {
  const Daemon daemon = find_job(context.dir);
  const WorldRecord chosen = choose_world(daemon, options.world);
  const SetName& world = last_attempt(chosen);
  must(send(daemon, {world, options.asked}));
  context.out.say({{"world", to_text(world)}}, fmt::format("restarting {}", to_text(world)));
  return kExitOk;
}

struct SignalOptions {
  std::string signal;
  std::optional<std::string> set;
};

// Those that have ranks in the set. Without a set's name, all that run.
std::vector<SetName> attempts_with(const std::optional<std::string>& set, const Daemon& daemon) {
  const ViewHandle view = Observer(daemon).latest();
  const admin::Status status = latest_worlds(daemon);
  const auto named = std::ranges::find(status.worlds, set, &WorldRecord::name);
  if (named != status.worlds.end()) return {last_attempt(*named)};
  std::vector<uint32_t> members = set ? members_of(*set_in(*view, *set)) : std::vector<uint32_t>();
  std::ranges::sort(members);
  const auto is_meant = [&](uint32_t member) {
    return member != PSET_VACANT && (!set || std::ranges::binary_search(members, member));
  };
  std::vector<SetName> attempts;
  for (const WorldRecord& world : status.worlds) {
    if (!world.end && world.state.current &&
        pset_view_version(view.get(), world.name().c_str()) != 0 &&
        std::ranges::any_of(members_of(*set_in(*view, world.name())), is_meant)) {
      attempts.push_back(world.state.set);
    }
  }
  return attempts;
}

int signal_worlds(const Context& context, const Daemon& daemon, int warning,
                  const std::optional<std::string>& set) {
  std::vector<std::string> sent;
  for (const SetName& world : attempts_with(set, daemon)) {
    const Result<admin::Status> done =
        send(daemon, {world, SignalAsked{warning, set.value_or(world.name)}});
    if (!done && done.error().status != PSET_SUPERSEDED) throw Failure(done.error());
    done ? sent.push_back(to_text(world)) : progress(done.error().message);
  }
  if (sent.empty())
    throw Failure(PSET_CONFLICT, "no world is running{}", set ? " with ranks of " + *set : "");
  const char* name = launch::name_of_signal(warning);
  context.out.say({{"worlds", sent}, {"set", set ? Json(*set) : Json()}, {"signal", name}},
                  fmt::format("sent SIG{} to {}", name, list_some(sent)));
  return kExitOk;
}

int signal_ranks(const Context& context, const SignalOptions& options) {
  const int warning = parse_warning(options.signal);
  const Daemon daemon = find_job(context.dir);
  require_running(daemon.status);
  if (daemon.status.declares_worlds) return signal_worlds(context, daemon, warning, options.set);
  const SetName world = choose_world(daemon, "").state.set;
  const std::string set = options.set.value_or(world.name);
  std::ignore = set_in(*Observer(daemon).latest(), set);  // fails for a misspelling
  must(send(daemon, {world, SignalAsked{warning, set}}));
  const char* name = launch::name_of_signal(warning);
  context.out.say({{"world", to_text(world)}, {"set", set}, {"signal", name}},
                  fmt::format("sent SIG{} to the ranks of {}", name, set));
  return kExitOk;
}

}  // namespace

int parse_warning(const std::string& text) {
  for (const int warning : launch::kWarnings) {
    const std::string name = launch::name_of_signal(warning);
    if (text == name || text == "SIG" + name || text == std::to_string(warning)) return warning;
  }
  throw Failure(PSET_BAD_ARGUMENT, "the signal must be USR1, USR2, XCPU, ALRM or URG, not {:?}",
                text);
}

void require_running(const admin::Status& status) {
  if (status.ended || status.ending) throw Failure(PSET_ENDED, "the job has ended");
}

WorldRecord choose_world(const Daemon& daemon, const std::string& name) {
  require_running(daemon.status);
  if (!daemon.status.declares_worlds && daemon.status.world.set.name.empty()) {
    throw Failure(PSET_CONFLICT,
                  "this job has no world of pset launch yet; one whose processes are started "
                  "without the launcher never has");
  }
  admin::Status status = latest_worlds(daemon);
  require_running(status);
  if (!name.empty()) return world_in(status, name);
  std::erase_if(status.worlds, [](const WorldRecord& world) { return world.end.has_value(); });
  if (status.worlds.size() == 1) return status.worlds[0];
  if (status.worlds.empty()) throw Failure(PSET_CONFLICT, "no world is running");
  throw Failure(PSET_BAD_ARGUMENT,
                "{} worlds have not ended, so name the one that you mean; see pset worlds",
                status.worlds.size());
}

void add_world(Commands& commands) {
  auto restarting = commands.add("restart", "Restart an MPI world from its checkpoint", restart);
  restarting.app.add_option("world", restarting.options.world, "Its name, if the job has several")
      ->check(refuse_empty);
  restarting.app.add_option("--reason", restarting.options.asked.reason, "For the log");

  auto signalling =
      commands.add("signal", "Send a signal to the ranks of MPI worlds", signal_ranks);
  signalling.app.add_option("signal", signalling.options.signal, "USR1, USR2, XCPU, ALRM or URG")
      ->required();
  signalling.app.add_option("set", signalling.options.set, "Only to this world's or set's ranks");
}

}  // namespace pset::cli
