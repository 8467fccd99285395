#include "wire/prober.hpp"

namespace pset {

class Prober::Probe final : private Stream {
 public:
  Probe(const Prober& prober, Address target, Time now)
      : prober_(prober), target_(target), asked_(now) {
    if (const int error = connect(prober.loop_, prober.self_, target); error != 0) {
      sent_ = error != UV_EMFILE && error != UV_ENFILE && error != UV_ENOBUFS &&
              error != UV_ENOMEM && error != UV_EADDRNOTAVAIL;
      close();
      return;
    }
    reset_on_close();
  }

  Probe(const Prober& prober, Address target, Time now, const sockaddr_in6& at)
      : prober_(prober), target_(target), asked_(now), sent_(connect(prober.loop_, at) == 0) {
    sent_ ? reset_on_close() : close();
  }

  [[nodiscard]] bool sent() const { return sent_; }
  [[nodiscard]] Time deadline() const { return asked_ + prober_.limits_.patience; }
  [[nodiscard]] bool over(Time now) const { return closed() || now >= deadline(); }

 private:
  void on_connected() override { answer(true); }
  void on_bytes(std::string_view /*bytes*/) override {}
  void on_error(int error) override {
    error == UV_ECONNREFUSED || error == UV_ECONNRESET ? answer(false) : close();
  }

  void answer(bool listening) {
    close();
    prober_.on_answer_({target_, listening, asked_});
  }

  const Prober& prober_;
  Address target_;
  Time asked_;
  bool sent_ = true;
};

Prober::Prober(uv_loop_t* loop, Address self, OnAnswer on_answer, const ProberLimits& limits)
    : loop_(loop), self_(self), on_answer_(std::move(on_answer)), limits_(limits) {}

Prober::~Prober() = default;

void Prober::make_room(Time now) {
  if (probes_.size() >= limits_.probes) tick(now);
  if (probes_.size() >= limits_.probes) probes_.pop_front();
}

bool Prober::probe(Time now, Address target) {
  make_room(now);
  return probes_.emplace_back(*this, target, now).sent();
}

bool Prober::probe(Time now, Address target, const sockaddr_in6& at) {
  make_room(now);
  return probes_.emplace_back(*this, target, now, at).sent();
}

void Prober::tick(Time now) {
  probes_.remove_if([&](const Probe& probe) { return probe.over(now); });
}

Time Prober::deadline() const { return probes_.empty() ? kNever : probes_.front().deadline(); }

}  // namespace pset
