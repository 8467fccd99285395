#include "cli/history/page.hpp"

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <unordered_map>

#include "cli/output.hpp"
#include "cli/words.hpp"

namespace pset::cli {
namespace {

constexpr const char* kHead = R"(<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<style>
body { font: 14px/1.45 system-ui, sans-serif; color: #1c2430; background: #fff; max-width: 1120px;
       margin: 24px auto; padding: 0 16px; overflow-wrap: anywhere }
h1 { font-size: 22px; margin: 0 } h2 { font-size: 16px; margin: 28px 0 6px }
p { margin: 4px 0 10px; color: #566173 }
.verdict { padding: 10px 14px; border-left: 5px solid #00796b; background: #e6f4f1; color: #1c2430 }
.verdict.broken { border-color: #c62828; background: #fdecea } .verdict b { font-size: 17px }
.figures, .racks, .legend { display: flex; flex-wrap: wrap; gap: 8px; align-items: flex-start }
.figures div { background: #f2f5f9; border-radius: 6px; padding: 8px 10px; color: #566173 }
.figures b { display: block; font-size: 20px; color: #1c2430 }
svg { width: 100%; font-size: 12px } line { stroke: #dfe4ec } .note { fill: #566173 }
.fault { fill: #c62828 } .recovery { fill: #00796b } .version { fill: #3566c4 }
.milestone { fill: #566173 } polyline { fill: none; stroke: #3566c4; stroke-width: 1.5 }
.memory { fill: #fff; stroke: #3566c4 } .slow { fill: #8e44ad; opacity: 0.3 }
.life { fill: #d3e0f2 } .life.failed { fill: #f6c3c0 }
.outages { stroke: #f5a000; stroke-width: 10 } .commits { stroke: #3566c4; stroke-width: 1.5 }
.faults { stroke: #c62828; stroke-width: 2.5 }
.racks div { font-size: 10px; color: #566173 } .racks .hit { color: #c62828; font-weight: bold }
.racks span { display: grid; gap: 1px; grid-template-columns: repeat(var(--columns), 9px) }
.legend { gap: 16px; margin-bottom: 10px } .legend i { display: inline-block; margin-right: 5px }
i { display: block; width: 9px; height: 9px; background: #b9cde6 }
i.idle { background: #eceff3 } i.process { background: #f5a000 } i.drained { background: #8e44ad }
i.silent { background: #c62828 } i.retired { background: #1c2430 }
i.coordinator { outline: 2px solid #00796b; z-index: 1 }
.rows { max-height: 640px; overflow: auto } .rows th { position: sticky; top: 0; background: #fff }
@media print { .rows { max-height: none } }
table { border-collapse: collapse; width: 100% } th { color: #566173 }
td, th { text-align: left; vertical-align: top; padding: 3px 16px 3px 0;
         overflow-wrap: break-word; border-bottom: 1px solid #dfe4ec }
.causes { font-size: 12px } .causes td:nth-child(3), .causes td:last-child { width: 14% }
td:first-child, th { white-space: nowrap }
</style>
)";

constexpr size_t kMostRows = 500;

struct Look {
  const char* style;
  const char* meaning;
};
// By NodeState.
constexpr std::array kLooks{
    Look{"healthy", "no fault"},         Look{"idle", "never had a process"},
    Look{"drained", "drained"},          Look{"retired", "retired without a fault"},
    Look{"process", "a process failed"}, Look{"silent", "went silent or died"}};

using Row = std::vector<std::string>;

std::string render_row(const Row& row, const char* tag) {
  std::string html = "<tr>";
  for (const std::string& cell : row) html += fmt::format("<{0}>{1}</{0}>", tag, escape_html(cell));
  return html + "</tr>\n";
}

std::string render_table(const char* title, const Row& head, const std::vector<Row>& rows,
                         const char* style = "") {
  std::string html = fmt::format("<h2>{}</h2>\n", title);
  if (rows.empty()) return html + "<p>None.</p>\n";
  const size_t first = rows.size() - std::min(rows.size(), kMostRows);
  if (first > 0) {
    html += fmt::format("<p>The last {} of {}. <code>pset log</code> has all.</p>\n", kMostRows,
                        rows.size());
  }
  html += fmt::format("<div class=\"rows {}\"><table>", style) + render_row(head, "th");
  for (size_t row = first; row < rows.size(); ++row) html += render_row(rows[row], "td");
  return html + "</table></div>\n";
}

std::string render_heading(const Chronicle& story) {
  const std::string outcome =
      story.end ? fmt::format("Ended after {} with status {}: {}",
                              rough_duration(story.last - story.begin), story.end->status,
                              story.end->reason)
                : "The log shows no end; its last event is at " + format_time(story.last) + ".";
  const std::string world = story.world ? ", world " + escape_html(story.world->name) : "";
  return fmt::format("<title>pset job {0}</title>\n<h1>pset job {0}</h1>\n<p>Began {1}. {2}</p>\n",
                     to_text(story.job) + world, format_time(story.begin), escape_html(outcome));
}

std::string render_verdict(const Chronicle& story) {
  if (!story.gap.empty()) {
    return fmt::format("<p class=\"verdict broken\"><b>The log is incomplete</b><br>{}.</p>\n",
                       escape_html(story.gap));
  }
  const bool whole = story.problems.empty();
  return fmt::format("<p class=\"verdict{}\"><b>{}</b><br>{}.</p>\n", whole ? "" : " broken",
                     fmt::format("The {} {} {}whole", story.world ? "world" : "job",
                                 story.end ? "was" : "is", whole ? "" : "NOT "),
                     whole ? "No rank lacks a process, and no recovery is outstanding"
                           : escape_html(list_some(story.problems, "; ")));
}

std::string render_figures(const Chronicle& story) {
  std::string html;
  const auto figure = [&](const auto& value, const char* name) {
    html += fmt::format("<div><b>{}</b>{}</div>", value, name);
  };
  if (story.world) {
    figure(story.world->ranks, "ranks");
    figure(story.world->restarts, "restarts");
  } else {
    figure(story.nodes.size(), "nodes");
    figure(story.attached, "processes attached");
  }
  if (!story.worlds.empty()) figure(story.worlds.size(), "worlds");
  figure(story.faults.size(), story.faults.size() == 1 ? "fault" : "faults");
  if (story.unrecovered() > 0) {
    figure(story.unrecovered(), "not recovered");
  } else if (const std::vector<Duration> times = story.recoveries(); !times.empty()) {
    figure(rough_duration(times[times.size() / 2]), "median recovery");
    figure(rough_duration(times.back()), "worst recovery");
  }
  if (const auto lost = story.lost_work()) figure(rough_duration(*lost), "work lost");
  if (const auto share = story.share_of_faults())
    figure(fmt::format("{:.1f}%", 100 * *share), "taken by faults");
  figure(story.versions, "versions");
  figure(story.meetings, "meetings");
  figure(story.spares_left, "spares left");
  if (story.spares_unusable > 0) figure(story.spares_unusable, "spares unusable");
  return fmt::format("<div class=\"figures\">{}</div>\n", html);
}

struct Rack {
  std::string name;
  std::vector<uint32_t> nodes;
};

// In roster order. Nodes of no known rack are shown in blocks of consecutive numbers.
std::vector<Rack> racks_of(const Chronicle& story) {
  constexpr uint32_t kBlock = 64;
  std::vector<Rack> racks;
  std::unordered_map<std::string, size_t> places;
  for (uint32_t node = 0; node < story.nodes.size(); ++node) {
    const std::string& rack = story.nodes[node].host.rack;
    // No rack's name has a space.
    const std::string key = rack.empty() ? fmt::format("block {}", node / kBlock) : rack;
    const auto [place, is_new] = places.try_emplace(key, racks.size());
    if (is_new) racks.push_back({rack});
    racks[place->second].nodes.push_back(node);
  }
  for (Rack& rack : racks) {
    if (rack.name.empty()) rack.name = named("node", abridged(ranges_of(rack.nodes)));
  }
  return racks;
}

std::string render_rack(const Chronicle& story, const Rack& rack) {
  std::string cells;
  bool hit = false;
  for (const uint32_t number : rack.nodes) {
    const NodeStory& node = story.nodes[number];
    const Look& look = kLooks.at(static_cast<size_t>(node.state));
    hit = hit || node.faults > 0;
    cells += fmt::format(R"(<i class="{}{}" title="node {}, {}: {}{}; {} lost"></i>)", look.style,
                         story.coordinator == NodeId(number) ? " coordinator" : "", number,
                         escape_html(node.host.name), look.meaning,
                         node.retired && node.faults > 0 ? ", and was retired" : "",
                         counted(node.faults, "process"));
  }
  const int columns = rack.nodes.size() <= 20 ? 5 : rack.nodes.size() <= 64 ? 8 : 16;
  return fmt::format("<div class=\"{}\">{}<span style=\"--columns:{}\">{}</span></div>\n",
                     hit ? "hit" : "", escape_html(rack.name), columns, cells);
}

// In a long job nearly every node has had some fault, and the map no longer singles any out.
std::string render_worst_hosts(const Chronicle& story) {
  constexpr size_t kMostHosts = 5;
  constexpr size_t kFewFaults = 2;
  std::map<std::string_view, size_t> counts;
  for (const Fault& fault : story.faults) {
    for (const std::string& host : fault.hosts) ++counts[host];
  }
  std::vector<std::pair<std::string_view, size_t>> hosts(counts.begin(), counts.end());
  std::ranges::stable_sort(hosts, std::greater(), [](const auto& host) { return host.second; });
  std::vector<std::string> worst;
  for (const auto& [host, count] : hosts) {
    if (count > kFewFaults && worst.size() < kMostHosts)
      worst.push_back(fmt::format("{} ({})", host, count));
  }
  return worst.empty()
             ? ""
             : fmt::format("<p>The most faults were on {}.</p>\n", escape_html(list_some(worst)));
}

std::string render_rack_map(const Chronicle& story) {
  std::array<size_t, kLooks.size()> counts{};
  for (const NodeStory& node : story.nodes) ++counts.at(static_cast<size_t>(node.state));
  std::string html = R"(<h2>Racks</h2><div class="legend">)";
  for (size_t state = 0; state < kLooks.size(); ++state) {
    html += fmt::format(R"(<span><i class="{}"></i>{} ({})</span>)", kLooks[state].style,
                        kLooks[state].meaning, counts[state]);
  }
  html += R"(<span><i class="coordinator"></i>last coordinator</span></div><div class="racks">)";
  for (const Rack& rack : racks_of(story)) html += render_rack(story, rack);
  return html + "</div>\n" + render_worst_hosts(story);
}

std::string describe_outage(const std::optional<Duration>& outage) {
  return outage ? fmt::format("; then {} until the first progress", rough_duration(*outage)) : "";
}

std::string describe_loss(const std::optional<LostWork>& lost) {
  if (!lost) return "not known";
  return fmt::format("{}, after checkpoint {}", rough_duration(lost->time), lost->checkpoint);
}

std::string render_stages(const Chronicle& story) {
  Row head{"Logged at"};
  head.insert(head.end(), RepairStages::kNames.begin(), RepairStages::kNames.end());
  std::vector<Row> rows;
  for (const Fault& fault : story.faults) {
    if (fault.stages.times.empty()) continue;
    Row& row = rows.emplace_back(Row{format_time(fault.time)});
    for (const Duration time : fault.stages.times) row.push_back(rough_duration(time));
    row.resize(head.size());
    row.push_back(story.slowest_host(fault));
  }
  head.emplace_back("Last to arrive");
  return rows.empty() ? "" : render_table("Stages of each repair", head, rows);
}

std::string render_table_of_worlds(const Chronicle& story) {
  if (story.worlds.empty()) return "";
  std::vector<Row> rows;
  for (const Chronicle* world : notable_worlds(story, kMostRows)) {
    const WorldStory& facts = world->world.value();
    const std::optional<Duration> lost = world->lost_work();
    rows.push_back(
        {facts.name, to_text(facts.phase), std::to_string(facts.ranks),
         rough_duration(world->last - world->begin), std::to_string(facts.restarts),
         lost ? rough_duration(*lost) : "",
         fmt::format("{:.1f}%", 100 * world->time_shares().useful),
         world->end ? fmt::format("{}: {}", world->end->status, world->end->reason) : ""});
  }
  return render_table(
      rows.size() < story.worlds.size() ? "The worlds with the most trouble" : "Each world",
      {"Name", "State", "Ranks", "Time", "Restarts", "Work lost", "Useful", "Status"}, rows);
}

std::string render_slow_nodes(const Chronicle& story) {
  std::vector<Row> rows;
  for (const SlowStory& spell : story.slow) {
    rows.push_back({format_time(spell.from), rough_duration(spell.until - spell.from), spell.host,
                    spell.world, spell.why});
  }
  const Row head{"Named at", "For", "Host", "World", "Why"};
  return rows.empty() ? "" : render_table("Slow nodes", head, rows);
}

std::string render_tables(const Chronicle& story) {
  std::vector<Row> faults;
  for (const Fault& fault : story.faults) {
    faults.push_back({format_time(fault.time), list_some(fault.hosts), fault.what,
                      list_some(fault.effects, "; "), list_some(fault.versions),
                      fault.recovery.state == Recovery::State::kRecovered
                          ? rough_duration(fault.recovery.taken)
                          : to_text(fault.recovery.state),
                      describe_loss(fault.lost) + describe_outage(fault.outage)});
  }
  std::vector<Row> milestones;
  for (const auto& [time, what] : story.milestones) milestones.push_back({format_time(time), what});
  std::set<std::string_view> worlds;
  for (const Chronicle& world : story.worlds) worlds.insert(world.world.value().name);
  std::vector<Row> sets;
  for (const auto& [name, set] : story.sets) {
    if (worlds.contains(name)) continue;
    sets.push_back({name + (set.deleted ? " (deleted)" : ""), std::to_string(set.times.size()),
                    std::to_string(set.size), std::to_string(set.vacancies)});
  }
  return render_table(
             "Faults",
             {"Logged at", "Hosts", "What", "Ranks", "New versions", "Recovery", "Work lost"},
             faults, "causes") +
         render_table_of_worlds(story) + render_stages(story) + render_slow_nodes(story) +
         render_table("Elections and operators", {"Logged at", "What"}, milestones) +
         (sets.empty() && !worlds.empty()
              ? ""
              : render_table("Sets", {"Name", "Versions", "Last size", "Vacant"}, sets));
}

}  // namespace

std::string render_page(const Chronicle& story) {
  return kHead + render_heading(story) + render_verdict(story) + render_figures(story) +
         render_progress(story) +
         "<h2>Timeline</h2>\n<p>Recovery runs from a fault's first sign until the sets that lost a "
         "member are whole and have met again, and replaced ranks' leases are over. "
         "Lost work counts from the last committed checkpoint. Point at a mark or a node "
         "for details.</p>\n" +
         render_timeline(story) + render_rack_map(story) + render_tables(story) + "</html>\n";
}

std::string escape_html(std::string_view text) {
  std::string html;
  for (const char c : printable(text)) {
    if (std::string_view("&<>\"'").find(c) == std::string_view::npos) {
      html += c;
    } else {
      html += fmt::format("&#{};", static_cast<int>(c));
    }
  }
  return html;
}

std::string rough_duration(Duration duration) {
  const double seconds = std::chrono::duration<double>(duration).count();
  const auto whole = static_cast<int64_t>(seconds);
  if (duration <= Duration::zero()) return "0";
  if (seconds < 0.9995) return fmt::format("{:.3g}ms", seconds * 1000);
  if (seconds < 60) return fmt::format("{:.3g}s", seconds);
  const bool hours = whole >= 3600;
  const int64_t small = hours ? whole / 60 : whole;
  const std::string rest =
      small % 60 == 0 ? "" : fmt::format(" {}{}", small % 60, hours ? 'm' : 's');
  return fmt::format("{}{}{}", small / 60, hours ? 'h' : 'm', rest);
}

}  // namespace pset::cli
