#include "wire/port_survey.hpp"

#include <algorithm>

namespace pset {
namespace {

constexpr size_t kAskedFirst = 16;
constexpr size_t kAskedForARefusal = 4;
constexpr size_t kAskedAtOnce = 256;
constexpr Duration kRoundInterval = std::chrono::milliseconds(100);

}  // namespace

PortSurvey::PortSurvey(Address self, std::vector<Address> voters, Proof proof)
    : voters_(std::move(voters)), proof_(proof) {
  PSET_ASSERT(uv_loop_init(&loop_) == 0);
  prober_.emplace(&loop_, self, [this, self](const Prober::Answer& answer) {
    if (!round_ || answer.asked < round_->began) return;
    ++round_->answered;
    if (!answer.listening) ++round_->refused;
    if (answer.listening && answer.from != self) round_->other_listens = true;
  });
}

PortSurvey::~PortSurvey() {
  prober_.reset();
  uv_run(&loop_, UV_RUN_DEFAULT);
  uv_loop_close(&loop_);
}

std::optional<Time> PortSurvey::look() {
  take_answers();
  const Time now = current_time();
  if (!round_ && now >= next_round_ && !voters_.empty()) {
    std::shuffle(voters_.begin(), voters_.end(), random_);
    round_ = Round{now};
    next_round_ = now + kRoundInterval;
  }
  if (!round_) return found_;
  for (size_t count = 0; count < kAskedAtOnce && round_->asked < wanted(); ++count) {
    prober_->probe(now, voters_[round_->asked++]);
    round_->last_asked = now;
  }
  take_answers();
  return found_;
}

void PortSurvey::take_answers() {
  uv_run(&loop_, UV_RUN_NOWAIT);
  const Time now = current_time();
  prober_->tick(now);
  if (!round_) return;
  const bool half = 2 * round_->refused >= voters_.size();
  const bool awaited =
      round_->answered < round_->asked && now < round_->last_asked + ProberLimits().patience;
  const bool decided = proof_ == Proof::kHalfRefuse ? half : round_->other_listens;
  if (!decided && (awaited || round_->asked < wanted())) return;
  const bool none = half && (proof_ == Proof::kHalfRefuse || !round_->other_listens);
  found_ = none ? std::optional(round_->began) : std::nullopt;
  round_.reset();
}

size_t PortSurvey::wanted() const {
  return std::min(voters_.size(), kAskedFirst + kAskedForARefusal * round_->refused);
}

}  // namespace pset
