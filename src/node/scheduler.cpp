#include "node/scheduler.hpp"

#include <algorithm>
#include <utility>

#include "agreement/patience.hpp"

namespace pset {
namespace {

// The job rests for so many times what it was kept busy, so bulk has a third of the time.
constexpr int kRests = 2;
// Whatever else keeps the job busy, bulk goes on.
constexpr Duration kLongestRest = std::chrono::seconds(1);
constexpr uint32_t kFewestEpochs = 8;
// In about so many beats, a delay that never goes away comes to count as usual.
constexpr int kBeatsToAccustom = 32;

}  // namespace

// One who asks only after being answered is no crowd, and never waits.
Time Scheduler::turn() const {
  if (!crowded_) return {};
  return std::min(unanswered_since_ == kNever ? rested_at_ : kNever, ended_ + kLongestRest);
}

// Urgent work has its round to itself. But meetings can follow each other without a gap, so bulk
// that has been passed over once shares the next round.
bool Scheduler::take_turn(Time now, bool contested) {
  if (now < turn()) return false;
  passed_over_ = contested && !passed_over_;
  return !passed_over_;
}

Duration Scheduler::backlog(Time now, size_t changes) const {
  if (capacity_ == 0 || now >= full_at_ + Delay::kRemembered) return {};
  return cycle_ * static_cast<int64_t>(changes / capacity_);
}

void Scheduler::begin_round(Time now, size_t served, size_t left) {
  began_ = now;
  const Time last = std::exchange(last_began_, now);
  if (crowded_) cycle_ = std::min(now - last, 2 * kLongestRest);
  if (served == 0 || left == 0) return;
  capacity_ = served;
  full_at_ = now;
}

void Scheduler::end_round(Time now, bool crowded) {
  const Time began = std::exchange(began_, kNever);
  if (began == kNever) return;
  crowded_ = crowded;
  ended_ = now;
  rested_at_ = std::max(rested_at_, now + std::min(kRests * (now - began), kLongestRest / 2));
}

void Scheduler::make_way(Time now) {
  rested_at_ = std::max(rested_at_, now + settings_.beat_interval());
}

// The last eighth is left out, or else one lossy link would set the whole job's pace.
void Scheduler::count(Time now, Time started, uint32_t answering, uint32_t expected) {
  if (started <= answered_ || answering < expected * 7 / 8) return;
  answered_ = started;
  unanswered_since_ = kNever;
  const Duration time = now - started;
  usual_ = time < usual_ ? time : usual_ + (time - usual_) / kBeatsToAccustom;
  const Duration lag = time - usual_;
  rested_at_ = std::max(rested_at_, now + std::min(kRests * lag, kLongestRest));
  // A repair may have to wait until the job has taken in one round, so that must not take long.
  const bool behind = lag > settings_.beat_interval() / 2;
  epochs_ = std::clamp(behind ? epochs_ / 2 : epochs_ + 1, kFewestEpochs, kMaxEpochsPerBatch);
}

}  // namespace pset
