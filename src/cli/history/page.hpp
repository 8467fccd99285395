// The report as one HTML page. It has no script and loads nothing.
#pragma once

#include <string>
#include <string_view>

#include "cli/history/chronicle.hpp"

namespace pset::cli {

[[nodiscard]] std::string render_page(const Chronicle& story);
// An SVG of faults, recovery times and versions. Its size does not grow with the job's length.
[[nodiscard]] std::string render_timeline(const Chronicle& story);
// For each set that commits checkpoints, an SVG of their numbers against time, with the faults
// marked, and then a line on what the time went on. Its size does not grow with the job's length.
[[nodiscard]] std::string render_progress(const Chronicle& story);

// For a job that declares worlds, an SVG with a lane for each, and then that line.
[[nodiscard]] std::string render_worlds(const Chronicle& story);
[[nodiscard]] std::string render_shares(const Chronicle& story);
// At most so many, in the order of their starts. Those with problems and faults are chosen first.
[[nodiscard]] std::vector<const Chronicle*> notable_worlds(const Chronicle& story, size_t most);

// The horizontal axis that all of a page's pictures share.
class TimeAxis {
 public:
  static constexpr int kLeft = 170;  // for labels
  static constexpr int kWidth = 900;
  static constexpr int kFullWidth = kLeft + kWidth + 30;

  explicit TimeAxis(const Chronicle& story);

  [[nodiscard]] int x_of(Duration time) const;
  // A line for each tick, with its time below.
  [[nodiscard]] std::string render(int top, int bottom) const;
  // The title of a mark that these faults share, as HTML.
  [[nodiscard]] std::string describe(const std::vector<const Fault*>& faults) const;

 private:
  Duration begin_;
  Duration span_;
};

// That world's slow spells, as SVG. Those that touch each other share a band.
[[nodiscard]] std::string render_slow_bands(const Chronicle& story, const std::string& world,
                                            const TimeAxis& axis, int top, int height);
// As HTML, cut to fit left of the axis.
[[nodiscard]] std::string lane_label(const std::string& name);
// Safe as an element's text and in a quoted attribute.
[[nodiscard]] std::string escape_html(std::string_view text);
// To about three digits: "41.2ms", "1.3s", "2h 5m".
[[nodiscard]] std::string rough_duration(Duration duration);

}  // namespace pset::cli
