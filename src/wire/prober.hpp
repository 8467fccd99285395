// Asks other nodes' kernels whether anything listens on their daemons' ports. A probe is a TCP
// connection that is reset as soon as it is made, so the daemon there never sees it.
#pragma once

#include <functional>
#include <list>

#include "wire/stream.hpp"

namespace pset {

struct ProberLimits {
  // Shorter than TCP's first retry of a SYN: the caller sends a new probe instead.
  Duration patience = std::chrono::milliseconds(300);
  size_t probes = 512;  // under way; beyond that, the oldest is given up
};

class Prober {
 public:
  struct Answer {
    Address from;
    bool listening = false;  // if not, the probe was refused
    Time asked;
  };
  // Called from the loop. Silence and "unreachable" are no answers.
  using OnAnswer = std::function<void(const Answer&)>;

  Prober(uv_loop_t* loop, Address self, OnAnswer on_answer, const ProberLimits& limits = {});
  ~Prober();

  // False if this process has no descriptor, port or memory for it.
  bool probe(Time now, Address target);
  // The same, at another address of the target's. False if the probe did not leave, for any reason.
  bool probe(Time now, Address target, const sockaddr_in6& at);
  // Gives up old probes. Call it no later than deadline().
  void tick(Time now);
  [[nodiscard]] Time deadline() const;

 private:
  class Probe;

  void make_room(Time now);

  uv_loop_t* loop_;
  Address self_;
  OnAnswer on_answer_;
  ProberLimits limits_;
  std::list<Probe> probes_;  // oldest first
};

}  // namespace pset
