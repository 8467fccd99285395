// A launcher's attachments to the job: one for each slot, and an observer. A slot is the member, so
// a rank's exit uses up no spare. A slot that is evicted comes back as a spare.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "base/api_handles.hpp"
#include "base/descriptor.hpp"
#include "launch/plan.hpp"
#include "launch/world_lease.hpp"

namespace pset::launch {

class Slots {
 public:
  // Begins to attach. Each slot then waits for a world, as after arrive().
  [[nodiscard]] static Result<std::unique_ptr<Slots>> open(const Plan& plan,
                                                           std::deque<Event>& events);

  [[nodiscard]] int descriptor() const { return pset_descriptor(observer_.get()); }
  // Moves every call on, and reports what has happened.
  void serve(Time now);
  // Of the last Met's world.
  [[nodiscard]] Lease lease() { return lease_.read(); }

  void arrive(const Ending& ending);
  void confirm() { confirming_ = true; }
  void linger() { lingering_ = true; }
  // For good, once the ranks are gone. It waits a moment for the job to hear of it.
  void leave();
  void end_job(const End& end) { end_ = end; }

  // The World::restarts of the set's newest version, whether or not it has met.
  [[nodiscard]] uint64_t latest_world() const { return latest_world_; }
  // The meeting of the last Met, as pset_world() reads it.
  [[nodiscard]] const Descriptor& world_file() const { return world_file_; }

 private:
  enum class Step : uint8_t {
    kAttach,
    kRejoin,
    kRebuild,
    kFinish,  // the meeting at which all say that their ranks have exited
    kHold     // it has a rank in the world
  };
  struct Slot {
    ProcessHandle process;
    RequestHandle request;
    Step step = Step::kAttach;
    Ending ending;
    uint64_t newer_than = 0;
  };

  Slots(const Plan& plan, std::deque<Event>& events) : plan_(plan), events_(events) {}

  [[nodiscard]] Result<> check_only_world(uint32_t own_id) const;
  [[nodiscard]] std::optional<std::string> set_claimed_by(std::string_view contact) const;
  template <class Start>
  pset_status advance(RequestHandle& request, pset_result& result, Start start);
  pset_status start(Slot& slot, pset_request** request);
  void serve(Slot& slot);
  void begin_world(pset_result& meeting);
  void serve_observer(Time now);
  void follow(const pset_view& view);
  [[nodiscard]] std::optional<Checked> check();
  void report_failure(pset_status status, const pset_result& result);

  const Plan& plan_;
  std::deque<Event>& events_;
  ProcessHandle observer_;
  std::vector<Slot> slots_;
  WorldLease lease_;
  RequestHandle watch_;
  RequestHandle confirmation_;
  RequestHandle ending_;
  bool over_ = false;  // no call can succeed any more
  bool confirming_ = false;
  bool lingering_ = false;
  std::optional<End> end_;
  pset_process* speaker_ = nullptr;  // asks for the end; a slot, so that the log says who did
  bool running_ = false;             // from a Met until arrive()
  SetHandle set_;                    // of the last Met
  Descriptor world_file_;
  uint64_t latest_world_ = 0;
  bool settled_ = false;   // launchers had met on our set when we came
  bool admitted_ = false;  // the first slot has attached
  bool daemon_gone_ = false;
  Duration gone_for_{};
  Time served_;
};

}  // namespace pset::launch
