// The coordinator's next entry, while it is put together.
//
// Most batches are logged at once. A repair is not, if its members are likely to stop on an Alarm:
// it waits for their arrivals, so that the version and the meeting's outcome share one round and
// one sync. It waits only briefly. Repairs of other sets join it with a further
// alarm. Any other batch takes it along, and it goes at
// once when a member asks to see it. journal/shorter-repair.md has the protocols that lost.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "directory/alarm.hpp"
#include "directory/directory.hpp"

namespace pset {

class NextEntry {
 public:
  // `directory` must outlive it.
  explicit NextEntry(const Directory& directory) : directory_(directory) {}

  // Learns from it how the set's members meet.
  void note(const Arrival& arrival);

  // Adds a batch that was planned for entry `index` at time(wall_time). Returns the alarm to sound,
  // if the entry is to wait, which it does until `limit` at most, or longer for a large set.
  [[nodiscard]] std::optional<Alarm> add(Time now, Time limit, Index index, Duration wall_time,
                                         Batch batch);
  // Ends the wait, if there is one.
  void hurry() { due_ = Time(); }

  [[nodiscard]] bool empty() const { return batch_.changes.empty(); }
  // The last batch was a repair whose members are about to meet, with or without an alarm.
  [[nodiscard]] bool expects_meeting() const { return expects_meeting_; }
  [[nodiscard]] Time deadline() const { return empty() ? kNever : due_; }
  // The entry has one time, so all of its batches must be planned for that of the first.
  [[nodiscard]] Duration time(Duration wall_time) const { return empty() ? wall_time : time_; }
  [[nodiscard]] const Batch& batch() const { return batch_; }
  [[nodiscard]] Batch take() { return std::exchange(batch_, {}); }

 private:
  // Of the newest version of a name at which anyone has arrived.
  struct Habit {
    Version version;
    uint64_t meeting = 0;   // the newest
    bool informed = false;  // some member had asked for the version before it first met on it
  };

  [[nodiscard]] std::optional<Alarm> foretell(Index index, const Batch& batch) const;
  [[nodiscard]] std::optional<Alarm> add_to_alarm(std::optional<Alarm> more) const;
  [[nodiscard]] bool is_another_meeting_near(const Batch& batch);
  [[nodiscard]] bool would_be_hurried(const SetName& set) const;

  const Directory& directory_;
  std::map<std::string, Habit, std::less<>> habits_;
  std::set<std::string> offered_;
  Batch batch_;
  Alarm alarm_;  // the last that was given, which is this entry's while that waits
  Time alarmed_at_{};
  std::set<std::string> arriving_;  // the sets to which some have come on it, and not yet all
  Duration time_{};
  Time due_{};
  bool expects_meeting_ = false;
};

}  // namespace pset
