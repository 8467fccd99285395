// One machine's part of a history: in common time, and small enough to collect from a thousand.
#pragma once

#include "history/history.hpp"

namespace pset::drill {

// One life of a machine's drill.
struct Sitting {
  Nanos began{};
  Nanos ended{};  // it was last known to be alive
  bool is_late = false;
  bool finished = false;
  Nanos clock_error{};
  History history;
  bool has_empty_disks = false;
  PSET_FIELDS(began, ended, is_late, finished, clock_error, history, has_empty_disks)
};

struct Part {
  uint64_t run = 0;
  uint32_t machine = 0;
  uint32_t machines = 0;
  uint32_t occurrences = 0;
  Nanos start{};
  Nanos end{};
  std::vector<Sitting> sittings;
  PSET_FIELDS(run, machine, machines, occurrences, start, end, sittings)
};

// From a machine's folder of records. Calls' times are rounded outwards to 10 us, and a digest that
// several processes read is kept once.
[[nodiscard]] Result<Part> gather_part(const std::filesystem::path& records);

// About three bytes a call.
void write_part(const std::filesystem::path& file, Part part);
[[nodiscard]] Result<Part> read_part(const std::filesystem::path& file);

// The unit of a call's times in a part.
constexpr Nanos kTick = std::chrono::microseconds(10);

}  // namespace pset::drill
