// All of a job's worlds at a glance: a lane for each, from its start to its end.
#include <algorithm>
#include <map>

#include "cli/history/page.hpp"
#include "cli/words.hpp"

namespace pset::cli {
namespace {

constexpr int kLaneHeight = 14;
constexpr int kBarHeight = 10;
constexpr int kMarkWidth = 6;  // commits or faults closer than this share a mark
constexpr size_t kMostLanes = 64;
constexpr size_t kMostTitles = 20;  // a lane with more marks of faults has them without details

std::string render_commits(const Chronicle& world, const TimeAxis& axis, int top) {
  std::map<int, int> columns;
  for (const auto& [set, commits] : world.commits) {
    for (const Commit& commit : commits)
      columns[axis.x_of(commit.time) / kMarkWidth] = axis.x_of(commit.time);
  }
  std::string path;
  for (const auto& [column, x] : columns) path += fmt::format("M{} {}v4", x, top + 3);
  return path.empty() ? "" : fmt::format(R"(<path class="commits" d="{}"/>)", path);
}

// Only those that are long enough to show, so a lane has few.
std::string render_outages(const Chronicle& world, const TimeAxis& axis, int top) {
  std::string path;
  int drawn_until = 0;
  for (const Fault& fault : world.faults) {
    const auto [from, to] = fault.standstill(world.last);
    const int left = std::max(axis.x_of(from), drawn_until);
    if (axis.x_of(to) - left < kMarkWidth) continue;
    drawn_until = axis.x_of(to);
    path += fmt::format("M{} {}H{}", left, top + kBarHeight / 2, drawn_until);
  }
  return path.empty() ? "" : fmt::format(R"(<path class="outages" d="{}"/>)", path);
}

std::string render_faults(const Chronicle& world, const TimeAxis& axis, int top) {
  std::map<int, std::vector<const Fault*>> columns;
  for (const Fault& fault : world.faults)
    columns[axis.x_of(fault.time) / kMarkWidth].push_back(&fault);
  std::string marks;
  for (const auto& [column, faults] : columns) {
    const std::string path =
        fmt::format("M{} {}v{}", axis.x_of(faults[0]->time), top - 1, kBarHeight + 2);
    marks += columns.size() > kMostTitles
                 ? path
                 : fmt::format(R"(<path class="faults" d="{}"><title>{}</title></path>)", path,
                               axis.describe(faults));
  }
  return columns.size() > kMostTitles ? fmt::format(R"(<path class="faults" d="{}"/>)", marks)
                                      : marks;
}

std::string render_lane(const Chronicle& world, const TimeAxis& axis, int top) {
  const WorldStory& facts = world.world.value();
  const bool failed = facts.phase == WorldPhase::kFailed;
  const int left = axis.x_of(world.begin);
  return fmt::format(
      R"(<text class="{0}" x="{1}" y="{2}" text-anchor="end">{3}</text><rect class="life {4}" x="{5}" )"
      R"(y="{6}" width="{7}" height="{8}"><title>{9}: {4}, {10}</title></rect>{11}{12})",
      failed ? "fault" : "", TimeAxis::kLeft - 10, top + kBarHeight - 1, lane_label(facts.name),
      to_text(facts.phase), left, top, std::max(axis.x_of(world.last) - left, 2), kBarHeight,
      escape_html(facts.name), counted(facts.restarts, "restart"),
      render_slow_bands(world, facts.name, axis, top, kBarHeight) +
          render_outages(world, axis, top) + render_commits(world, axis, top),
      render_faults(world, axis, top));
}

}  // namespace

std::vector<const Chronicle*> notable_worlds(const Chronicle& story, size_t most) {
  std::vector<const Chronicle*> worlds;
  worlds.reserve(story.worlds.size());
  for (const Chronicle& world : story.worlds) worlds.push_back(&world);
  std::ranges::stable_sort(worlds, std::greater(), [](const Chronicle* world) {
    return std::pair(!world->problems.empty(), world->faults.size());
  });
  worlds.resize(std::min(worlds.size(), most));
  std::ranges::sort(worlds);  // by their places in the story
  std::ranges::stable_sort(worlds, {}, &Chronicle::begin);
  return worlds;
}

std::string render_worlds(const Chronicle& story) {
  if (story.worlds.empty()) return "";
  const TimeAxis axis(story);
  std::string lanes;
  int top = 4;
  for (const Chronicle* world : notable_worlds(story, kMostLanes)) {
    lanes += render_lane(*world, axis, top);
    top += kLaneHeight;
  }
  std::string html = fmt::format(
      "<h2>Worlds</h2>\n<p>A bar is a world's life, and is pink if the world failed. A blue tick "
      "is a checkpoint, a red one is a fault, and orange is the wait after it. <code>pset report "
      "--world NAME</code> draws one world's progress.</p>\n"
      R"(<svg viewBox="0 0 {} {}" role="img" aria-label="Worlds">{}{}</svg>)"
      "\n",
      TimeAxis::kFullWidth, top + 24, axis.render(0, top + 4), lanes);
  if (story.worlds.size() > kMostLanes) {
    html += fmt::format("<p>The picture has the {} of {} worlds that had the most trouble.</p>\n",
                        kMostLanes, story.worlds.size());
  }
  return html + render_shares(story);
}

}  // namespace pset::cli
