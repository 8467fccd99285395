// pset status
#include "cli/status.hpp"

#include "agreement/quorum.hpp"
#include "base/duration.hpp"
#include "cli/commands.hpp"
#include "cli/job_log.hpp"
#include "cli/observer.hpp"
#include "cli/words.hpp"

namespace pset::cli {
namespace {

const char* state_of(const admin::Status& status) {
  if (!status.disk_error.empty()) return "disk failed";
  if (status.job == JobId()) return "waiting for pset init";
  if (status.ended) return "ended";
  return status.in_touch ? "running" : "no quorum";
}

Json host_of(const admin::Status& status, std::optional<NodeId> node) {
  if (!node || node->value >= status.roster.size()) return nullptr;
  return status.roster[node->value].host.name;
}

// In the terms of the quorum rule, as agreement/quorum.hpp has it.
std::string what_is_missing(const admin::Status& status) {
  const uint32_t majority = majority_of(status.roster_size);
  if (status.answering < majority) {
    return fmt::format("{} more must answer: restart them, or mend the network",
                       counted(majority - status.answering, "daemon"));
  }
  if (status.standing >= majority || (status.awaited.empty() && status.readable >= majority)) {
    return "nothing that this daemon knows of: an election should end soon";
  }
  if (!status.awaited.empty()) {
    return fmt::format(
        "too many have restarted or been absent, so the job waits for {}; or see pset recover",
        name_nodes(status.awaited));
  }
  return fmt::format("too many logs are lost: {} more must be readable; or see pset recover",
                     majority - status.readable);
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
          {"missing", lacking ? Json(what_is_missing(status)) : Json(nullptr)}};
}

Json describe_meetings(const admin::Status& status) {
  Json meetings = Json::array();
  for (const StuckMeeting& stuck : status.stuck) {
    meetings.push_back({{"set", to_text(stuck.set)},
                        {"meeting", stuck.meeting},
                        {"missing", stuck.missing_count},
                        {"ranks", format_ranges(stuck.missing_ranks)}});
  }
  return meetings;
}

Json describe_sets(const Daemon& daemon) {
  if (daemon.status.epoch == Epoch() || daemon.status.ended) return Json::array();
  Observer observer(daemon);
  const ViewHandle view = observer.next(1000).view;
  return view ? summaries_of(*view) : Json::array();
}

Json describe_settings(const Settings& settings) {
  return {{"node_timeout", format_duration(settings.node_timeout)},
          {"process_timeout", format_duration(settings.process_timeout)},
          {"election_timeout", format_duration(settings.election_timeout)},
          {"burst_quiet", format_duration(settings.burst_quiet)},
          {"fanout", settings.fanout}};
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
  return line("quorum",
              fmt::format("NO; {}. Last count: {} answering, {} in good standing, {} with "
                          "a readable log",
                          rule, text_of(quorum["answering"]), text_of(quorum["standing"]),
                          text_of(quorum["readable"]))) +
         line("missing", text_of(quorum["missing"]));
}

std::string render_nodes(const Json& job) {
  std::string text;
  for (const std::string key : {"stragglers", "absent", "drained", "retired"}) {
    const std::string nodes = job[key];
    if (!nodes.empty()) text += line(key, named("node", nodes));
    if (nodes.empty() && key == "stragglers") text += line(key, "none");
  }
  if (job["held"]) text += line("held", "nobody is evicted for silence until pset release");
  return text;
}

std::string render_trouble(const Json& job) {
  std::string text;
  for (const Json& set : job["sets"]) {
    const std::string vacant = set["vacant"];
    if (vacant.empty()) continue;
    text += line("vacant", fmt::format("{}@{} {}", text_of(set["name"]), text_of(set["version"]),
                                       named("rank", vacant)));
  }
  if (text.empty()) text = line("vacant", "none");
  for (const Json& stuck : job["stuck"]) {
    text += line("waiting", fmt::format("meeting {} of {} lacks {}: {}", text_of(stuck["meeting"]),
                                        text_of(stuck["set"]), counted(stuck["missing"], "rank"),
                                        abridged(stuck["ranks"])));
  }
  return text;
}

int status(const Context& context, const NoOptions& /*options*/) {
  Result<Daemon> daemon = find_daemon(context.dir, {.roster = true});
  if (!daemon) {
    if (const std::optional<End> end = find_end(context.dir).value_or(std::nullopt)) {
      throw Failure(PSET_ENDED,
                    "the job has ended with status {}, and its daemons have stopped; see pset log",
                    end->status);
    }
  }
  const Json job = describe_job(must(std::move(daemon)));
  context.out.print(job, render_job);
  if (!job["disk_error"].is_null()) return kExitFailure;
  return job["quorum"]["missing"].is_null() ? kExitOk : kExitNoQuorum;
}

}  // namespace

Json describe_job(const Daemon& daemon) {
  const admin::Status& status = daemon.status;
  Bitmap retired;
  for (uint32_t seat = 0; seat < status.roster.size(); ++seat) {
    if (status.roster[seat].retired) retired.set(NodeId(seat));
  }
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
          {"held", status.held},
          {"processes", status.live},
          {"spares", status.spares},
          {"sets", describe_sets(daemon)},
          {"stuck", describe_meetings(status)},
          {"ended", ended ? Json{{"status", ended->status}, {"reason", ended->reason}} : Json()},
          {"settings", describe_settings(status.settings)}};
}

std::string render_job(const Json& job) {
  if (!job["disk_error"].is_null()) return line("disk failed", text_of(job["disk_error"]));
  if (job["job"].is_null()) {
    return line("job", "none: waiting for pset init") + line("daemon", text_of(job["host"])) +
           line("hosts", text_of(job["quorum"]["voters"]));
  }
  std::string text = line("job", fmt::format("{}: {}, at epoch {}", text_of(job["job"]),
                                             text_of(job["state"]), text_of(job["epoch"])));
  if (const Json& ended = job["ended"]; !ended.is_null()) {
    return text + line("status", text_of(ended["status"])) +
           line("reason", text_of(ended["reason"]));
  }
  text += line("as seen by", render_node(job["node"], job["host"]) +
                                 (job["good_standing"] ? "" : ", not yet in good standing"));
  text += line("coordinator", render_node(job["coordinator"], job["coordinator_host"]));
  text += render_quorum(job["quorum"]) + render_nodes(job);
  text += line("processes", fmt::format("{}, in {}", text_of(job["processes"]),
                                        counted(job["sets"].size(), "set")));
  return text + line("spares left", text_of(job["spares"])) + render_trouble(job);
}

void add_status(Commands& commands) {
  commands.add("status", "Show the job's health; works without a quorum too", status);
}

}  // namespace pset::cli
