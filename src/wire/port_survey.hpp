// Finds out whether the ports of half of a job's daemons refuse calls, as after an end that this
// node has missed. Silence shows nothing. In a large job it goes by a fixed sample, which fits the
// kernel's table of neighbours.
//
// It asks in rounds. Each begins with the same few ports, since a new host costs an ARP broadcast,
// and every launcher of a job may be asking. Each refusal adds a few more, so it is cheap while the
// daemons are there, and quick once they have gone.
#pragma once

#include <list>
#include <optional>
#include <vector>

#include "wire/handshake.hpp"
#include "wire/prober.hpp"

namespace pset {

class PortSurvey {
 public:
  PortSurvey(Address self, std::vector<Address> voters);
  PortSurvey(PortSurvey&&) = delete;
  ~PortSurvey();

  // From now on a port also refuses if what listens there turns down this daemon's Hello, as the
  // next job's daemon does.
  void greet_as(const Identity& daemon) { identity_ = daemon; }

  // Takes the answers so far, and asks some more; it does not wait. True if half refused in the
  // last whole round.
  [[nodiscard]] bool finds_no_majority();

 private:
  class Greeting;
  struct Round {
    Time began;
    Time last_asked;
    size_t asked = 0;  // the first of voters_
    size_t answered = 0;
    size_t refused = 0;
  };

  void count(bool refused);
  void take_answers();
  [[nodiscard]] size_t wanted() const;

  uv_loop_t loop_{};
  std::optional<Prober> prober_;
  std::optional<Identity> identity_;
  std::list<Greeting> greetings_;  // of this round
  std::vector<Address> voters_;
  std::optional<Round> round_;
  Time next_round_;
  bool half_refused_ = false;
};

}  // namespace pset
