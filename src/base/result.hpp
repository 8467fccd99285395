// Expected failures are values; a broken invariant stops the program.
#pragma once

#include <fmt/format.h>
#include <pset.h>

#include <string>
#include <tl/expected.hpp>
#include <utility>

namespace pset {

struct Error {
  pset_status status = PSET_BAD_ARGUMENT;
  std::string message;  // names the cause, for a person
};

template <class T = void>
using Result = tl::expected<T, Error>;

template <class... Arguments>
[[nodiscard]] tl::unexpected<Error> fail(pset_status status, fmt::format_string<Arguments...> text,
                                         Arguments&&... arguments) {
  return tl::unexpected(Error{status, fmt::format(text, std::forward<Arguments>(arguments)...)});
}

// Throws std::logic_error, which ends the daemon and fails a simulation.
[[noreturn]] void broken_invariant(const char* condition, const char* file, int line);

}  // namespace pset

// Stays on in release builds. Never use it on received bytes.
#define PSET_ASSERT(condition) \
  ((condition) ? static_cast<void>(0) : ::pset::broken_invariant(#condition, __FILE__, __LINE__))
