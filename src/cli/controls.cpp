// What an operator can do to a running job: pset drain, hold, release, retire, recover and end.
#include <thread>

#include "cli/commands.hpp"
#include "cli/daemons.hpp"
#include "cli/words.hpp"

namespace pset::cli {
namespace {

constexpr const char* kNodesHelp = "By number (3, 0-15) or by host (nid[001-004])";
constexpr const char* kRiskFlag = "--accept-losing-commits";

std::string numbers_of(const std::vector<NodeId>& nodes) {
  Bitmap set;
  for (const NodeId node : nodes) set.set(node);
  return ranges_of(set);
}

struct DrainOptions {
  std::vector<std::string> nodes;
  bool undo = false;
};

int drain(const Context& context, const DrainOptions& options) {
  Daemon daemon = find_job(context.dir, {.roster = true});
  const std::vector<NodeId> nodes = find_nodes(daemon.status, options.nodes);
  for (const NodeId node : nodes) {
    daemon.status = must(admin::call(daemon.dir, admin::Submit{Drain{node, !options.undo}}));
  }
  context.out.say({{"drained", ranges_of(daemon.status.drained)}, {"spares", daemon.status.spares}},
                  fmt::format("{} {}: {}; {} left", options.undo ? "undrained" : "drained",
                              counted(nodes.size(), "node"), numbers_of(nodes),
                              counted(daemon.status.spares, "spare")));
  return kExitOk;
}

int set_hold(const Context& context, bool held) {
  must(admin::call(find_job(context.dir).dir, admin::Submit{Hold{held}}));
  context.out.say({{"held", held}}, held ? "nobody is evicted for silence until pset release"
                                         : "evictions for silence have resumed");
  return kExitOk;
}

int hold(const Context& context, const NoOptions& /*options*/) { return set_hold(context, true); }

int release(const Context& context, const NoOptions& /*options*/) {
  return set_hold(context, false);
}

// In a local cluster, one that will still be there to give the answer.
std::filesystem::path daemon_that_stays(const Context& context, const Daemon& found,
                                        const std::vector<NodeId>& leaving) {
  const auto stays = [&](const admin::Status& status) {
    return status.in_touch && std::ranges::find(leaving, status.self) == leaving.end();
  };
  if (stays(found.status) || !found.status.in_touch) return found.dir;
  for (const std::filesystem::path& dir : daemon_directories(context.dir)) {
    if (const auto other = find_daemon(dir); other && stays(other->status)) return dir;
  }
  return found.dir;
}

int retire(const Context& context, const std::vector<std::string>& words) {
  const Daemon daemon = find_job(context.dir, {.roster = true});
  const std::vector<NodeId> nodes = find_nodes(daemon.status, words);
  const admin::Status status =
      must(admin::call(daemon_that_stays(context, daemon, nodes), admin::Retire{nodes}));
  context.out.say(
      {{"retired", numbers_of(nodes)}, {"voters", status.roster_size}},
      fmt::format("retired {}: {}; the roster now has {}", counted(nodes.size(), "node"),
                  numbers_of(nodes), counted(status.roster_size, "daemon")));
  return kExitOk;
}

int recover(const Context& context, const bool& risk_accepted) {
  if (!risk_accepted) {
    throw Failure(
        PSET_BAD_ARGUMENT,
        "recovery goes on without the missing daemons' logs. If those and the empty or old "
        "disks make half of the roster, it can lose committed versions and use their numbers "
        "again. If the daemons can't be brought back, repeat this with {}",
        kRiskFlag);
  }
  const Daemon daemon = find_job(context.dir);
  if (daemon.status.in_touch) {
    context.out.say({{"forced", false}}, "the job has a quorum; nothing was forced");
    return kExitOk;
  }
  admin::Status status = must(admin::call(daemon.dir, admin::ForceRecovery{}));
  for (const Time deadline = current_time() + std::chrono::seconds(10); !status.in_touch;) {
    if (current_time() > deadline) {
      throw Failure(PSET_NO_QUORUM, "even a forced recovery needs a majority, and {} of {} answer",
                    status.answering, status.roster_size);
    }
    std::this_thread::sleep_for(kPollInterval);
    status = must(admin::call(daemon.dir, admin::GetStatus{}));
  }
  context.out.say({{"forced", true}}, "the job has a quorum again");
  return kExitOk;
}

int end(const Context& context, const End& request) {
  const admin::Status status = must(admin::call(find_job(context.dir).dir, admin::Submit{request}));
  // Somebody else's end may have come first.
  const End ended = status.ended.value_or(request);
  context.out.say({{"status", ended.status}, {"reason", ended.reason}},
                  fmt::format("the job has ended with status {}", ended.status));
  return kExitOk;
}

}  // namespace

void add_controls(Commands& commands) {
  auto draining = commands.add("drain", "Replace nodes' members, and bar their spares", drain);
  draining.app.add_option("nodes", draining.options.nodes, kNodesHelp)->required();
  draining.app.add_flag("--undo", draining.options.undo, "Let their spares be used again");

  commands.add("hold", "Stop evicting nodes and processes for silence", hold);
  commands.add("release", "Resume those evictions", release);

  auto retiring = commands.add("retire", "Take nodes out of the roster for good", retire);
  retiring.app.add_option("nodes", retiring.options, kNodesHelp)->required();

  auto recovering =
      commands.add("recover", "Force a quorum after restarts; it can lose commits", recover);
  recovering.app.add_flag(kRiskFlag, recovering.options,
                          "Go on although committed versions may be lost");

  auto ending = commands.add("end", "End the job: its processes are told, its daemons stop", end);
  ending.options.reason = "pset end";
  ending.app.add_option("--status", ending.options.status, "What pset wait and pset run exit with")
      ->check(CLI::Range(0, 255))
      ->capture_default_str();
  ending.app.add_option("--reason", ending.options.reason, "For the log")->capture_default_str();
}

}  // namespace pset::cli
