#include "daemon/metrics.hpp"

namespace pset {
namespace {

class Page {
 public:
  using Samples = std::vector<std::pair<std::string, int64_t>>;

  void gauge(std::string_view name, uint64_t value, std::string_view help) {
    add(name, "gauge", value, help);
  }
  void stages(std::string_view name, const std::vector<Duration>& times, std::string_view help) {
    declare(name, "gauge", help);
    for (size_t stage = 0; stage < times.size(); ++stage) {
      text_ += fmt::format("pset_{}{{stage=\"{}\"}} {}\n", name, RepairStages::kNames.at(stage),
                           std::chrono::duration<double>(times[stage]).count());
    }
  }
  // An empty name gives no label. A set's name has no character that would need an escape.
  void by_world(std::string_view name, std::string_view type, const Samples& samples,
                std::string_view help) {
    if (!samples.empty()) declare(name, type, help);
    for (const auto& [world, value] : samples) {
      const std::string label = world.empty() ? "" : fmt::format("{{world=\"{}\"}}", world);
      text_ += fmt::format("pset_{}{} {}\n", name, label, value);
    }
  }
  // `labels` is as it stands between the braces.
  void labelled(std::string_view name, const Samples& samples, std::string_view help) {
    if (!samples.empty()) declare(name, "gauge", help);
    for (const auto& [labels, value] : samples)
      text_ += fmt::format("pset_{}{{{}}} {}\n", name, labels, value);
  }
  void counter(std::string_view name, uint64_t value, std::string_view help) {
    add(fmt::format("{}_total", name), "counter", value, help);
  }
  [[nodiscard]] const std::string& text() const { return text_; }

 private:
  void add(std::string_view name, std::string_view type, uint64_t value, std::string_view help) {
    declare(name, type, help);
    text_ += fmt::format("pset_{} {}\n", name, value);
  }
  void declare(std::string_view name, std::string_view type, std::string_view help) {
    text_ += fmt::format("# HELP pset_{0} {1}\n# TYPE pset_{0} {2}\n", name, help, type);
  }

