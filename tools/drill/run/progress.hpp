// Progress lines, on standard error.
#pragma once

#include <fmt/format.h>

#include <cstdio>

namespace pset::drill {

// A reader that has gone away does not stop the run.
template <class... Arguments>
void progress(fmt::format_string<Arguments...> text, Arguments&&... arguments) {
  const std::string line = fmt::format(text, std::forward<Arguments>(arguments)...) + "\n";
  std::fputs(line.c_str(), stderr);
}

}  // namespace pset::drill
