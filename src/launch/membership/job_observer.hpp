// A launcher's dealings with the job, which it observes. The members are its Slots, or else the
// ranks themselves, which are repaired InPlace.
#pragma once

#include <deque>

#include "base/descriptor.hpp"
#include "base/running_timer.hpp"
#include "launch/membership/async_calls.hpp"
#include "launch/policy/options.hpp"

namespace pset::launch {

class Membership {
 public:
  Membership(const Plan& plan, std::deque<Event>& events) : plan_(plan), events_(events) {}
  virtual ~Membership() = default;

  // Begins to attach. A Met follows, as after arrive().
  [[nodiscard]] Result<> open();

  [[nodiscard]] int descriptor() const { return pset_descriptor(observer_.get()); }
  // Moves every call on, and reports what has happened.
  virtual void serve(Time now) = 0;
  // Of the last Met's world.
  [[nodiscard]] virtual Lease lease() = 0;
  // What the Machine is to be told in place of an event.
  [[nodiscard]] virtual std::vector<Event> interpret(Event event) { return {std::move(event)}; }

  virtual void arrive(const Ending& ending) = 0;
  // Before ranks are killed: the names of those that have left the job, by position.
  [[nodiscard]] virtual std::map<size_t, std::string> spare_leavers() { return {}; }
  // In place: each version of the set, once our ranks have met on it.
  [[nodiscard]] virtual std::optional<World> take_rebuilt_world() { return std::nullopt; }
  // The launcher's loop calls it in every turn.
  virtual void show_life() {}
  // Under `pset hold` the daemon may stay away for any time.
  void note_hold(bool held) { held_ = held; }
  // While that is so, a new version does not end the world: see early_finish.hpp.
  void outlive_versions(bool outlives) { outlives_versions_ = outlives; }
  void confirm() { confirming_ = true; }
  virtual void linger() {}
  // For good, once the ranks are gone. It waits a moment for the job to hear of it.
  virtual void leave() {}
  void end_job(const End& end) { end_ = end; }

  // The World::restarts of the set's newest version, whether or not it has met.
  [[nodiscard]] uint64_t latest_world() const { return latest_world_; }
  // The meeting of the last Met, as pset_world() reads it. In place there is none.
  [[nodiscard]] const Descriptor& world_file() const { return world_file_; }

 protected:
  // The rest of open(). `first` may be null.
  [[nodiscard]] virtual Result<> begin(const pset_view* first) = 0;
  // Takes each view that the observer is given.
  virtual void follow(const pset_view& view) = 0;
  // Whether the ranks may run, by the latest view.
  [[nodiscard]] virtual bool is_current(const pset_view& latest) = 0;

  void serve_observer(Time now);
  void report_failure(pset_status status, const pset_result& result);

  const Plan& plan_;
  std::deque<Event>& events_;
  ProcessHandle observer_;
  pset_process* speaker_ = nullptr;  // asks for the end; a slot, so that the log says who did
  bool over_ = false;                // no call can succeed any more
  bool daemon_gone_ = false;
  bool outlives_versions_ = false;
  Descriptor world_file_;
  uint64_t latest_world_ = 0;

 private:
  RequestHandle watch_;
  RequestHandle confirmation_;
  RequestHandle ending_;
  bool confirming_ = false;
  bool held_ = false;
  std::optional<End> end_;
  Duration gone_for_{};
  RunningTimer timer_{plan_.policy.longest_nap()};
};

}  // namespace pset::launch
