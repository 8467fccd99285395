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

// The times since the job's beginning at which an axis of this length has its ticks.
[[nodiscard]] std::vector<Duration> axis_ticks(Duration span);
// Safe as an element's text and in a quoted attribute.
[[nodiscard]] std::string escape_html(std::string_view text);
// To about three digits: "41.2ms", "1.3s", "2h 5m".
[[nodiscard]] std::string rough_duration(Duration duration);

}  // namespace pset::cli
