// Checks in true time that the lease of an ousted process's node is over before any daemon takes it
// to be. Every process counts as a launcher's slot.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/lease.hpp"
#include "sim/clock.hpp"
#include "sim/ledger.hpp"
#include "sim/set_model.hpp"

namespace pset::sim {

class LeaseCheck {
 public:
  // As promised, between the last old rank and the first new one.
  static constexpr Duration kGap = 200ms;

  // For each entry in turn, when `ledger` and `sets` have just taken it.
  void committed(const Applied& applied, const Ledger& ledger, const SetModel& sets);
  // What a daemon tells its launcher at the true time `now`.
  void shown(Time now, Machine machine, const Clock& clock, const Lease& lease);
  // The promise assumes that clocks keep time. So an ousting is not judged if a skew overlaps it,
  // or has ended less than the longest lease before it.
  void begin_skew(Machine machine);
  void end_skew(Machine machine, Time forgotten_at);
  // The oustings of nodes with leases whose wait has been checked.
  [[nodiscard]] uint32_t judged() const { return judged_; }

 private:
  struct Ousting {
    std::map<Machine, Time> held_until;  // by leases from before the entry
    Time latest{};                       // of those
    Time clear_at = kNever;              // the earliest end of any daemon's wait
    bool judged = false;
  };

  uint32_t judged_ = 0;
  std::set<Machine> skewed_;
  Time excused_until_{};
  std::map<std::string, std::map<uint32_t, Machine>> members_;  // by set
  std::set<std::string> met_;
  std::map<Machine, Time> held_until_;  // under any of its daemons
  std::map<Machine, Lease> last_shown_;
  std::map<Index, Ousting> oustings_;
};

}  // namespace pset::sim
