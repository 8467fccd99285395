#include "launch/speed/speed_sampler.hpp"

#include <pthread.h>

#include <condition_variable>
#include <ctime>
#include <fstream>
#include <mutex>

#include "base/hash.hpp"
#include "os/background_call.hpp"
#include "os/cpu_mask.hpp"
#include "wire/stream.hpp"

namespace pset::launch {
namespace {

int64_t thread_time_ns() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

// A chain of dependent multiplications follows the core's clock, and hardly feels a busy sibling
// thread. It takes about 90 microseconds.
uint32_t time_probe() {
  constexpr int kSteps = 70'000;
  const int64_t begun = thread_time_ns();
  uint64_t value = 3;
  for (int step = 0; step < kSteps; ++step) {
    value = value * value + 1;
    asm volatile("" : "+r"(value));
  }
  return static_cast<uint32_t>(thread_time_ns() - begun);
}

// Only the first CPU's lines are read, since the kernel asks each CPU for its clock rate.
std::string cpu_model() {
  std::ifstream file("/proc/cpuinfo");
  for (std::string line; std::getline(file, line) && !line.empty();) {
    for (const char* key : {"model name", "CPU part", "cpu\t"}) {  // x86, Arm and POWER
      if (line.starts_with(key)) return line;
    }
  }
  return "";
}

}  // namespace

class SpeedSampler::Shared {
 public:
  Shared(Duration tick, Subjects subjects) : tick_(tick), subjects_(std::move(subjects)) {}

  void probe(uint32_t cpu) {
    pthread_setname_np(pthread_self(), "pset-probe");
    CpuMask({cpu}).bind_this_thread();
    while (await_tick()) {
      const uint32_t time = time_probe();
      const std::scoped_lock lock(mutex_);
      probes_[cpu] = time;
    }
  }

  void measure(const std::vector<Cpus>& cpus, uint64_t role) {
    pthread_setname_np(pthread_self(), "pset-measure");
    const auto kind = static_cast<uint32_t>(hash_bytes(cpu_model(), role));
    LostTime lost(cpus);
    for (bool is_first = true; const std::optional<Subjects> subjects = await_tick();) {
      SpeedSample sample = lost.measure(current_time(), subjects->programs, subjects->daemon);
      sample.kind = kind;
      const std::scoped_lock lock(mutex_);
      for (const auto& [cpu, time] : probes_) {
        if (lost.was_busy(cpu)) sample.probe_ns = std::max(sample.probe_ns, time);
      }
      if (!std::exchange(is_first, false)) sample_ = sample;
    }
  }

  void follow(Subjects subjects) {
    const std::scoped_lock lock(mutex_);
    subjects_ = std::move(subjects);
  }

  std::optional<SpeedSample> take() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(sample_, std::nullopt);
  }

  void end() {
    const std::scoped_lock lock(mutex_);
    has_ended_ = true;
    ended_.notify_all();
  }

 private:
  // Nothing after the end. The offset wavers, so the next tick is at least half a tick away.
  std::optional<Subjects> await_tick() {
    std::unique_lock lock(mutex_);
    const Time earliest = current_time() + tick_ / 2;
    const Duration late = (earliest.time_since_epoch() + subjects_.clock_offset) % tick_;
    if (ended_.wait_until(lock, earliest + tick_ - late, [this] { return has_ended_; }))
      return std::nullopt;
    return subjects_;
  }

  const Duration tick_;
  std::mutex mutex_;
  std::condition_variable ended_;
  bool has_ended_ = false;
  Subjects subjects_;
  std::map<uint32_t, uint32_t> probes_;  // by CPU, the last
  std::optional<SpeedSample> sample_;
};

// Clocks are lowered for a whole socket, and the first and last ranks are on different ones.
SpeedSampler::SpeedSampler(Duration tick, std::vector<Cpus> cpus, uint64_t role, Subjects subjects)
    : shared_(std::make_shared<Shared>(tick, std::move(subjects))) {
  const bool is_bound = !cpus.back().empty();
  if (!is_bound) std::ranges::fill(cpus, CpuMask::allowed());
  if (cpus.front().empty()) return;
  Cpus probed{cpus.front().front(), is_bound ? cpus.back().front() : cpus.back().back()};
  if (probed.front() == probed.back()) probed.pop_back();
  Errand<void> errand;
  for (const uint32_t cpu : probed) errand.try_start([own = shared_, cpu] { own->probe(cpu); });
  errand.try_start([own = shared_, cpus, role] { own->measure(cpus, role); });
}

SpeedSampler::~SpeedSampler() { shared_->end(); }

void SpeedSampler::follow(Subjects subjects) { shared_->follow(std::move(subjects)); }

std::optional<SpeedSample> SpeedSampler::take() { return shared_->take(); }

}  // namespace pset::launch
