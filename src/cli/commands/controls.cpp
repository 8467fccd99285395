// What an operator can do to a running job: pset drain, dead, hold, release, retire and end.
#include <thread>

#include "cli/commands.hpp"
#include "cli/commands/planned_move.hpp"
#include "cli/commands/world.hpp"
#include "cli/daemons.hpp"
#include "cli/node_names.hpp"
#include "cli/run/run_status.hpp"
#include "cli/which_run.hpp"
#include "cli/words.hpp"
#include "cli/world_list.hpp"

namespace pset::cli {
namespace {

constexpr Duration kLookInterval = std::chrono::milliseconds(250);
constexpr const char* kNodesHelp = "By number (3, 0-15) or by host (nid[001-004])";
constexpr const char* kForceHelp = "Even if that leaves a rank vacant or a set empty";

struct NodesOptions {
  std::vector<std::string> nodes;
  bool force = false;
  bool undo = false;
  PlannedMove move;
};

// The nodes that a command is about, and a daemon to ask.
class Target {
 public:
  Target(const Context& context, const NodesOptions& options)
      : context_(context),
        daemon_(find_job(context.dir, {.roster = true})),
        nodes_(find_nodes(daemon_.status.roster, options.nodes)) {
    avoid_the_nodes();
  }

  [[nodiscard]] const Bitmap& nodes() const { return nodes_; }
  [[nodiscard]] bool has_many_worlds() const { return daemon_.status.declares_worlds; }
  [[nodiscard]] std::vector<NodeId> list() const {
    std::vector<NodeId> all;
    nodes_.for_each([&](NodeId node) { all.push_back(node); });
    return all;
  }

  // Returns the status afterwards.
  const admin::Status& ask(const admin::Request& request) {
    Result<admin::Status> status = call_patiently(daemon_.dir, request);
    if (!status && status.error().status == PSET_CONFLICT) {
      status.error().message += "; nothing changed. Add spares first, or give --force";
    }
    must(std::move(status).map([&](admin::Status brief) { after_ = std::move(brief); }));
    // The request is done, even if the daemon goes with it.
    return after_ = admin::call(daemon_.dir, admin::GetStatus{.roster = true}).value_or(after_);
  }

  // Adds the nodes' hosts, and what the job is left with.
  void report(Json result, std::string_view verb, const std::string& more = "") const {
    const std::vector<std::string> hosts = hosts_of(daemon_.status.roster, nodes_);
    std::string text = fmt::format("{} {}: {} ({}){}", verb, counted(nodes_.count(), "node"),
                                   abridged(ranges_of(nodes_)), list_some(hosts), more);
    const bool surveyed = !after_.roster.empty();
    if (surveyed) text += fmt::format("; {} left", counted(after_.reserves.usable, "usable spare"));
    if (after_.vacant_ranks > 0) text += "; " + counted(after_.vacant_ranks, "vacant rank");
    if (!after_.emptied.empty()) text += "; no member is left in " + list_some(after_.emptied);
    result["hosts"] = hosts;
    result["spares"] = surveyed ? Json(after_.reserves.usable) : Json();
    result["vacant_ranks"] = after_.vacant_ranks;
    context_.out.say(std::move(result), text);
  }

 private:
  // In a local cluster, it picks a daemon that will still be there to give the answer.
  void avoid_the_nodes() {
    const auto stays = [&](const admin::Status& status) {
      return status.in_touch && !(status.self && nodes_.test(*status.self));
    };
    if (stays(daemon_.status) || !daemon_.status.in_touch) return;
    for (const std::filesystem::path& dir : daemon_directories(context_.dir)) {
      if (const auto other = find_daemon(dir); other && stays(other->status)) {
        daemon_.dir = dir;
        return;
      }
    }
  }

