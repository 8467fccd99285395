// Simulated time: what happens next, and the trace of what has happened.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <ostream>
#include <queue>
#include <vector>

#include "base/ids.hpp"

namespace pset::sim {

using namespace std::chrono_literals;

inline double seconds(Duration span) { return std::chrono::duration<double>(span).count(); }

class Timeline {
 public:
  using Action = std::function<void()>;

  // `trace` may be null.
  explicit Timeline(std::ostream* trace) : trace_(trace) {}

  // True time, from zero. No daemon or process sees it: each has its own Clock.
  [[nodiscard]] Time now() const { return now_; }
  // Actions at one time run in the order in which they were added.
  void at(Time time, Action action);
  void after(Duration delay, Action action) { at(now_ + delay, std::move(action)); }

  void run_for(Duration span);
  // Looks at `done` after each `stride`. False if it has not held within `limit`.
  [[nodiscard]] bool run_until(const std::function<bool()>& done, Duration limit,
                               Duration stride = 5ms);

  [[nodiscard]] bool tracing() const { return trace_ != nullptr; }
  template <class... Arguments>
  void trace(std::string_view who, fmt::format_string<Arguments...> text,
             Arguments&&... arguments) const {
    if (tracing()) print(who, fmt::format(text, std::forward<Arguments>(arguments)...));
  }

 private:
  struct Event {
    Time time;
    uint64_t order = 0;
    uint32_t slot = 0;  // in actions_, so that the heap moves only small things
    auto operator<=>(const Event&) const = default;
  };

  void print(std::string_view who, std::string_view text) const;

  std::ostream* trace_;
  Time now_{};
  uint64_t added_ = 0;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::vector<Action> actions_;
  std::vector<uint32_t> free_slots_;
};

// Runs one action at the earliest of the times asked for, as an event loop's timer does.
class Alarm {
 public:
  Alarm(Timeline& timeline, Timeline::Action action)
      : timeline_(timeline), action_(std::move(action)) {}
  Alarm(const Alarm&) = delete;

  void ring_by(Time time);

 private:
  void queue();

  Timeline& timeline_;
  Timeline::Action action_;
  Time due_ = kNever;
  std::vector<Time> queued_;  // its events in the timeline, the latest first
};

}  // namespace pset::sim
