#include "sim/batch.hpp"

#include <mutex>
#include <thread>
#include <vector>

namespace pset::sim {

Totals run_batch(const BatchOptions& options, const SeedObserver& observe) {
  std::mutex mutex;
  uint64_t started = 0;
  Totals totals;
  const auto work = [&] {
    std::unique_lock lock(mutex);
    while (started <= options.last - options.first && totals.failed < options.failure_limit) {
      const uint64_t seed = options.first + started++;
      lock.unlock();
      const RunReport report = run_seed(seed, options.run);
      lock.lock();
      ++totals.seeds;
      totals.failed += report.failure.has_value();
      totals.faults += report.faults;
      totals.commits += report.commits;
      totals.oustings += report.oustings;
      totals.cut_short += report.cut_short;
      totals.large += report.nodes > 100;
      observe(seed, report, totals);
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() < options.jobs) threads.emplace_back(work);
  threads.clear();
  return totals;
}

}  // namespace pset::sim
