// Durations as people write them: "400ms", "1.5s", "2m".
#pragma once

#include <string>
#include <string_view>

#include "base/ids.hpp"
#include "base/result.hpp"

namespace pset {

// A number that is not negative and one of the units us, ms, s, m and h; or just "0". A year at
// most.
[[nodiscard]] Result<Duration> parse_duration(std::string_view text);
// In the largest unit that suits, to three decimals at most. parse_duration reads it back.
[[nodiscard]] std::string format_duration(Duration duration);

}  // namespace pset