  std::string text_;
};

void add_daemon(Page& page, const admin::Status& status) {
  const admin::Counters& counters = status.counters;
  page.gauge("disk_failing", !status.disk_error.empty(), "1 while the log can't be written.");
  page.counter("disk_failures", counters.disk_failures, "Failed writes and syncs of the log.");
  page.counter("syncs", counters.syncs, "Records made durable.");
  page.counter("sent_messages", counters.messages_sent, "Messages to other daemons.");
  page.counter("received_messages", counters.messages_received, "Messages from other daemons.");
  page.counter("sent_bytes", counters.bytes_sent, "Size of the messages sent.");
  page.counter("received_bytes", counters.bytes_received, "Size of the messages received.");
  page.counter("retransmissions", counters.retransmissions, "Segments that TCP has sent again.");
  page.gauge("peers", counters.peers, "Daemons with a link to this one.");
  page.gauge("peak_peers", counters.peak_peers, "The most peers at one time.");
  page.counter("lost_links", counters.links_lost, "Links that broke or could not be made.");
  page.counter("refused_links", counters.links_refused, "Links closed for garbage or a wrong key.");
  page.counter("sent_copies", counters.copies_sent, "Datagrams that repeated a link's bytes.");
  page.counter("used_copies", counters.copies_used, "Datagrams that made up for a lost packet.");
  page.counter("refused_copies", counters.copies_refused, "Datagrams of no open link.");
}

void add_agreement(Page& page, const admin::Status& status) {
  page.gauge("in_touch", status.in_touch, "1 if a coordinator with a quorum was heard lately.");
  page.gauge("good_standing", status.good_standing, "1 once this start has been admitted.");
  page.gauge("is_coordinator", status.self && status.self == status.coordinator,
             "1 on the coordinator.");
  page.gauge("term", status.term.value, "The highest term seen.");
  page.gauge("last_index", status.last.value, "The last entry in the log.");
  page.gauge("commit_index", status.commit.value, "The last entry known to be committed.");
  page.gauge("applied_index", status.applied.value, "The last entry shown to processes.");
  page.counter("elections_won", status.elections_won, "Elections that this daemon has won.");
  page.gauge("children", status.children, "Daemons that this one forwards to.");
  page.gauge("roster_nodes", status.roster_size, "Seats that vote.");
  page.gauge("late_nodes", status.late.count(), "Nodes that the coordinator finds late.");
}

void add_directory(Page& page, const admin::Status& status) {
  page.gauge("epoch", status.epoch.value, "Changes to the sets so far.");
  page.gauge("live_processes", status.live, "Processes in the job.");
  page.gauge("spare_processes", status.reserves.usable, "Spares that can take a rank.");
  page.gauge("unusable_spare_processes", status.spares - status.reserves.usable,
             "Spares on drained or silent nodes, or of a launch that no rank can use.");
  page.gauge("vacant_ranks", status.vacant_ranks, "Ranks that nobody holds; unions don't count.");
  page.gauge("emptied_sets", status.emptied.size(), "Sets that have lost all of their members.");
  page.gauge("drained_nodes", status.drained.count(), "Nodes that are drained.");
  page.gauge("evictions_held", status.held, "1 while evictions for silence are on hold.");
  page.gauge("stuck_meetings", status.stuck.size(), "Meetings that have been open for a while.");
}

void add_repair(Page& page, const RepairStages& repair) {
  if (repair.times.empty()) return;
  page.gauge("repair_epoch", repair.epoch.value, "The epoch that the last repair made.");
  page.stages("repair_seconds", repair.times, "Its stages, as far as the log has them.");
  if (repair.slowest)
    page.gauge("repair_slowest_node", repair.slowest->value, "The last to come to its meeting.");
}

// The one world of a job that declares none has no label. An ended world has only its last counts.
void add_worlds(Page& page, const admin::Status& status) {
  using Value = std::optional<int64_t>;
  using World = const WorldRecord&;
  const auto add = [&](const char* name, const char* type, const char* help, auto value_of) {
    Page::Samples samples;
    for (World world : status.worlds) {
      if (const Value value = value_of(world))
        samples.emplace_back(status.declares_worlds ? world.name() : "", *value);
    }
    page.by_world(name, type, samples, help);
  };
  const auto seconds = [](bool is_known, Duration time) {
    return is_known ? Value(time / std::chrono::seconds(1)) : Value();
  };
  add("world_running", "gauge", "1 while the launchers' MPI world is current.",
      [](World world) { return world.end ? Value() : Value(world.state.current); });
  add("world_restarts_total", "counter", "Worlds before the last.",
      [](World world) { return Value(world.state.restarts); });
  add("world_exit_status", "gauge", "The status with which a declared world has ended.",
      [](World world) { return world.end ? Value(world.end->status) : Value(); });
  add("world_start_time_seconds", "gauge", "When the last world met.", [&](World world) {
    return seconds(!world.end && !world.state.set.name.empty(), world.state.began_at);
  });
  add("progress_time_seconds", "gauge",
      "When that world last made progress, as far as the log knows.", [&](World world) {
        const WorldState& state = world.state;
        return seconds(!world.end && state.reports != 0, state.reported_at - state.quiet);
      });
  add("checkpoint_time_seconds", "gauge", "When the last checkpoint was committed.",
      [&](World world) {
        return world.checkpoint ? seconds(!world.end, world.checkpoint->time) : Value();
      });
}

std::string escape_label(std::string_view text) {
  std::string escaped;
  for (const char c : text) {
    if (c == '\\' || c == '"' || c == '\n') escaped += '\\';
    escaped += c == '\n' ? 'n' : c;
  }
  return escaped;
}

void add_slow_nodes(Page& page, const admin::Status& status) {
  Bitmap nodes;
  Page::Samples samples;
  for (const WorldRecord& world : status.worlds) {
    if (world.end || !world.state.current || status.ended || status.ending) continue;
    for (const auto& [node, spell] : world.state.speeds.slow) {
      if (node.value >= status.roster.size()) continue;
      nodes.set(node);
      std::string labels = fmt::format(R"(node="{}",host="{}")", node.value,
                                       escape_label(status.roster[node.value].host.name));
      if (status.declares_worlds) labels += fmt::format(R"(,world="{}")", world.name());
      samples.emplace_back(std::move(labels), spell.slowness.percent);
    }
  }
  page.gauge("slow_nodes", nodes.count(), "Nodes that are slower than the others of their world.");
  page.labelled("slow_node_percent", samples, "By how much each was slower when it was named.");
}

std::string response(std::string_view status, std::string_view body) {
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n"
      "Content-Length: {}\r\nConnection: close\r\n\r\n{}",
      status, body.size(), body);
}

}  // namespace

std::string metrics_response(std::string_view request, const admin::Status& status,
                             const RepairStages& last_repair) {
  if (!request.starts_with("GET /metrics ") && !request.starts_with("GET /metrics?")) {
    return response("404 Not Found", "The only request served here is GET /metrics.\n");
  }
  Page page;
  add_daemon(page, status);
  if (status.disk_error.empty() || status.job != JobId()) {
    add_agreement(page, status);
    add_directory(page, status);
    add_repair(page, last_repair);
    add_worlds(page, status);
    add_slow_nodes(page, status);
  }
  return response("200 OK", page.text());
}

}  // namespace pset
