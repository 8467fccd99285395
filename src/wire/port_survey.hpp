// Finds out whether so many daemons' ports refuse a call that no majority can be running, even
// beyond a cut. Silence shows nothing.
//
// It asks in rounds. A round begins with a few ports, and each refusal adds a few more, so it is
// cheap while the daemons are there, and quick once they have gone.
#pragma once

#include <list>
#include <optional>
#include <random>
#include <vector>

#include "wire/handshake.hpp"
#include "wire/prober.hpp"

namespace pset {

class PortSurvey {
 public:
  enum class Proof : uint8_t {
    kHalfRefuse,
    kAndNoOtherListens  // than `self`; this still holds if the roster has changed a little since
  };

  PortSurvey(Address self, std::vector<Address> voters, Proof proof = Proof::kHalfRefuse);
  PortSurvey(PortSurvey&&) = delete;
  ~PortSurvey();

  // From now on a port also refuses if what listens there turns down this daemon's Hello, as the
  // next job's daemon does.
  void greet_as(const Identity& daemon) { identity_ = daemon; }

  // Takes the answers so far, and asks some more; it does not wait. If the last whole round found
  // no majority, returns when that began.
  [[nodiscard]] std::optional<Time> look();
  [[nodiscard]] bool finds_no_majority() { return look().has_value(); }
  // When the last round ended in which most of the ports that were asked listened.
  [[nodiscard]] Time majority_seen() const { return majority_seen_; }
  // Readable when there are answers.
  [[nodiscard]] int descriptor() const { return uv_backend_fd(&loop_); }

 private:
  class Greeting;
  struct Round {
    Time began;
    Time last_asked;
    size_t asked = 0;  // the first of voters_
    size_t answered = 0;
    size_t refused = 0;
    bool other_listens = false;
  };

  void count(bool refused, bool by_other);
  void take_answers();
  [[nodiscard]] size_t wanted() const;

  uv_loop_t loop_{};
  std::optional<Prober> prober_;
  std::optional<Identity> identity_;
  std::list<Greeting> greetings_;  // of this round
  std::vector<Address> voters_;
  Proof proof_;
  std::minstd_rand random_{std::random_device()()};
  std::optional<Round> round_;
  Time next_round_;
  std::optional<Time> found_;
  Time majority_seen_;
};

}  // namespace pset
