// A set of CPUs, as the kernel takes it. One cpu_set_t holds only 1,024.
#pragma once

#include <sched.h>

#include <array>
#include <cstdint>
#include <vector>

namespace pset::launch {

class CpuMask {
 public:
  static constexpr uint32_t kMaxCpus = 8192;  // Linux's own limit

  explicit CpuMask(const std::vector<uint32_t>& cpus) {
    for (const uint32_t cpu : cpus) CPU_SET_S(cpu, sizeof sets_, sets_.data());
  }

  // Those on which that thread may run, in rising order. The default is the caller.
  [[nodiscard]] static std::vector<uint32_t> allowed(pid_t thread = 0) {
    CpuMask mask({});
    sched_getaffinity(thread, sizeof mask.sets_, mask.sets_.data());
    std::vector<uint32_t> cpus;
    for (uint32_t cpu = 0; cpu < kMaxCpus; ++cpu) {
      if (CPU_ISSET_S(cpu, sizeof mask.sets_, mask.sets_.data())) cpus.push_back(cpu);
    }
    return cpus;
  }

  // If a scheduler has taken all of them away, the thread keeps those that it has.
  void bind_this_thread() const { sched_setaffinity(0, sizeof sets_, sets_.data()); }

 private:
  std::array<cpu_set_t, kMaxCpus / CPU_SETSIZE> sets_{};
};

}  // namespace pset::launch
