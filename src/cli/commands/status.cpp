// pset status
#include "cli/commands/status.hpp"

#include <algorithm>
#include <map>

#include "agreement/quorum.hpp"
#include "base/duration.hpp"
#include "cli/commands.hpp"
#include "cli/commands/status_questions.hpp"
#include "cli/commands/status_slow_nodes.hpp"
#include "cli/history/job_log.hpp"
#include "cli/node_names.hpp"
#include "cli/observer.hpp"
#include "cli/shortfall.hpp"
#include "cli/which_run.hpp"
#include "cli/words.hpp"
#include "cli/world_list.hpp"

namespace pset::cli {
namespace {

const char* state_of(const admin::Status& status) {
  if (status.job == JobId()) {
    if (!status.disk_error.empty()) return "disk failed";
    return status.listed ? "waiting for pset init" : "waiting to join a job on the listed hosts";
  }
  if (status.ended) return "ended";
  if (status.ending && status.in_touch) return "ending";
  return status.in_touch ? "running" : "no quorum";
}

Json host_of(const admin::Status& status, std::optional<NodeId> node) {
  if (!node || node->value >= status.roster.size()) return nullptr;
  return status.roster[node->value].host.name;
}

Json describe_quorum(const admin::Status& status) {
  const bool lacking = status.job != JobId() && !status.in_touch && !status.ended;
  return {{"present", status.in_touch},
          {"voters", status.roster_size},
          {"majority", majority_of(status.roster_size)},
          {"answering", status.answering},
          {"standing", status.standing},
          {"readable", status.readable},
          {"awaited", ranges_of(status.awaited)},
          {"voteless", ranges_of(status.voteless)},
          {"missing", lacking ? Json(what_is_missing(status)) : Json(nullptr)}};
}

// The sets as this daemon has them.
class Sets {
 public:
  explicit Sets(const Daemon& daemon) {
    if (daemon.status.epoch == Epoch() || daemon.status.ended || daemon.status.ending ||
        daemon.status.unsure)
      return;
    try {
      observer_ = std::make_unique<Observer>(daemon);
      view_ = observer_->next(1000).view;
    } catch (const Failure& failure) {
      if (failure.status() != PSET_ENDED) throw;  // the end may have come since the daemon answered
    }
  }

  [[nodiscard]] Json summaries() const { return view_ ? summaries_of(*view_) : Json::array(); }

  // None if the set has moved on.
  [[nodiscard]] Bitmap nodes_of(const SetName& name, const Runs& ranks) const {
    Bitmap nodes;
    if (!view_ || pset_view_version(view_.get(), name.name.c_str()) != name.version.value)
      return {};
    const SetHandle set = set_in(*view_, name.name);
    for_each_number(ranks, [&](uint32_t rank) {
      const uint32_t member = pset_set_member(set.get(), rank);
      if (member != PSET_VACANT) nodes.set(NodeId(observer_->describe(member).node));
    });
    return nodes;
  }

