#include "wire/port_survey.hpp"

#include <algorithm>

namespace pset {
namespace {

constexpr size_t kAskedFirst = 16;
constexpr size_t kAskedForARefusal = 4;
constexpr size_t kAskedAtOnce = 256;
constexpr Duration kRoundInterval = std::chrono::milliseconds(100);

}  // namespace

// The start of a handshake, which is never finished.
class PortSurvey::Greeting final : private Stream {
 public:
  Greeting(PortSurvey& survey, const Identity& self, Address peer)
      : survey_(survey), handshake_(Handshake::dial(self, peer, Nonce(), hello_)) {
    if (connect(&survey.loop_, self.address, peer) != 0) close();
  }

 private:
  void on_connected() override {
    reset_on_close();
    survey_.round_->last_asked = current_time();
    if (write(hello_) != 0) close();
  }
  void on_bytes(std::string_view bytes) override {
    std::string unsent;
    const bool refused = !handshake_.receive(bytes, unsent);
    close();
    survey_.count(refused, true);
  }
  void on_error(int /*error*/) override { close(); }

  PortSurvey& survey_;
  std::string hello_;
  Handshake handshake_;
};

PortSurvey::PortSurvey(Address self, std::vector<Address> voters, Proof proof)
    : voters_(std::move(voters)), proof_(proof) {
  PSET_ASSERT(uv_loop_init(&loop_) == 0);
  prober_.emplace(&loop_, self, [this, self](const Prober::Answer& answer) {
    if (!round_ || answer.asked < round_->began) return;
    if (!answer.listening || !identity_ || answer.from == self) {
      return count(!answer.listening, answer.from != self);
    }
    greetings_.emplace_back(*this, *identity_, answer.from);
    round_->last_asked = current_time();
  });
}

PortSurvey::~PortSurvey() {
  prober_.reset();
  greetings_.clear();
  uv_run(&loop_, UV_RUN_DEFAULT);
  uv_loop_close(&loop_);
}

void PortSurvey::count(bool refused, bool by_other) {
  ++round_->answered;
  if (refused) ++round_->refused;
  if (!refused && by_other) round_->other_listens = true;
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
  if (2 * (round_->answered - round_->refused) > round_->asked) majority_seen_ = now;
  round_.reset();
  greetings_.clear();
}

size_t PortSurvey::wanted() const {
  return std::min(voters_.size(), kAskedFirst + kAskedForARefusal * round_->refused);
}

}  // namespace pset
