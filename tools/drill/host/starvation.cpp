#include "host/starvation.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <utility>

namespace pset::drill {
namespace {

using namespace std::chrono_literals;

// A reading costs a system call, and a host may wake thousands of times a second.
constexpr Nanos kReadEvery = 100ms;
constexpr Nanos kNegligible = 10ms;
constexpr Nanos kRemembered = 10s;

}  // namespace

Nanos main_thread_run_delay() {
  static const int kFile = open("/proc/self/schedstat", O_RDONLY | O_CLOEXEC);
  std::array<char, 64> text{};
  const char* begin = text.data();
  const char* end = begin + std::max<ssize_t>(pread(kFile, text.data(), text.size(), 0), 0);
  int64_t delay = 0;  // the file's second number
  if (const char* gap = std::find(begin, end, ' '); gap != end)
    std::from_chars(gap + 1, end, delay);
  return Nanos(delay);
}

Starvation::Starvation(Nanos time, std::function<Nanos()> run_delay)
    : run_delay_(std::move(run_delay)), last_run_delay_(run_delay_()), readings_{Reading{time}} {}

void Starvation::note_wake(Nanos time, Nanos overslept) {
  if (overslept > kNegligible || time >= readings_.back().time + kReadEvery)
    take_reading(time, overslept);
}

// A late wake on busy cores shows in both figures, and must count once.
void Starvation::take_reading(Nanos time, Nanos overslept) {
  const Nanos before = std::exchange(last_run_delay_, run_delay_());
  readings_.push_back({time, std::max(last_run_delay_ - before, overslept)});
  while (readings_.front().time < time - kRemembered) readings_.pop_front();
}

Nanos Starvation::since(Nanos from, Nanos time) {
  take_reading(time, {});
  Nanos starved{};
  for (const Reading& reading : readings_) {
    if (reading.time > from) starved = std::min(starved + reading.starved, reading.time - from);
  }
  return starved;
}

}  // namespace pset::drill
