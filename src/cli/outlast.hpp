// How a command that waits gets through its daemon's restart, a crowd of callers or an outage.
#pragma once

#include <filesystem>
#include <thread>

#include "cli/failure.hpp"
#include "wire/stream.hpp"

namespace pset::cli {

constexpr Duration kRetryInterval = std::chrono::milliseconds(250);

// Whether the failure may be over at another try. One for want of a daemon is final if the
// directory has no job, or one that has ended.
[[nodiscard]] bool may_pass(const Failure& failure, const std::filesystem::path& dir);

// Repeats the call until the deadline, for as long as its failures may pass.
template <class Call>
auto outlast(const std::filesystem::path& dir, Time deadline, Call call) {
  for (;; std::this_thread::sleep_for(kRetryInterval)) {
    try {
      return call();
    } catch (const Failure& failure) {
      if (!may_pass(failure, dir) || current_time() >= deadline) throw;
    }
  }
}

}  // namespace pset::cli