 private:
  std::unique_ptr<Observer> observer_;
  ViewHandle view_;
};

Json describe_meetings(const admin::Status& status, const Sets& sets) {
  Json meetings = Json::array();
  for (const StuckMeeting& stuck : status.stuck) {
    meetings.push_back(
        {{"set", to_text(stuck.set)},
         {"meeting", stuck.meeting},
         {"missing", stuck.missing_count},
         {"ranks", format_ranges(stuck.missing_ranks)},
         {"hosts", hosts_of(status.roster, sets.nodes_of(stuck.set, stuck.missing_ranks))}});
  }
  return meetings;
}

Json describe_unusable(const admin::Status& status) {
  Json groups = Json::array();
  for (const UnusableSpares& spares : status.reserves.unusable) {
    groups.push_back({{"count", spares.count},
                      {"why", to_string(spares.why)},
                      {"nodes", ranges_of(spares.nodes)},
                      {"hosts", hosts_of(status.roster, spares.nodes)}});
  }
  return groups;
}

// Null until the coordinator has made its first survey, and in a job that has no ARP wait.
Json describe_arp_waits(const admin::Status& status) {
  if (!status.arp_waits) return nullptr;
  Json groups = Json::array();
  const auto add = [&](const Bitmap& nodes, const char* why) {
    if (nodes.empty()) return;
    groups.push_back(
        {{"nodes", ranges_of(nodes)}, {"hosts", hosts_of(status.roster, nodes)}, {"why", why}});
  };
  add(status.arp_waits->no_link_local, "no IPv6 link-local address");
  add(status.arp_waits->few_neighbours, "fewer than two neighbours have proved a way past ARP");
  return groups;
}

Json describe_vacancies(const Reserves& reserves) {
  Json groups = Json::array();
  for (const VacantRanks& vacant : reserves.vacant) {
    groups.push_back({{"set", to_text(vacant.set)},
                      {"ranks", format_ranges(vacant.ranks)},
                      {"why", why_vacant(vacant)}});
  }
  return groups;
}

Json describe_settings(const Settings& settings) {
  return {{"node_timeout", format_duration(settings.node_timeout)},
          {"arp_wait", format_duration(settings.arp_wait.value_or(Duration()))},
          {"process_timeout", format_duration(settings.process_timeout)},
          {"election_timeout", format_duration(settings.election_timeout)},
          {"burst_quiet", format_duration(settings.burst_quiet)},
          {"fanout", settings.fanout}};
}

Json describe_attempt(const admin::Status& status) {
  const WorldState& world = status.world;
  if (world.set.name.empty()) return nullptr;
  const auto age = [](Duration time) { return Json(seconds_since(time)); };
  const auto& checkpoint = status.checkpoint;
  return {{"set", to_text(world.set)},
          {"state", !world.current ? "over"
                    : world.hung   ? "hung"
                                   : "running"},
          {"restarts", world.restarts},
          {"age_s", age(world.began_at)},
          {"checkpoint", checkpoint ? Json(checkpoint->value) : Json()},
          {"checkpoint_age_s", checkpoint ? age(checkpoint->time) : Json()},
          {"flushed", status.flush.list.empty() ? Json() : Json(status.flush.list[0].number)},
          {"flush_failure", status.flush.failure ? Json(status.flush.failure->why) : Json()},
          {"progress_age_s", world.reports != 0 ? age(world.reported_at - world.quiet) : Json()}};
}

// Null unless the job declares worlds.
Json describe_worlds(const admin::Status& status, const Json& sets) {
  if (!status.declares_worlds) return nullptr;
  std::map<std::string, WorldPlace> places;
  for (const Json& set : sets) places[set["name"]] = {set["size"], set["vacant"]};
  Json rows = Json::array();
  for (const WorldRecord& world : status.worlds)
    rows.push_back(
        describe_world(world, places[world.name()], status.ended || status.ending, status.ended));
  return rows;
}

std::string line(std::string_view label, std::string_view text) {
  return fmt::format("{:13}{}\n", label, text);
}

std::string render_node(const Json& node, const Json& host) {
  return node.is_null() ? "none" : fmt::format("node {} ({})", text_of(node), text_of(host));
}

std::string render_quorum(const Json& quorum) {
  const std::string rule = fmt::format("needs {} of {}", text_of(quorum["majority"]),
                                       counted(quorum["voters"], "daemon"));
  if (quorum["missing"].is_null()) return line("quorum", "yes; " + rule);
  const std::string missing = line("missing", text_of(quorum["missing"]));
  if (quorum["answering"] == 0) return line("quorum", "NO; " + rule) + missing;
  return line("quorum",
              fmt::format("NO; {}. Last count: {} answering, {} in good standing, {} with "
                          "a readable log",
                          rule, text_of(quorum["answering"]), text_of(quorum["standing"]),
                          text_of(quorum["readable"]))) +
         missing;
}

// A line of its own, under the one that it is about.
std::string render_hosts(const Json& hosts) {
  return hosts.empty() ? "" : line("", "on " + printable(list_some(hosts)));
}

std::string render_nodes(const Json& job) {
  std::string text;
  for (const auto& [key, hosts] : job["hosts"].items()) {
    const std::string nodes = job[key];
    if (!nodes.empty()) text += line(key, named("node", nodes)) + render_hosts(hosts);
    if (nodes.empty() && key == "stragglers") text += line(key, "none");
  }
  for (const std::string& slow : render_slow_nodes(job["slow"])) text += line("slow", slow);
  for (const Json& group : job["arp_waits"]) {
    text += line("ARP wait", fmt::format("kept by {}: {}", named("node", text_of(group["nodes"])),
                                         text_of(group["why"]))) +
            render_hosts(group["hosts"]);
  }
  if (job["held"]) text += line("held", "nobody is evicted for silence until pset release");
  return text;
}

std::string render_world(const Json& world) {
  if (world.is_null()) return "";
  const auto ago = [&](const char* key) { return clock_text(world[key]) + " ago"; };
  std::string text = line("world", fmt::format("{}: {}; began {}, after {}", text_of(world["set"]),
                                               text_of(world["state"]), ago("age_s"),
                                               counted(world["restarts"], "restart")));
  if (!world["checkpoint"].is_null())
    text += line("checkpoint", text_of(world["checkpoint"]) + ", " + ago("checkpoint_age_s"));
  if (!world["flushed"].is_null()) text += line("flushed", text_of(world["flushed"]));
  if (!world["flush_failure"].is_null())
    text += line("flush fails", text_of(world["flush_failure"]));
  if (!world["progress_age_s"].is_null())
    text += line("progress", ago("progress_age_s") + ", or later");
  return text;
}

std::string render_worlds(const Json& worlds) {
  if (worlds.is_null()) return "";
  if (worlds.size() == 1) {
    const Json& world = worlds[0];
    const std::string end = world["status"].is_null()
                                ? ""
                                : fmt::format(" with status {}: {}", text_of(world["status"]),
                                              text_of(world["reason"]));
    return line("worlds",
                fmt::format("{}: {}{}", text_of(world["name"]), text_of(world["state"]), end));
  }
  std::string text = line("worlds", count_by_state(worlds));
  for (const char* state : {"short", "hung", "failed"}) {
    std::vector<std::string> names;
    for (const Json& world : worlds) {
      if (world["state"] == state) names.push_back(world["name"]);
    }
    if (!names.empty()) text += line(state, list_some(names));
  }
  return text;
}

std::string render_spares(const Json& job) {
  std::string text = line("spares left", text_of(job["spares"]));
  for (const Json& group : job["unusable_spares"]) {
    text += line("unusable",
                 fmt::format("{} {}", counted(group["count"], "spare"), text_of(group["why"]))) +
            render_hosts(group["hosts"]);
  }
  return text;
}

// Of many worlds, the line "short" has the names, and a few sets show the reason.
std::string render_vacancies(const Json& job) {
  constexpr size_t kMostAmongWorlds = 2;
  const size_t most = job["worlds"].is_null() ? SIZE_MAX : kMostAmongWorlds;
  size_t count = 0;
  std::string text;
  for (const Json& set : job["sets"]) {
    const std::string vacant = set["vacant"];
    if (vacant.empty() || ++count > most) continue;
    const std::string name = fmt::format("{}@{}", text_of(set["name"]), text_of(set["version"]));
    text += line("vacant", fmt::format("{} {}", name, named("rank", vacant)));
    for (const Json& group : job["vacancies"]) {
      if (group["set"] != name) continue;
      const std::string which =
          group["ranks"] == vacant ? "" : named("rank", group["ranks"]) + ": ";
      text += line("", which + text_of(group["why"]));
    }
  }
  if (count > most) text += line("vacant", "in " + counted(count - most, "more set"));
  if (text.empty()) text = line("vacant", "none");
  if (job["emptied"].empty()) return text;
  return text + line("emptied", "no member is left in " + printable(list_some(job["emptied"])));
}

std::string render_meetings(const Json& job) {
  std::string text;
  for (const Json& stuck : job["stuck"]) {
    text += line("waiting", fmt::format("meeting {} of {} lacks {}: {}", text_of(stuck["meeting"]),
                                        text_of(stuck["set"]), counted(stuck["missing"], "rank"),
                                        abridged(stuck["ranks"]))) +
            render_hosts(stuck["hosts"]);
  }
  return text;
}

struct StatusOptions {
  std::string world;
  std::vector<std::string> states;
};

int status(const Context& context, const StatusOptions& options) {
  if (!options.states.empty()) return answer_is(context.dir, options.states);
  require_meant_run(context.dir);
  Result<Daemon> daemon = find_daemon(context.dir, status_request(options.world));
  if (!daemon) {
    if (const std::optional<End> end = find_end(context.dir).value_or(std::nullopt)) {
      throw Failure(PSET_ENDED,
                    "the job has ended with status {}, and its daemons have stopped; see pset log",
                    end->status);
    }
  }
  if (daemon) require_world(*daemon, options.world);
  const Json job = describe_job(must(std::move(daemon)));
  context.out.print(job, render_job);
  if (job["state"] == "disk failed") return kExitFailure;
  return job["quorum"]["missing"].is_null() ? kExitOk : kExitNoQuorum;
}

}  // namespace

admin::GetStatus status_request(const std::string& world) {
  return {.roster = true, .world = world, .worlds = world.empty()};
}

void require_world(const Daemon& daemon, const std::string& world) {
  if (world.empty() || !daemon.status.worlds.empty()) return;
  throw unknown_world(world,
                      must(admin::call(daemon.dir, admin::GetStatus{.worlds = true})).worlds);
}

Json describe_job(const Daemon& daemon) {
  const admin::Status& status = daemon.status;
  Bitmap retired;
  for (uint32_t seat = 0; seat < status.roster.size(); ++seat) {
    if (status.roster[seat].retired) retired.set(NodeId(seat));
  }
  const Sets sets(daemon);
  const Json summaries = sets.summaries();
  const auto& ended = status.ended;
  return {{"job", status.job == JobId() ? Json(nullptr) : Json(to_text(status.job))},
          {"state", state_of(status)},
          {"dir", daemon.dir},
          {"node", json_of(status.self)},
          {"host", status.host.name},
          {"good_standing", status.good_standing},
          {"disk_error", status.disk_error.empty() ? Json(nullptr) : Json(status.disk_error)},
          {"coordinator", json_of(status.coordinator)},
          {"coordinator_host", host_of(status, status.coordinator)},
          {"term", status.term.value},
          {"commit", status.commit.value},
          {"epoch", status.epoch.value},
          {"quorum", describe_quorum(status)},
          {"stragglers", ranges_of(status.late)},
          {"absent", ranges_of(status.absent)},
          {"drained", ranges_of(status.drained)},
          {"retired", ranges_of(retired)},
          {"hosts",
           {{"stragglers", hosts_of(status.roster, status.late)},
            {"absent", hosts_of(status.roster, status.absent)},
            {"drained", hosts_of(status.roster, status.drained)},
            {"retired", hosts_of(status.roster, retired)}}},
          {"slow", describe_slow_nodes(status)},
          {"arp_waits", describe_arp_waits(status)},
          {"held", status.held},
          {"world", describe_attempt(status)},
          {"worlds", describe_worlds(status, summaries)},
          {"processes", status.live},
          {"spares", status.reserves.usable},
          {"unusable_spares", describe_unusable(status)},
          {"vacancies", describe_vacancies(status.reserves)},
          {"emptied", status.emptied},
          {"sets", summaries},
          {"stuck", describe_meetings(status, sets)},
          {"ended", ended ? Json{{"status", ended->status}, {"reason", ended->reason}} : Json()},
          {"unreported", ranges_of(status.ending ? status.supervised : Bitmap())},
          {"settings", describe_settings(status.settings)}};
}

std::string render_job(const Json& job) {
  std::string disk =
      job["disk_error"].is_null() ? "" : line("disk failed", text_of(job["disk_error"]));
  if (job["job"].is_null()) {
    if (!disk.empty()) return disk;
    return line("job", "none: " + text_of(job["state"])) + line("daemon", text_of(job["host"])) +
           line("hosts", text_of(job["quorum"]["voters"]));
  }
  std::string text = line("job", fmt::format("{}: {}, at epoch {}", text_of(job["job"]),
                                             text_of(job["state"]), text_of(job["epoch"])));
  if (const Json& ended = job["ended"]; !ended.is_null()) {
    return text + line("status", text_of(ended["status"])) +
           line("reason", text_of(ended["reason"])) + render_worlds(job["worlds"]);
  }
  if (job["state"] == "ending") {
    return text + line("waiting for", "processes to exit on nodes " + text_of(job["unreported"]));
  }
  text += line("as seen by", render_node(job["node"], job["host"]) +
                                 (job["good_standing"] ? "" : ", not yet in good standing"));
  if (!disk.empty()) text += disk + line("", "this node has no vote until its log can be written");
  text += line("coordinator", render_node(job["coordinator"], job["coordinator_host"]));
  text += render_quorum(job["quorum"]) + render_nodes(job);
  text += render_worlds(job["worlds"]) + render_world(job["world"]);
  text += line("processes", fmt::format("{}, in {}", text_of(job["processes"]),
                                        counted(job["sets"].size(), "set")));
  return text + render_spares(job) + render_vacancies(job) + render_meetings(job);
}

void add_status(Commands& commands) {
  auto [app, options] =
      commands.add("status", "Show the job's health; works without a quorum too", status);
  app.add_option("--is", options.states,
                 "Print nothing; exit with 0 if the job is in one of these states, 1 if not, 125 "
                 "if that can't be told")
      ->type_name("STATE,...")
      ->delimiter(',')
      ->check(CLI::IsMember(states_to_ask_for()));
  app.add_option("world", options.world, "Show this world, and not all")
      ->check(refuse_empty)
      ->excludes("--is");
}

}  // namespace pset::cli
