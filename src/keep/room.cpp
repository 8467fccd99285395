#include "keep/room.hpp"

#include <algorithm>
#include <array>
#include <fstream>
#include <mutex>
#include <optional>
#include <span>
#include <sstream>

namespace pset::keep {
namespace {

namespace fs = std::filesystem;

// The margin is for the kernel's tables and sockets, and for ranks that grow a little.
constexpr uint64_t kMarginShare = 32;
constexpr uint64_t kLargestMarginBytes = 256 << 20;
constexpr uint64_t kNoLimit = uint64_t{1} << 62;  // version 1 shows a larger number for none

// The names of one kind of limit in a cgroup's folder.
struct LimitFiles {
  const char* limit;
  const char* usage;
  std::array<std::string_view, 3> reclaimable;  // in memory.stat; /dev/shm is in none of them
  const char* kernel = nullptr;  // its share of the usage, if memory.stat tells nothing of that
};
constexpr std::array kLimitFiles{
    LimitFiles{"memory.limit_in_bytes",
               "memory.usage_in_bytes",
               {"total_inactive_file", "total_active_file"},
               "memory.kmem.usage_in_bytes"},
    LimitFiles{
        "memory.max", "memory.current", {"inactive_file", "active_file", "slab_reclaimable"}},
    // Beyond this one the kernel kills nobody, but it slows the ranks almost to a stop.
    LimitFiles{
        "memory.high", "memory.current", {"inactive_file", "active_file", "slab_reclaimable"}}};

std::atomic<uint64_t> reserved_bytes = 0;

uint64_t less(uint64_t bytes, uint64_t taken) { return bytes - std::min(bytes, taken); }

uint64_t margin_of(uint64_t limit) { return std::min(limit / kMarginShare, kLargestMarginBytes); }

std::optional<uint64_t> number_in(const fs::path& file) {
  uint64_t number = 0;
  return std::ifstream(file) >> number ? std::optional(number) : std::nullopt;
}

// The file's lines each begin with a name and a number.
std::optional<uint64_t> sum_in(const fs::path& file, std::span<const std::string_view> names) {
  std::optional<uint64_t> sum;
  std::ifstream lines(file);
  uint64_t number = 0;
  for (std::string name, rest; lines >> name >> number; std::getline(lines, rest)) {
    if (std::ranges::count(names, name) > 0) sum = sum.value_or(0) + number;
  }
  return sum;
}

// Version 1 does not say how much of the kernel's share is a cache of names. The rest is mostly
// page tables, which grow with the usage, and no group has more of that cache than the machine.
uint64_t cache_within(uint64_t kernel_bytes, uint64_t usage, const fs::path& meminfo) {
  constexpr std::array<std::string_view, 1> kReclaimable{"SReclaimable:"};
  const uint64_t pinned = kernel_bytes / 8 + usage / 128;
  return std::min(less(kernel_bytes, pinned), sum_in(meminfo, kReclaimable).value_or(0) << 10);
}

bool has_memory(const std::string& list) {
  return (',' + list + ',').find(",memory,") != std::string::npos;
}

// Our cgroup in the hierarchy of that version, as /proc/self/cgroup names it.
std::optional<fs::path> own_group(const fs::path& proc, bool is_version_2) {
  std::ifstream lines(proc / "self/cgroup");
  for (std::string id, controllers, path; std::getline(lines, id, ':') &&
                                          std::getline(lines, controllers, ':') &&
                                          std::getline(lines, path);) {
    if (is_version_2 ? controllers.empty() : has_memory(controllers)) return path;
  }
  return std::nullopt;
}

// /proc/self/mountinfo writes a space or a backslash as three octal digits.
std::string unescaped(std::string path) {
  for (size_t at = 0; (at = path.find('\\', at)) != std::string::npos; ++at) {
    const auto code = static_cast<char>(std::strtol(path.substr(at + 1, 3).c_str(), nullptr, 8));
    path.replace(at, 4, 1, code);
  }
  return path;
}

const MemoryGauge& own_gauge() {
  static const MemoryGauge gauge;
  return gauge;
}

struct Room {
  uint64_t bytes = 0;
  const char* bound_by = "";
};

Room measure_room(const fs::path& folder) {
  // It is read first, so that bytes on their way count at least once.
  const uint64_t reserved = reserved_bytes;
  std::error_code unknown;  // which gives the largest size
  const uint64_t space = fs::space(folder, unknown).available;
  const uint64_t memory = own_gauge().free_bytes();
  return {less(std::min(space, memory), reserved),
          space < memory ? "/dev/shm" : "the machine or the job's cgroup"};
}

}  // namespace

MemoryGauge::MemoryGauge(const fs::path& proc) : meminfo_(proc / "meminfo") {
  std::ifstream mounts(proc / "self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    std::istringstream words(line);
    std::string word;
    std::string root;
    std::string point;
    std::string type;
    std::string options;
    words >> word >> word >> word >> root >> point;
    while (words >> word && word != "-") continue;
    words >> type >> word >> options;
    if (type != "cgroup2" && (type != "cgroup" || !has_memory(options))) continue;
    // A container may see only a part of the hierarchy.
    const fs::path below =
        own_group(proc, type == "cgroup2").value_or("").lexically_relative(unescaped(root));
    if (below.empty() || *below.begin() == "..") continue;
    groups_.emplace_back(unescaped(point));
    for (const fs::path& name : below) {
      if (name != ".") groups_.push_back(groups_.back() / name);
    }
  }
}

uint64_t MemoryGauge::free_bytes() const {
  uint64_t free = UINT64_MAX;
  constexpr std::array<std::string_view, 1> kAvailable{"MemAvailable:"};
  if (const std::optional<uint64_t> kibibytes = sum_in(meminfo_, kAvailable))
    free = less(*kibibytes << 10, margin_of(*kibibytes << 10));
  for (const fs::path& group : groups_) {
    for (const LimitFiles& files : kLimitFiles) {
      const uint64_t limit = number_in(group / files.limit).value_or(kNoLimit);
      if (limit >= kNoLimit) continue;
      const uint64_t usage = number_in(group / files.usage).value_or(0);
      uint64_t used = less(usage, sum_in(group / "memory.stat", files.reclaimable).value_or(0));
      if (const auto kernel = files.kernel ? number_in(group / files.kernel) : std::nullopt)
        used = less(used, cache_within(*kernel, usage, meminfo_));
      free = std::min(free, less(limit, used + margin_of(limit)));
    }
  }
  return free;
}

uint64_t room_in(const fs::path& folder) { return measure_room(folder).bytes; }

// Filling /dev/shm to the brim could kill ranks too, since their MPI library maps files there.
Result<> Reservation::take(const fs::path& folder, uint64_t bytes, const Suffices& suffices) {
  static std::mutex turn;
  const std::lock_guard lock(turn);
  const Room room = measure_room(folder);
  if (room.bytes < bytes || (suffices && !suffices(room.bytes - bytes))) {
    return fail(PSET_SYSTEM_ERROR, "its memory is full: {} has {} bytes free, and needs {}{}",
                room.bound_by, room.bytes, bytes,
                room.bytes < bytes ? "" : " and room for its own ranks' next files");
  }
  reserved_bytes += bytes_ = bytes;
  return {};
}

void Reservation::release(uint64_t bytes) {
  uint64_t held = bytes_;
  while (!bytes_.compare_exchange_weak(held, less(held, bytes))) continue;
  reserved_bytes -= std::min(held, bytes);
}

}  // namespace pset::keep
