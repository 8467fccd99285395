#include "sim/timeline.hpp"

#include "sim/violation.hpp"

namespace pset::sim {
namespace {

constexpr size_t kMostWaiting = 1 << 20;

}  // namespace

void Timeline::at(Time time, Action action) {
  if (free_slots_.empty()) {
    require(actions_.size() < kMostWaiting, "runaway: events multiply");
    free_slots_.push_back(actions_.size());
    actions_.emplace_back();
  }
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  actions_[slot] = std::move(action);
  events_.push({std::max(time, now_), ++added_, slot});
}

void Timeline::run_for(Duration span) {
  const Time end = now_ + span;
  while (!events_.empty() && events_.top().time <= end) {
    const Event event = events_.top();
    events_.pop();
    now_ = event.time;
    const Action action = std::move(actions_[event.slot]);
    free_slots_.push_back(event.slot);
    action();
  }
  now_ = end;
}

bool Timeline::run_until(const std::function<bool()>& done, Duration limit, Duration stride) {
  const Time end = now_ + limit;
  while (!done()) {
    if (now_ >= end) return false;
    run_for(std::min(stride, end - now_));
  }
  return true;
}

void Timeline::print(std::string_view who, std::string_view text) const {
  *trace_ << fmt::format("{:10.6f} {:<7} {}\n", seconds(now_.time_since_epoch()), who, text);
}

void Alarm::ring_by(Time time) {
  time = std::max(time, timeline_.now());
  if (time >= due_) return;
  due_ = time;
  queue();
}

// An event that an earlier ring has overtaken stays in the timeline, and serves a later one.
void Alarm::queue() {
  if (due_ == kNever || (!queued_.empty() && queued_.back() <= due_)) return;
  queued_.push_back(due_);
  timeline_.at(due_, [this] {
    queued_.pop_back();
    if (timeline_.now() != due_) return queue();
    due_ = kNever;
    action_();
  });
}

}  // namespace pset::sim
