// The picture of how far a job got: a fault is a flat step in the line, and a slow spell a bend.
#include <algorithm>
#include <map>

#include "cli/history/page.hpp"
#include "cli/words.hpp"

namespace pset::cli {
namespace {

constexpr int kLeft = 170;  // as in the timeline, which has the same axis
constexpr int kWidth = 900;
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
        span_(std::max<Duration>(story.last - story.begin, std::chrono::milliseconds(10))),
        range_(std::ranges::minmax(commits, {}, &Commit::checkpoint)) {}

  [[nodiscard]] std::string render() const {
    return fmt::format(
        R"(<p>{0}</p><svg viewBox="0 0 {1} {2}" role="img" aria-label="Checkpoints of {0}">)"
        "{3}{4}{5}{6}</svg>\n",
        escape_html(set_), kLeft + kWidth + 30, kTop + kHeight + 28, axes(), line(), commit_marks(),
        fault_marks());
  }

 private:
  [[nodiscard]] int x_of(Duration time) const {
    const double part = std::chrono::duration<double>(time - story_.begin) / span_;
    return kLeft + static_cast<int>(std::clamp(part, 0., 1.) * kWidth);
  }

  [[nodiscard]] int y_of(int64_t checkpoint) const {
    const auto least = static_cast<double>(range_.min.checkpoint);
    const double height = std::max(static_cast<double>(range_.max.checkpoint) - least, 1.);
    return kTop +
           static_cast<int>((1 - (static_cast<double>(checkpoint) - least) / height) * kHeight);
  }

  [[nodiscard]] std::string axes() const {
    std::string svg;
    for (const Duration at : axis_ticks(span_)) {
      svg += fmt::format(R"(<line x1="{0}" x2="{0}" y1="{1}" y2="{2}"/>)"
                         R"(<text class="note" x="{0}" y="{3}" text-anchor="middle">{4}</text>)",
                         x_of(story_.begin + at), kTop, kTop + kHeight + 8, kTop + kHeight + 22,
                         rough_duration(at));
    }
    for (const int64_t number : {range_.min.checkpoint, range_.max.checkpoint}) {
      svg += fmt::format(R"(<line x1="{0}" x2="{1}" y1="{2}" y2="{2}"/>)"
                         R"(<text x="{3}" y="{4}" text-anchor="end">checkpoint {5}</text>)",
                         kLeft, kLeft + kWidth, y_of(number), kLeft - 10, y_of(number) + 4, number);
    }
    return svg;
  }

  [[nodiscard]] std::string line() const {
    std::map<int, int> points;
    for (const Commit& commit : commits_) points[x_of(commit.time)] = y_of(commit.checkpoint);
    std::string text;
    for (const auto& [x, y] : points) text += fmt::format("{},{} ", x, y);
    return fmt::format(R"(<polyline points="{}"/>)", text);
  }

  // Of the commits that share a mark it shows the last on disk, since those are the rare ones.
  [[nodiscard]] std::string commit_marks() const {
    std::map<int, const Commit*> shown;
    for (const Commit& commit : commits_) {
      const Commit*& mark = shown[x_of(commit.time) / kMarkWidth];
      if (mark == nullptr || mark->is_in_memory || !commit.is_in_memory) mark = &commit;
    }
    std::string svg;
    for (const auto& [column, commit] : shown) {
      svg += fmt::format(
          R"(<circle class="{}" cx="{}" cy="{}" r="2.5"><title>+{}: checkpoint {}</title></circle>)",
          commit->is_in_memory ? "memory" : "version", x_of(commit->time), y_of(commit->checkpoint),
          rough_duration(commit->time - story_.begin), commit->checkpoint);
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
      if (touches(fault)) columns[x_of(fault.time) / kMarkWidth].push_back(&fault);
    }
    std::string svg;
    for (const auto& [column, faults] : columns) {
      const Fault& fault = *faults.front();
      svg += fmt::format(R"(<rect class="fault" x="{}" y="{}" width="2" height="{}" opacity="{}">)"
                         "<title>+{}: {}: {}{}</title></rect>",
                         x_of(fault.time) - 1, kTop, kHeight, columns.size() > 20 ? 0.15 : 0.6,
                         rough_duration(fault.time - story_.begin),
                         escape_html(list_some(fault.hosts)), escape_html(fault.what),
                         faults.size() > 1 ? fmt::format(" (and {} more)", faults.size() - 1) : "");
    }
    return svg;
  }

  const Chronicle& story_;
  const std::string& set_;
  const std::vector<Commit>& commits_;
  Duration span_;
  std::ranges::minmax_result<Commit> range_;
};

std::string describe(const TimeShares& shares) {
  std::string text =
      fmt::format("{:.1f}% of the run was useful, {:.1f}% redone, {:.1f}% restarting",
                  100 * shares.useful, 100 * shares.redone, 100 * shares.restarting);
  if (shares.down > 0) text += fmt::format(", and {:.1f}% down", 100 * shares.down);
  return text;
}

}  // namespace

std::string render_progress(const Chronicle& story) {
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
  return html + fmt::format("<p><b>{}.</b></p>\n", describe(story.time_shares()));
}

}  // namespace pset::cli
