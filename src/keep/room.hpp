// How much more a launcher may put into /dev/shm. Files there take memory, and count against the
// limit of the launcher's cgroup. Beyond that limit a write does not fail: the kernel kills ranks.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <vector>

#include "base/result.hpp"

namespace pset::keep {

class MemoryGauge {
 public:
  // Finds the folders of this process's cgroups, of either version, and of those above them.
  explicit MemoryGauge(const std::filesystem::path& proc = "/proc");

  // The least that the machine or any of those cgroups has left, less a margin. Pages that the
  // kernel can give up count as free, and swap does not. What can't be read sets no bound.
  [[nodiscard]] uint64_t free_bytes() const;

 private:
  std::filesystem::path meminfo_;
  std::vector<std::filesystem::path> groups_;
};

// What both the file system of `folder` and the memory have left, and no Reservation has.
[[nodiscard]] uint64_t room_in(const std::filesystem::path& folder);

// Room for files that are still to be written, so that no two copies count on the same bytes.
class Reservation {
 public:
  // Whether so many bytes of room would be enough for others.
  using Suffices = std::function<bool(uint64_t bytes_left)>;

  Reservation() = default;
  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;
  ~Reservation() { release(bytes_); }

  // Call it once. An empty `suffices` is content with nothing.
  [[nodiscard]] Result<> take(const std::filesystem::path& folder, uint64_t bytes,
                              const Suffices& suffices);
  // For bytes that have been written. Any thread may call it.
  void release(uint64_t bytes);

 private:
  std::atomic<uint64_t> bytes_ = 0;
};

}  // namespace pset::keep
