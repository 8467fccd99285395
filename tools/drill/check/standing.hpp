// The quorum rule's memory: which daemons have a seat, and which of them count.
#pragma once

#include <map>

#include "check/absences.hpp"

namespace pset::drill {

// It holds only what is sure, so a job may have a quorum that does not follow from it.
class Standing {
 public:
  // `silences` are as for Absences.
  Standing(const History& history, std::vector<Periods> silences);

  // Lets a period go by, and says for each node whether it is owed a quorum then. Periods must come
  // in order, with no gaps. If the job was `served`, the record overrules this memory, and a
  // majority within reach is enough.
  [[nodiscard]] std::vector<bool> pass(const Situation& situation, Period period, bool served);
  [[nodiscard]] uint32_t roster() const { return std::ranges::count(seats_, true, &Seat::taken); }

 private:
  struct Seat {
    bool taken = false;
    bool good = false;
    bool readable = false;
    Nanos connected_since = kForever;
  };

  void advance_to(Nanos time);
  // For each node, whether its neighbours meet the first case of the rule, and the second.
  [[nodiscard]] std::vector<bool> has_standing_majority(const Situation& situation) const;
  [[nodiscard]] std::vector<bool> can_restart(const Situation& situation) const;
  [[nodiscard]] std::vector<bool> has_majority_in_reach(const Situation& situation) const;

  std::vector<Seat> seats_;               // by node
  std::multimap<Nanos, uint32_t> wipes_;  // of nodes' disks, still to come
  Absences absences_;
};

}  // namespace pset::drill
