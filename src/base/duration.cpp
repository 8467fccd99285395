#include "base/duration.hpp"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

namespace pset {
namespace {

using namespace std::chrono_literals;

struct Unit {
  std::string_view name;
  Duration length;
  Duration step;  // it is written only for multiples of this
};

constexpr std::array<Unit, 5> kUnits{
    {{"h", 1h, 1h}, {"m", 1min, 1min}, {"s", 1s, 1us}, {"ms", 1ms, 1us}, {"us", 1us, 1us}}};
constexpr Duration kLongest = 365 * 24h;

}  // namespace

Result<Duration> parse_duration(std::string_view text) {
  if (text == "0") return Duration::zero();
  double number = 0;
  const char* end = text.data() + text.size();
  const auto [rest, error] = std::from_chars(text.data(), end, number, std::chars_format::fixed);
  const auto* unit = std::ranges::find(kUnits, std::string_view(rest, end), &Unit::name);
  if (error != std::errc{} || unit == kUnits.end() || !(number >= 0)) {
    return fail(PSET_BAD_ARGUMENT, "{:?} is not a duration such as 400ms, 1.5s or 2m", text);
  }
  const std::chrono::duration<double, std::micro> exact = number * unit->length;
  if (exact > kLongest) return fail(PSET_BAD_ARGUMENT, "{:?} is longer than a year", text);
  return std::chrono::round<Duration>(exact);
}

std::string format_duration(Duration duration) {
  const auto* unit = std::ranges::find_if(kUnits, [&](const Unit& candidate) {
    return std::chrono::abs(duration) >= candidate.length && duration % candidate.step == 0us;
  });
  if (unit == kUnits.end()) return "0s";
  const double number = std::chrono::duration<double, std::micro>(duration) / unit->length;
  return fmt::format("{}{}", std::round(number * 1000) / 1000, unit->name);
}

}  // namespace pset
