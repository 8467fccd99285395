#include "wire/port_survey.hpp"

#include <algorithm>
#include <random>

namespace pset {
namespace {

constexpr size_t kAskedFirst = 16;
constexpr size_t kAskedForARefusal = 4;
constexpr size_t kLargestSample = 256;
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
    survey_.count(refused);
  }
  void on_error(int /*error*/) override { close(); }

  PortSurvey& survey_;
  std::string hello_;
  Handshake handshake_;
};

PortSurvey::PortSurvey(Address self, std::vector<Address> voters) : voters_(std::move(voters)) {
  std::ranges::shuffle(voters_, std::minstd_rand(std::random_device()()));
  voters_.resize(std::min(voters_.size(), kLargestSample));
  if (uv_loop_init(&loop_) != 0) return;  // without descriptors it finds nothing
  prober_.emplace(&loop_, self, [this, self](const Prober::Answer& answer) {
    if (!round_ || answer.asked < round_->began) return;
    if (!answer.listening || !identity_ || answer.from == self) return count(!answer.listening);
    greetings_.emplace_back(*this, *identity_, answer.from);
    round_->last_asked = current_time();
  });
}

PortSurvey::~PortSurvey() {
  if (!prober_) return;
  prober_.reset();
  greetings_.clear();
  uv_run(&loop_, UV_RUN_DEFAULT);
  uv_loop_close(&loop_);
}

void PortSurvey::count(bool refused) {
  ++round_->answered;
  if (refused) ++round_->refused;
}

bool PortSurvey::finds_no_majority() {
  if (!prober_) return false;
  take_answers();
  const Time now = current_time();
  if (!round_ && now >= next_round_ && !voters_.empty()) {
    round_ = Round{now};
    next_round_ = now + kRoundInterval;
  }
  if (!round_) return half_refused_;
  while (round_->asked < wanted()) {
    prober_->probe(now, voters_[round_->asked++]);
    round_->last_asked = now;
  }
  take_answers();
  return half_refused_;
}

void PortSurvey::take_answers() {
  uv_run(&loop_, UV_RUN_NOWAIT);
  const Time now = current_time();
  prober_->tick(now);
  if (!round_) return;
  const bool half = 2 * round_->refused >= voters_.size();
  const bool awaited =
      round_->answered < round_->asked && now < round_->last_asked + ProberLimits().patience;
  if (!half && (awaited || round_->asked < wanted())) return;
  half_refused_ = half;
  round_.reset();
  greetings_.clear();
}

size_t PortSurvey::wanted() const {
  return std::min(voters_.size(), kAskedFirst + kAskedForARefusal * round_->refused);
}

}  // namespace pset
