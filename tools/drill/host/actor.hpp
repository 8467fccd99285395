// One simulated process. It attaches, follows every view, meets after each change to a rebuild
// group that it is in, and comes back as a spare when it is put out.
#pragma once

#include <set>

#include "host/reader.hpp"

namespace pset::drill {

// What the actors of one host share.
struct Stage {
  Board& board;
  Journal& journal;
  Reader& reader;
  std::string daemon_folder;
  pset_role role = PSET_ROLE_LAYOUT;

  [[nodiscard]] const Job& job() const { return board.script().job; }
  [[nodiscard]] const char* name_of(uint32_t set) const { return job().sets[set].name.c_str(); }
};

class Actor {
 public:
  Actor(const Stage& stage, uint32_t slot);

  // One turn is these, in this order. Each says whether anything happened. A host does each for all
  // of its actors before the next, so that their records merge.
  bool collect_attach();
  bool collect_view();
  bool collect_meetings();
  bool start_meetings();
  bool start_waiting();
  // Whether start_meetings() would come to a meeting that can be completed.
  [[nodiscard]] bool is_about_to_meet() const;

  // When it needs a turn though nothing has happened, as after its rest from a failed call.
  [[nodiscard]] Nanos deadline() const {
    return resting_until_ != kForever || wait_.active() ? resting_until_ : reads_change_at_;
  }
  void stop_resting(Nanos time);

  // Records the outcome of one of this process's calls, and acts on its view or its eviction.
  void receive(Outcome& outcome);
  // Tries to meet with what it held before it was frozen.
  void wake_up();
  // Notes which sets it is in, and rejoins if it has been swapped out of its last.
  void review_sets(const std::vector<uint32_t>& changed);

  [[nodiscard]] uint32_t slot() const { return slot_; }
  [[nodiscard]] uint32_t id() const { return id_; }  // 0 while it is out
  [[nodiscard]] pset_process* process() const { return process_.get(); }
  // The newest that it has been given; null while it is out.
  [[nodiscard]] const SnapshotPointer& held() const { return held_; }

 private:
  struct Meeting {
    Pending pending;
    uint64_t considered = 0;  // the version for which it last decided whether to rebuild
    uint64_t met = 0;
    uint32_t set = 0;
    SetHandle held;  // what a sleeper tries to meet with, until it has that meeting's outcome
  };

  void start_attach();
  void drop_out();
  void hold(SnapshotPointer snapshot, Nanos time);
  void take_view(Outcome& outcome);
  void wait_for_view();
  void rest();
  [[nodiscard]] bool can_call() const { return id_ != 0 && resting_until_ == kForever; }
  // The group's set, if it has a version that the actor is free to consider and has not yet.
  [[nodiscard]] const pset_set* news_of(size_t group) const;
  [[nodiscard]] int64_t value_after(uint64_t met) const;
  // On `meeting.held`, or on the newest version if that is null.
  void arrive(Meeting& meeting, uint32_t set);
  void meet_with_held(Meeting& meeting, uint32_t set);
  void show_rebuilding();
  // The version that it holds of the set that it checks; null if it does not check.
  [[nodiscard]] const pset_set* checked_set() const;
  bool rebuild_if_changed(const pset_set* set);
  bool poll_view(const pset_set* set);

  const Stage& stage_;
  uint32_t slot_;
  ProcessHandle process_;
  uint32_t id_ = 0;
  bool has_attached_ = false;
  Pending attach_;
  Pending wait_;
  std::vector<Meeting> meetings_;  // one for each group, and a last for a sleeper that is in none
  SnapshotPointer held_;
  SnapshotPointer met_before_;  // it went out; a rejoin does not give this view again
  Nanos resting_until_ = kForever;
  Nanos reads_change_at_ = kForever;         // see poll_view()
  std::optional<std::set<uint32_t>> homes_;  // the share and sample sets that it is in
};

}  // namespace pset::drill
