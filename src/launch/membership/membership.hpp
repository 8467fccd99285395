// One world's dealings with the job. Its members are the node's slots (WorldSlots), or else the
// ranks themselves, which are repaired InPlace.
#pragma once

#include <deque>

#include "base/descriptor.hpp"
#include "launch/membership/job_observer.hpp"

namespace pset::launch {

class Membership : public JobObserver::Listener {
 public:
  // `job` must outlive this. `events` is the world's queue.
  Membership(const Plan& plan, JobObserver& job, std::deque<Event>& events);
  Membership(const Membership&) = delete;
  Membership& operator=(const Membership&) = delete;
  ~Membership() override { job_.remove(*this); }

  // Begins to follow the job, whose observer must be open. A Met follows, as after arrive().
  virtual void open();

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
  // In place: how many commits of checkpoints this launcher has seen.
  [[nodiscard]] virtual uint64_t commits() const { return 0; }
  // In place: some set drops its dead members, and so can't outlive all of them.
  [[nodiscard]] virtual bool may_shrink() const { return false; }
  // While that is so, a new version does not end the world: see early_finish.hpp.
  void outlive_versions(bool outlives) { outlives_versions_ = outlives; }
  void confirm() { confirming_ = true; }
  virtual void linger() {}
  // The ranks are gone for good. It may wait a moment for the job to hear of that.
  virtual void leave() = 0;
  // Ends the world. Unless it is one of many, the job ends with it.
  virtual void end_world(const End& end) { job_.end_job(end); }
  // The declared world goes on without this node, which has no ranks of it.
  [[nodiscard]] virtual bool has_moved_on() { return false; }
  // The runner of a declared world is over, and its node stays in the job.
  virtual void give_slots_back() {}

  // The World::restarts of the set's newest version, whether or not it has met.
  [[nodiscard]] uint64_t latest_world() const { return latest_world_; }
  // The meeting of the last Met, as pset_world() reads it. In place there is none.
  [[nodiscard]] const Descriptor& world_file() const { return world_file_; }

  void hear(Event event) override;

 protected:
  // Whether the ranks may run, by the latest view.
  [[nodiscard]] virtual bool is_current(const pset_view& latest) = 0;
  // Moves on the calls that both kinds of membership make.
  void serve_calls();

  const Plan& plan_;
  JobObserver& job_;
  const ProcessHandle& observer_;
  std::deque<Event>& events_;
  bool outlives_versions_ = false;
  Descriptor world_file_;
  uint64_t latest_world_ = 0;

 private:
  RequestHandle confirmation_;
  bool confirming_ = false;
};

}  // namespace pset::launch
