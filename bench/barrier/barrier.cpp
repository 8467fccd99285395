// Spins one thread on each core that it may use through a barrier, and prints the nanoseconds that
// a round took. See run.
#include <sched.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;

// Work is a fixed time, so that the figure shows interruptions and not the cores' changing speed.
constexpr std::chrono::microseconds kWork(20);
constexpr uint64_t kWarmUpRounds = 1'000;
constexpr uint64_t kTimedRounds = 25'000;

std::vector<int> usable_cores() {
  cpu_set_t usable;
  sched_getaffinity(0, sizeof usable, &usable);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &usable)) cores.push_back(core);
  }
  return cores;
}

void pin_to(int core) {
  cpu_set_t only;
  CPU_ZERO(&only);
  CPU_SET(core, &only);
  sched_setaffinity(0, sizeof only, &only);
}

Clock::duration spin(std::atomic<uint64_t>& arrivals, size_t threads) {
  Clock::time_point start;
  for (uint64_t round = 0; round < kWarmUpRounds + kTimedRounds; ++round) {
    const Clock::time_point began = Clock::now();
    if (round == kWarmUpRounds) start = began;
    while (Clock::now() < began + kWork) continue;
    ++arrivals;
    while (arrivals < (round + 1) * threads) continue;
  }
  return Clock::now() - start;
}

}  // namespace

int main() {
  const std::vector<int> cores = usable_cores();
  std::atomic<uint64_t> arrivals = 0;
  std::vector<std::jthread> threads;
  threads.reserve(cores.size());
  for (const int core : cores) {
    threads.emplace_back([&, core] {
      pin_to(core);
      const std::chrono::duration<double, std::nano> taken = spin(arrivals, cores.size());
      if (core == cores.front()) std::printf("%.1f\n", taken.count() / kTimedRounds);
    });
  }
}
