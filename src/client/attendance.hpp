// The meetings at which one attachment has arrived, until it has collected their outcomes.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "client/replica.hpp"

namespace pset {

// What a meeting's outcome says of its set's name, across all versions.
struct Past {
  uint64_t meetings = 0;
  int64_t committed = PSET_NO_VALUE;
  uint32_t root_port = 0;  // as in the Met
  PSET_FIELDS(meetings, committed, root_port)
};

struct Visit {
  SetName set;
  uint64_t meeting = 0;
  int64_t value = PSET_NO_VALUE;  // its own, and the meeting's once that has held
  ViewPointer view;               // null until the meeting has held
  Past past;                      // once it has held
  Index foretold;                 // as in an Arrival, until that entry has come
  bool informed = false;          // as in an Arrival
  bool former = false;            // it was made under an id that the attachment has given up
  bool in_doubt = false;          // it may have held in entries that will never come
  bool doubt_told = false;        // a call has said so
  int64_t order = 0;              // as in an Arrival

  [[nodiscard]] Arrival arrival() const {
    return {set, meeting, {}, value, foretold, informed, order};
  }
};

// At most one visit, and one waiting call, for each name.
class Attendance {
 public:
  // False if a call already waits on the name.
  [[nodiscard]] bool begin_call(const std::string& name);
  void end_call(const std::string& name);
  [[nodiscard]] bool is_called(const std::string& name) const;

  void arrive(Visit visit) { visits_.push_back(std::move(visit)); }
  // Records the meetings that the change completes, and drops the visits that it supersedes.
  void absorb(const Change& change, const Replica& replica);
  // The entry of an alarm has come. Keeps the visits that it foretold only if it was not void.
  void settle_alarm(const Replica& replica);
  void drop(const std::string& name);
  // Undoes a collection. If the attachment has been given a later epoch since, it can't be given
  // that view again, and so has missed the meeting.
  void take_back(Visit met, Epoch given);
  // Then it is out of step with the other members, until there is a new version.
  [[nodiscard]] bool has_missed(const SetName& set) const { return missed_.contains(set); }
  // Drops the outcomes whose views are older than `epoch`.
  void drop_before(Epoch epoch);
  // The attachment has a new id. An outcome stays only for a call that is open now, since the next
  // call is a spare's.
  void rejoin();
  // Whether a meeting on this version held, and a rejoin has dropped its outcome.
  [[nodiscard]] bool has_forfeited(const SetName& set) const { return forfeited_.contains(set); }
  // The log goes on where the client can't follow.
  void lose_sight();
  void tell_doubt(const std::string& name);

  // The name of the set for which it has a standing offer; empty if it has none.
  [[nodiscard]] const std::string& offered() const { return offered_; }
  void offer(std::string name) { offered_ = std::move(name); }
  // Makes the visit that its offer stands for, if the current version has it and has yet to meet.
  // That takes the place of an older version's outcome.
  void redeem_offer(ProcessId self, const Replica& replica);

  // The program has been told that it is out of touch, having been given nothing after `epoch`.
  void lose_touch(Epoch epoch) { lost_at_ = epoch; }
  // The version on which the other members may be at work while the program has stopped; 0 if there
  // is none. No meeting on it shows otherwise, since they may take that for a checkpoint's.
  [[nodiscard]] Version left_alone(const std::string& name, ProcessId self, const View& view) const;
  // Whether it has collected the meeting that its offer stood for. Offers are for first ones only.
  [[nodiscard]] bool has_spent_offer(const std::string& name) const {
    return name == offered_ && !find(name);
  }

  // Whether it has come to a meeting that is still open, and waits at none.
  [[nodiscard]] bool has_unattended_arrival() const;

  [[nodiscard]] const Visit* find(const std::string& name) const;
  // An uncollected outcome whose view is older than `epoch`; by preference one that a call awaits.
  [[nodiscard]] const Visit* met_before(Epoch epoch) const;
  [[nodiscard]] const std::vector<Visit>& visits() const { return visits_; }

 private:
  void forfeit();

  std::vector<Visit> visits_;
  std::vector<std::string> called_;
  std::set<SetName> forfeited_;
  std::set<SetName> missed_;
  std::string offered_;
  Epoch lost_at_;  // 0 if it has never been out of touch
};

}  // namespace pset
