// A node's CPUs and GPUs, as hwloc describes them.
#pragma once

#include <cstdint>
#include <vector>

#include "base/result.hpp"

namespace pset::launch {

// A hardware thread.
struct Cpu {
  uint32_t number = 0;  // the kernel's
  uint32_t core = 0;    // equal for those of one core, like the next
  uint32_t numa_node = 0;
};

struct Gpu {
  uint16_t vendor = 0;  // its PCI id
  uint32_t index = 0;   // among the vendor's, in the order of their PCI addresses
};

// In both lists, what is close in the machine is close in the list.
struct Hardware {
  std::vector<Cpu> cpus;
  std::vector<Gpu> gpus;
};

// Only the `allowed` CPUs, whose numbers must rise. It reads many files, and more `with_gpus`.
[[nodiscard]] Result<Hardware> read_hardware(const std::vector<uint32_t>& allowed, bool with_gpus);

}  // namespace pset::launch
