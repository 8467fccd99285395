// Measures the time that is taken from a node's ranks, by what /proc tells any user.
//
// A look that fails counts as no loss, so it can only make a node seem sound.
#pragma once

#include <sys/types.h>

#include <map>
#include <vector>

#include "launch/speed/speed_judge.hpp"

namespace pset::launch {

using Cpus = std::vector<uint32_t>;

class LostTime {
 public:
  // For each rank, the CPUs on which it may run.
  explicit LostTime(const std::vector<Cpus>& cpus);

  // The shares since the last call. `programs` has each rank's process, or 0. The time of `daemon`
  // and of all our descendants is the job's own.
  [[nodiscard]] SpeedSample measure(Time now, const std::vector<pid_t>& programs, pid_t daemon);
  // For at least half of the time that measure() has last covered.
  [[nodiscard]] bool was_busy(uint32_t cpu) const;

 private:
  // All times are in seconds.
  struct CpuTimes {
    double idle = 0;
    double stolen = 0;
  };
  struct ThreadTimes {
    double ran = 0;
    double waited = 0;  // for a CPU
  };
  struct Rank {
    Cpus cpus;
    std::map<pid_t, ThreadTimes> threads;
    std::optional<double> used_by_job;  // of its CPUs; known only while it waits for them
    bool was_ever_stopped = false;
  };
  struct JobProcess {
    Cpus cpus;
    double used = 0;
  };

  void read_cpus();
  // Since the last call: the longest wait of any thread, and the rest of the longest runnable time.
  [[nodiscard]] static std::optional<ThreadTimes> read_threads(Rank& rank, pid_t program);
  // None if some of them can't be seen.
  [[nodiscard]] static std::vector<JobProcess> read_job(pid_t daemon);
  // The time since the last call that other processes than `job` have had of the rank's CPUs.
  [[nodiscard]] double used_by_others(Rank& rank, const std::vector<JobProcess>& job) const;
  [[nodiscard]] std::optional<CpuTimes> lately_on(const Cpus& cpus) const;

  std::vector<Rank> ranks_;
  Time measured_;
  double elapsed_ = 0;
  std::map<uint32_t, CpuTimes> totals_;
  std::map<uint32_t, CpuTimes> lately_;
};

}  // namespace pset::launch
