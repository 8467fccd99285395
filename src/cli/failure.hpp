// How a command gives up: it throws a Failure, which main() prints and turns into an exit code.
#pragma once

#include <stdexcept>
#include <type_traits>
#include <utility>

#include "base/descriptor.hpp"
#include "base/result.hpp"

namespace pset::cli {

enum ExitCode : int { kExitOk = 0, kExitFailure = 1, kExitBadInput = 2, kExitNoQuorum = 3 };

class Failure : public std::runtime_error {
 public:
  explicit Failure(const Error& error) : runtime_error(error.message), status_(error.status) {}
  template <class... Arguments>
  Failure(pset_status status, fmt::format_string<Arguments...> text, Arguments&&... arguments)
      : Failure(fail(status, text, std::forward<Arguments>(arguments)...).value()) {}

  [[nodiscard]] pset_status status() const { return status_; }
  [[nodiscard]] ExitCode exit_code() const {
    if (status_ == PSET_NO_QUORUM) return kExitNoQuorum;
    if (status_ == PSET_BAD_ARGUMENT || status_ == PSET_NOT_FOUND) return kExitBadInput;
    return kExitFailure;
  }

 private:
  pset_status status_;
};

// "cannot <action>: <what errno says>".
[[nodiscard]] inline Failure system_failure(std::string_view action,
                                            pset_status status = PSET_SYSTEM_ERROR) {
  return Failure(fail_errno(action, status).value());
}

// The value, or else the command fails with the error.
template <class T>
T must(Result<T> result) {
  if (!result) throw Failure(result.error());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

}  // namespace pset::cli
