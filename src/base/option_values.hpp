// Values that both a launcher's flags and a world's keys take, as people write them.
#pragma once

#include <cstdint>
#include <set>
#include <string_view>

#include "base/result.hpp"

namespace pset {

// The bytes in "512K", "16M" or "1.5G". There is at least one.
[[nodiscard]] Result<uint64_t> parse_size(std::string_view text);
// The exit statuses in "1,70-79" or "any". Empty text has none.
[[nodiscard]] Result<std::set<int>> parse_statuses(std::string_view text);

}  // namespace pset
