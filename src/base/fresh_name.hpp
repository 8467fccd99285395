// A job's name as `pset name` makes it: no two runs have the same, so it serves as the run's id,
// and is known before anything starts.
#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

namespace pset {

[[nodiscard]] inline std::string fresh_name(std::string_view stem, uint64_t random) {
  return fmt::format("{}+{:016x}", stem, random);
}

[[nodiscard]] inline bool is_fresh_name(std::string_view name) {
  const size_t mark = name.find_last_not_of("0123456789abcdef");
  return mark != name.npos && name[mark] == '+' && name.size() - mark == sizeof "0123456789abcdef";
}

}  // namespace pset
