// The picture of how far a job got: a fault is a flat step in the line, and a slow spell a bend.
#include <algorithm>
#include <map>

#include "cli/history/page.hpp"
#include "cli/words.hpp"

namespace pset::cli {
namespace {

constexpr int kTop = 12;
constexpr int kHeight = 150;
constexpr int kMarkWidth = 9;  // commits or faults closer than this share a mark
constexpr size_t kMostPictures = 8;

class Picture {
 public:
  Picture(const Chronicle& story, const std::string& set, const std::vector<Commit>& commits)
      : story_(story),
        set_(set),
        commits_(commits),
        axis_(story),
        range_(std::ranges::minmax(commits, {}, &Commit::checkpoint)) {}

  [[nodiscard]] std::string render() const {
    return fmt::format(
        R"(<p>{0}</p><svg viewBox="0 0 {1} {2}" role="img" aria-label="Checkpoints of {0}">)"
        "{3}{4}{5}{6}</svg>\n",
        escape_html(set_), TimeAxis::kFullWidth, kTop + kHeight + 28,
        render_slow_bands(story_, set_, axis_, kTop, kHeight) + axes(), line(), commit_marks(),
        fault_marks());
  }

 private:
  [[nodiscard]] int y_of(int64_t checkpoint) const {
    const auto least = static_cast<double>(range_.min.checkpoint);
    const double height = std::max(static_cast<double>(range_.max.checkpoint) - least, 1.);
    return kTop +
           static_cast<int>((1 - (static_cast<double>(checkpoint) - least) / height) * kHeight);
  }

  [[nodiscard]] std::string axes() const {
    constexpr int kLeft = TimeAxis::kLeft;
    std::string svg = axis_.render(kTop, kTop + kHeight + 8);
    for (const int64_t number : {range_.min.checkpoint, range_.max.checkpoint}) {
      svg += fmt::format(R"(<line x1="{0}" x2="{1}" y1="{2}" y2="{2}"/>)"
                         R"(<text x="{3}" y="{4}" text-anchor="end">checkpoint {5}</text>)",
                         kLeft, kLeft + TimeAxis::kWidth, y_of(number), kLeft - 10,
                         y_of(number) + 4, number);
    }
    return svg;
  }

  [[nodiscard]] std::string line() const {
    std::map<int, int> points;
    for (const Commit& commit : commits_) points[axis_.x_of(commit.time)] = y_of(commit.checkpoint);
    std::string text;
    for (const auto& [x, y] : points) text += fmt::format("{},{} ", x, y);
    return fmt::format(R"(<polyline points="{}"/>)", text);
  }

  // Of the commits that share a mark it shows the last on disk, since those are the rare ones.
  [[nodiscard]] std::string commit_marks() const {
    std::map<int, const Commit*> shown;
    for (const Commit& commit : commits_) {
      const Commit*& mark = shown[axis_.x_of(commit.time) / kMarkWidth];
      if (mark == nullptr || mark->is_in_memory || !commit.is_in_memory) mark = &commit;
    }
    std::string svg;
    for (const auto& [column, commit] : shown) {
      svg += fmt::format(
          R"(<circle class="{}" cx="{}" cy="{}" r="2.5"><title>+{}: checkpoint {}</title></circle>)",
          commit->is_in_memory ? "memory" : "version", axis_.x_of(commit->time),
          y_of(commit->checkpoint), rough_duration(commit->time - story_.begin),
          commit->checkpoint);
    }
    return svg;
  }

  [[nodiscard]] bool touches(const Fault& fault) const {
    return std::ranges::any_of(
        fault.versions, [&](const std::string& name) { return name.starts_with(set_ + '@'); });
  }

  [[nodiscard]] std::string fault_marks() const {
    std::map<int, std::vector<const Fault*>> columns;
    for (const Fault& fault : story_.faults) {
      if (touches(fault)) columns[axis_.x_of(fault.time) / kMarkWidth].push_back(&fault);
    }
    std::string svg;
    for (const auto& [column, faults] : columns) {
      svg += fmt::format(R"(<rect class="fault" x="{}" y="{}" width="2" height="{}" opacity="{}">)"
                         "<title>{}</title></rect>",
                         axis_.x_of(faults.front()->time) - 1, kTop, kHeight,
                         columns.size() > 20 ? 0.15 : 0.6, axis_.describe(faults));
    }
    return svg;
  }

  const Chronicle& story_;
  const std::string& set_;
  const std::vector<Commit>& commits_;
  TimeAxis axis_;
  std::ranges::minmax_result<Commit> range_;
};

}  // namespace

std::string render_slow_bands(const Chronicle& story, const std::string& world,
                              const TimeAxis& axis, int top, int height) {
  struct Band {
    int left;
    int right;
    const SlowStory* first;
  };
  std::vector<Band> bands;
  for (const SlowStory& spell : story.slow) {
    if (spell.world != world) continue;
    const int left = axis.x_of(spell.from);
    if (bands.empty() || left > bands.back().right) bands.push_back({left, left + 2, &spell});
    bands.back().right = std::max(bands.back().right, axis.x_of(spell.until));
  }
  std::string svg;
  for (const auto& [left, right, first] : bands) {
    svg += fmt::format(R"(<rect class="slow" x="{}" y="{}" width="{}" height="{}">)"
                       "<title>{} was slow: {}</title></rect>",
                       left, top, right - left, height, escape_html(first->host),
                       escape_html(first->why));
  }
  return svg;
}

std::string render_shares(const Chronicle& story) {
  const TimeShares shares = story.time_shares();
  std::string text =
      fmt::format("{:.1f}% of the {} was useful, {:.1f}% redone, {:.1f}% restarting",
                  100 * shares.useful, story.worlds.empty() ? "run" : "worlds' time on their ranks",
                  100 * shares.redone, 100 * shares.restarting);
  if (shares.down > 0) text += fmt::format(", and {:.1f}% down", 100 * shares.down);
  if (!story.slow.empty()) {
    text += fmt::format(". Some node was slow for {:.1f}% of the run, which is shaded in violet",
                        100 * story.share_slow());
  }
  return fmt::format("<p><b>{}.</b></p>\n", text);
}

std::string render_progress(const Chronicle& story) {
  if (!story.worlds.empty()) return render_worlds(story);
  if (story.commits.empty()) return "";
  std::string html =
      "<h2>Progress</h2>\n<p>A full dot is a checkpoint on disk, a hollow one is in memory, and a "
      "red bar is a fault. The line's slope is the program's speed.</p>\n";
  size_t drawn = 0;
  for (const auto& [set, commits] : story.commits) {
    if (drawn++ < kMostPictures) html += Picture(story, set, commits).render();
  }
  if (drawn > kMostPictures)
    html +=
        fmt::format("<p>The page leaves out {}.</p>\n", counted(drawn - kMostPictures, "more set"));
  return html + render_shares(story);
}

}  // namespace pset::cli
