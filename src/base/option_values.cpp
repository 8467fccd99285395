#include "base/option_values.hpp"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "base/runs.hpp"

namespace pset {

Result<uint64_t> parse_size(std::string_view text) {
  constexpr std::string_view kUnits = "KMGT";
  double number = 0;
  const char* end = text.data() + text.size();
  const std::string_view unit(std::from_chars(text.data(), end, number).ptr, end);
  const size_t power = unit.size() == 1 ? kUnits.find(unit) + 1 : 0;  // 0 if there is no such unit
  const double bytes = std::ldexp(number, 10 * static_cast<int>(power));
  if ((power == 0 && !unit.empty()) || !(bytes >= 1 && bytes < 0x1p60))
    return fail(PSET_BAD_ARGUMENT, "{:?} is no size; give one such as 512K, 16M or 1.5G", text);
  return static_cast<uint64_t>(bytes);
}

Result<std::set<int>> parse_statuses(std::string_view text) {
  if (text.empty()) return std::set<int>();
  const Runs statuses = parse_ranges(text == "any" ? "1-255" : text).value_or(Runs());
  const auto is_in_range = [](const Run& run) {
    const auto [low, high] = std::minmax({run.first, run.at(run.count - 1)});
    return low != 0 && high <= 255;
  };
  if (statuses.empty() || !std::ranges::all_of(statuses, is_in_range)) {
    return fail(PSET_BAD_ARGUMENT,
                "takes statuses from 1 to 255, such as 1,70-79, or any; not {:?}", text);
  }
  const std::vector<uint32_t> each = expand(statuses);
  return std::set<int>(each.begin(), each.end());
}

}  // namespace pset
