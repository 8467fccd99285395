// A host's share of the background load, and the changes that `publish` events ask of it.
#pragma once

#include <deque>

#include "host/errands.hpp"
#include "plan/random.hpp"

namespace pset::drill {

class Traffic {
 public:
  Traffic(const Stage& stage, std::deque<Actor>& actors, Errands& errands, Random random);

  // `start` is the run's; call this once.
  void begin_load(Nanos start);
  // Swaps `order.count` members of `order.set` for spares. A conflict is tried again for a while.
  void publish(Actor& actor, const Order& order, uint32_t tries = 0);

 private:
  void schedule(const ScriptedLoad& load, Nanos after, Nanos until);
  void issue(const ScriptedLoad& load, Actor& actor);
  void look_up(Actor& actor, uint32_t set, double skew);
  void swap_one(Actor& actor, uint32_t set);
  void create_or_delete(Actor& actor, uint32_t set);
  // A member of a random share or sample set; PSET_VACANT if the draw missed.
  uint32_t someone(const pset_view* view);
  // In order, the processes whose slots have that value of `protect`.
  [[nodiscard]] std::vector<uint32_t> ids_of(bool protect) const;
  // A set that events draw from keeps the members that can be hit alone, if it has others.
  uint32_t rank_to_swap(uint32_t set, const pset_set* held);
  std::vector<ProposedEdit> swaps_for_spares(const pset_view* view, const Order& order);

  const Stage& stage_;
  std::deque<Actor>& actors_;
  Errands& errands_;
  Random random_;
  std::vector<uint32_t> layout_sets_;
  std::vector<uint32_t> leaf_sets_;
  std::vector<uint32_t> sample_sets_;
  std::vector<uint32_t> scratch_sets_;
};

}  // namespace pset::drill
