// Any failure ends the run, so it is an exception.
#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <stdexcept>
#include <system_error>
#include <utility>

namespace pset::bench {

template <class... Arguments>
void require(bool condition, fmt::format_string<Arguments...> text, Arguments&&... arguments) {
  if (!condition)
    throw std::runtime_error(fmt::format(text, std::forward<Arguments>(arguments)...));
}

// For a system call that fails with -1.
template <class T>
T checked(T result, const char* call) {
  if (result == -1) throw std::system_error(errno, std::generic_category(), call);
  return result;
}

}  // namespace pset::bench
