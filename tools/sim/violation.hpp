// How a simulation fails.
#pragma once

#include <fmt/format.h>

#include <stdexcept>

namespace pset::sim {

struct Violation : std::runtime_error {
  using std::runtime_error::runtime_error;
};

template <class... Arguments>
void require(bool holds, fmt::format_string<Arguments...> otherwise, Arguments&&... arguments) {
  if (!holds) throw Violation(fmt::format(otherwise, std::forward<Arguments>(arguments)...));
}

}  // namespace pset::sim
