// What a drill notes about its own life, in a mapped file, so that it is there after it is killed.
// One life is a *sitting*. Each has a numbered folder among its machine's records.
#pragma once

#include <atomic>

#include "machines/clock.hpp"

namespace pset::drill {

struct Logbook {
  static constexpr const char* kFileName = "logbook";
  static constexpr size_t kMostFixes = 1 << 20;

  uint64_t run = 0;  // a digest of what all machines must have been given alike
  uint32_t machine = 0;
  uint32_t machines = 0;
  uint32_t occurrences = 0;
  bool lists_members = false;  // other machines keep only digests

  // ---- In common time ----
  Nanos start{};
  Nanos end{};

  // ---- On the machine's clock ----
  Nanos began{};
  std::atomic<Nanos> alive;
  bool is_late = false;  // the job was under way when it began
  bool finished = false;
  bool has_empty_disks = false;  // when it began
  std::atomic<uint32_t> fix_count;
  Fix fixes[kMostFixes];

  // From one thread at a time.
  void add(const Fix& fix) {
    if (fix_count == kMostFixes) return;
    fixes[fix_count] = fix;
    ++fix_count;
  }
  [[nodiscard]] Clock clock() const { return Clock({fixes, fixes + fix_count}); }
};

}  // namespace pset::drill