  const Context& context_;
  Daemon daemon_;
  Bitmap nodes_;
  admin::Status after_;
};

int drain(const Context& context, const NodesOptions& options) {
  Target target(context, options);
  Drain request{target.list()[0], !options.undo, options.force, target.nodes()};
  std::optional<Bitmap> drained;
  const auto move = [&](const AfterCommit& commit) {
    try {
      Drain planned = request;
      planned.after = commit;
      drained = target.ask(admin::Submit{planned}).drained;
      return true;
    } catch (const Failure& failure) {
      if (failure.status() != PSET_SUPERSEDED) throw;
      progress(fmt::format("{}, so this move waits for the next checkpoint", failure.what()));
      return false;
    }
  };
  if (options.move.is_asked()) options.move.make(context.dir, target.nodes(), move);
  // Each of many worlds has taken only its own slots away, and the nodes may have had none.
  if (!drained || target.has_many_worlds()) drained = target.ask(admin::Submit{request}).drained;
  target.report({{"drained", ranges_of(*drained)}}, options.undo ? "undrained" : "drained");
  return kExitOk;
}

int dead(const Context& context, const NodesOptions& options) {
  Target target(context, options);
  target.ask(admin::Submit{DeclareDead{target.nodes()}});
  target.report({{"dead", ranges_of(target.nodes())}}, "evicted the processes of");
  return kExitOk;
}

int retire(const Context& context, const NodesOptions& options) {
  Target target(context, options);
  const uint32_t voters = target.ask(admin::Retire{target.list(), options.force}).roster_size;
  target.report({{"retired", ranges_of(target.nodes())}, {"voters", voters}}, "retired",
                "; the roster now has " + counted(voters, "daemon"));
  return kExitOk;
}

int set_hold(const Context& context, bool held) {
  must(call_patiently(find_job(context.dir).dir, admin::Submit{Hold{held}}));
  context.out.say({{"held", held}}, held ? "nobody is evicted for silence until pset release"
                                         : "evictions for silence have resumed");
  return kExitOk;
}

int hold(const Context& context, const NoOptions& /*options*/) { return set_hold(context, true); }

int release(const Context& context, const NoOptions& /*options*/) {
  return set_hold(context, false);
}

struct EndOptions {
  End end;
  std::string world;
  bool by_exits = false;
  Duration patience = std::chrono::seconds(10);
};

// A job in which a member works has not ended by exits.
End await_end_by_exits(const std::filesystem::path& dir, Duration patience, admin::Status& status) {
  Time moved_at = current_time();
  for (bool told = false; !status.ending && !status.ended;) {
    if (is_part_of_a_rank(status.job)) {
      throw Failure(PSET_BAD_ARGUMENT,
                    "--by-exits would wait for this task's own exit; run it outside the tasks");
    }
    const ExitVerdict exits = judge_logged_exits(dir);
    if (!exits.is_early) return exits.end(kAllHaveExited);
    if (!exits.is_blocked) moved_at = current_time();
    if (exits.is_blocked && current_time() - moved_at >= patience)
      return exits.end("every member waited for a vacant rank");
    if (!std::exchange(told, true)) progress(kWaitingForMembers);
    do {
      std::this_thread::sleep_for(kLookInterval);
      const JobId job = std::exchange(status, find_job(dir).status).job;
      if (status.job != job) throw Failure(PSET_CONFLICT, "another job has taken {}", dir.string());
    } while (!status.ending && !status.ended && current_time() < exits.judge_again_at);
  }
  return {};
}

int end_world(const Context& context, const Daemon& daemon, const EndOptions& options) {
  if (!daemon.status.declares_worlds) throw no_declared_worlds();
  const WorldRecord before = choose_world(daemon, options.world);
  if (before.end) throw Failure(PSET_CONFLICT, "{}; nothing changed", explain_end(before));
  const admin::Status after = must(call_patiently(
      daemon.dir,
      admin::Submit{.action = EndWorld{{options.world}, options.end}, .world = options.world}));
  // The world's own end may have come first.
  const End ended = world_in(after, options.world).end.value_or(options.end);
  context.out.say({{"world", options.world}, {"status", ended.status}, {"reason", ended.reason}},
                  fmt::format("{} has ended with status {}", options.world, ended.status));
  return kExitOk;
}

int end(const Context& context, const EndOptions& options) {
  const Daemon daemon = find_job(context.dir);
  if (!options.world.empty()) return end_world(context, daemon, options);
  admin::Status status = daemon.status;
  End request = options.end;
  // Every rank may run this command, and none of them means to give up the last flush.
  request.cuts_short = status.ending && !is_part_of_a_rank(status.job);
  while (true) {
    if (options.by_exits) request = await_end_by_exits(context.dir, options.patience, status);
    if (request.status == 0 && (status.ending || (status.ended && !daemon.status.ended))) break;
    Result<admin::Status> after = call_patiently(daemon.dir, admin::Submit{request});
    if (!after && after.error().status == PSET_CONFLICT && request.only_at) continue;
    // Every rank may run this command, and a failure of one that comes second would be the job's.
    if (!after && after.error().status == PSET_ENDED && !status.ended) {
      after = admin::call(daemon.dir, admin::GetStatus{}).value_or(status);
    }
    status = must(std::move(after));
    break;
  }
  // Somebody else's end may have come first.
  const End ended = status.ended.value_or(status.ending.value_or(request));
  context.out.say(
      {{"status", ended.status}, {"reason", ended.reason}},
      fmt::format("the job has ended with status {}{}", ended.status,
                  status.ending ? ", unless a process fails to finish; see pset wait" : ""));
  return kExitOk;
}

}  // namespace

void add_controls(Commands& commands) {
  const auto add_for_nodes = [&](const char* name, const char* summary, auto action) {
    auto command = commands.add(name, summary, action);
    command.app.add_option("nodes", command.options.nodes, kNodesHelp)->required();
    return command;
  };
  auto draining = add_for_nodes("drain", "Replace nodes' members, and bar their spares", drain);
  draining.app.add_flag("--force", draining.options.force, kForceHelp);
  draining.app.add_flag("--undo", draining.options.undo, "Let their spares be used again");
  draining.options.move.add_flags(draining.app, false);
  add_for_nodes("dead", "Say that nodes are dead, so that repairs need not wait", dead);

  commands.add("hold", "Stop evicting nodes and processes for silence", hold);
  commands.add("release", "Resume those evictions", release);

  auto retiring = add_for_nodes("retire", "Take nodes out of the roster for good", retire);
  retiring.app.add_flag("--force", retiring.options.force, kForceHelp);

  auto ending = commands.add("end", "End the job: its processes are told, its daemons stop", end);
  End& asked = ending.options.end;
  asked.reason = "pset end";
  ending.app.add_option("--status", asked.status, "What pset wait and pset run exit with")
      ->check(CLI::Range(0, 255))
      ->capture_default_str();
  ending.app.add_option("--reason", asked.reason, "For the log")->capture_default_str();
  add_world_flag(ending.app, ending.options.world,
                 "End only this world, and make its slots spares");
  ending.app
      .add_flag("--by-exits", ending.options.by_exits,
                "Wait until no member works, and go by the tasks' exits")
      ->excludes("--status", "--reason", "--world");
  add_duration(ending.app, "--patience", ending.options.patience,
               "With --by-exits: how long all members may wait for a vacant rank");
}

}  // namespace pset::cli
