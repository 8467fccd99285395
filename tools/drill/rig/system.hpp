// Small things that all of the rig uses. The rig starts, cuts off and measures processes, and knows
// nothing of scenarios. It throws std::system_error when the machine refuses.
#pragma once

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <filesystem>
#include <functional>
#include <string>
#include <system_error>

#include "base/result.hpp"

namespace pset::drill {

// The monotonic clock, which every process of a machine shares.
inline std::chrono::nanoseconds now() {
  return std::chrono::steady_clock::now().time_since_epoch();
}

// The time left until `deadline`, for a system call; zero if it has passed.
inline timespec time_until(std::chrono::nanoseconds deadline) {
  const auto left = std::max(deadline - now(), std::chrono::nanoseconds{});
  const auto seconds = std::chrono::floor<std::chrono::seconds>(left);
  return {seconds.count(), (left - seconds).count()};
}

// Passes a system call's result on, or throws with errno if it is negative.
template <class Integer>
Integer checked(Integer result, const std::string& what) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), what);
  return result;
}

template <class T>
T or_throw(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

void write_file(const std::filesystem::path& file, std::string_view text);
// The last few hundred bytes of a file, for an error message.
std::string tail_of(const std::filesystem::path& file);
// The folder that holds the running program.
std::filesystem::path program_folder();

// Calls work(0) ... work(count - 1) from a few threads, and throws what any call threw.
void parallel_for(size_t count, const std::function<void(size_t)>& work);

}  // namespace pset::drill
