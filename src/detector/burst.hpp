// When to publish deaths. Each set has bursts of its own, so one set's crashes hold up no other's.
// A set's first death goes out almost at once, and the next ones after a short lull. Any that
// follow wait while more seem to be coming, so that the loss of a rack is three versions at most.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "agreement/entry.hpp"
#include "directory/request.hpp"

namespace pset {

class Burst {
 public:
  // The names of the sets that a process is in.
  using SetsOf = std::function<std::vector<std::string>(ProcessId)>;

  Burst(const Settings& settings, SetsOf sets_of)
      : quiet_(settings.burst_quiet), limit_(settings.burst_limit), sets_of_(std::move(sets_of)) {}

  // A Beat has taken this long to find its quorum.
  void note_beat(Duration time) { beat_time_ = time; }
  // A repeat of one that is held, or in the round under way, is not a further death.
  void add(Time now, const Death& death);
  // For one quiet time, no death or verdict waits for others.
  void hasten(Time now) { hasty_until_ = now + quiet_; }

  struct Signs {
    bool judged = false;    // some nodes' members are to be evicted
    bool suspects = false;  // more nodes with members seem to be dying
  };
  // The deaths to publish now, with the nodes that are judged; nothing if all must wait.
  [[nodiscard]] std::optional<std::vector<Death>> take(Time now, Signs signs);
  // Since when the oldest death or verdict of the last take had waited.
  [[nodiscard]] Time taken_since() const { return taken_since_; }
  void drop(const std::function<bool(Cause)>& is_spared);
  // The directory now shows what came of those taken. One that was spared can be reported again.
  void end_round() { taken_.clear(); }
  // Signs are not foreseen here: call take() again whenever they change.
  [[nodiscard]] Time deadline(Time now) const;

 private:
  // Deaths that have come less than the quiet time apart.
  struct Streak {
    Time last = Time::min();
    uint32_t publications = 0;
  };
  struct Held {
    Cause cause = Cause::kCrashed;
    Time since;
    std::vector<std::string> sets;
  };

  void extend(Streak& streak, Time now) const;
  void end_long_burst(Time now, const Held& newest);
  [[nodiscard]] Time calm_at(const Streak& streak) const;
  [[nodiscard]] bool is_calm(const Streak& streak, Time now, Signs signs) const;
  [[nodiscard]] bool is_due(const Held& held, Time now, Signs signs) const;
  [[nodiscard]] Time limit_at() const;

  Duration quiet_;
  Duration limit_;
  Duration beat_time_{};
  SetsOf sets_of_;
  std::map<ProcessId, Held> held_;
  std::set<ProcessId> taken_;
  std::map<std::string, Streak> streaks_;
  Streak job_;            // of all deaths; it rules those in no set, and a crowd
  bool crowd_ = false;    // too many are held to look up their sets
  Time oldest_ = kNever;  // when the oldest death that is held came
  Time judged_since_ = kNever;
  Time hasty_until_ = Time::min();
  Time taken_since_ = kNever;
};

}  // namespace pset
