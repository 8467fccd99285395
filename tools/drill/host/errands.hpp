// Calls that actors make once, beside their standing ones, and things to do later.
#pragma once

#include <functional>
#include <map>

#include "host/actor.hpp"
#include "host/starvation.hpp"

namespace pset::drill {

class Errands {
 public:
  // Given the finished call, after it is recorded and the actor has taken its view.
  using Then = std::function<void(const Call&)>;

  Errands(const Stage& stage, Starvation& starvation) : stage_(stage), starvation_(starvation) {}

  // The record notes which version of `set` the view has.
  void latest(Actor& actor, uint32_t set, uint64_t tag = 0, Then then = {});
  // `op` is kLookup, kHistory or kAudit.
  void fetch(Actor& actor, Op op, uint32_t set, uint64_t version, Then then = {});
  // Publishes it again and again until its fate is known, or its author is out.
  void publish(Actor& actor, Proposal proposal, Then then = {});
  void at(Nanos time, std::function<void()> work);

  // Whether any call finished.
  bool collect();
  void run_due(Nanos time);
  [[nodiscard]] Nanos deadline() const;
  // When the refusal of an open call should next be ready, after `time`.
  [[nodiscard]] Nanos next_refusal(Nanos time) const;

 private:
  struct Errand {
    Actor* actor;
    uint32_t id;  // that the actor had when it began
    Pending pending;
    Then then;
  };
  struct Attempt {
    Actor* actor;
    uint32_t author;
    uint64_t proposal;
    std::shared_ptr<pset_change> change;
    Then then;
  };

  template <class Start>
  void begin(Actor& actor, Call call, Start start, Then then);
  void attempt(Op op, const Attempt& attempt);
  void finish(Errand& errand, Outcome& outcome);

  const Stage& stage_;
  Starvation& starvation_;
  std::vector<Errand> errands_;  // in the order in which they began
  std::multimap<Nanos, std::function<void()>> timers_;
  uint64_t storm_answers_ = 0;
};

}  // namespace pset::drill
