// One seed: a job begins, suffers faults under load, is healed, and must converge.
#pragma once

#include <optional>
#include <ostream>
#include <string>
#include <vector>

namespace pset::sim {

struct RunOptions {
  std::optional<uint32_t> nodes;  // instead of the seed's own draws
  std::optional<uint32_t> fanout;
  std::vector<std::string> faults;  // names of kinds, instead of its own draw
  std::ostream* trace = nullptr;
};

struct RunReport {
  std::optional<std::string> failure;
  uint32_t nodes = 0;
  uint32_t faults = 0;
  uint64_t commits = 0;
  uint32_t oustings = 0;   // whose leases were judged
  bool cut_short = false;  // a forced recovery went beyond what is promised
};

[[nodiscard]] std::vector<std::string> fault_names();
// The same seed and options always give the same run.
[[nodiscard]] RunReport run_seed(uint64_t seed, const RunOptions& options = {});

}  // namespace pset::sim
