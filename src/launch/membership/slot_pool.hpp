// A launcher's attachments to the job: one for each slot, and an observer. A slot is the member, so
// a rank's exit uses up no spare. A slot that is evicted comes back as a spare.
#pragma once

#include <vector>

#include "launch/membership/job_observer.hpp"
#include "launch/membership/slot_lease.hpp"

namespace pset::launch {

class Slots : public Membership {
 public:
  using Membership::Membership;

  void serve(Time now) override;
  [[nodiscard]] Lease lease() override { return lease_.read(); }
  void arrive(const Ending& ending) override;
  void show_life() override;
  void linger() override { lingering_ = true; }
  void leave() override;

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

  [[nodiscard]] Result<> begin(const pset_view* first) override;
  void follow(const pset_view& view) override;
  [[nodiscard]] bool is_current(const pset_view& latest) override;

  [[nodiscard]] Result<> check_only_world(uint32_t own_id) const;
  [[nodiscard]] std::optional<std::string> set_claimed_by(std::string_view contact) const;
  pset_status start(Slot& slot, pset_request** request);
  void serve(Slot& slot);
  void begin_world(pset_result& meeting);
  [[nodiscard]] std::vector<std::string> name_lost_nodes(const World& world) const;
  [[nodiscard]] std::optional<Checked> check();

  std::vector<Slot> slots_;
  WorldLease lease_;
  std::map<uint64_t, SetHandle> versions_;  // of the last two worlds, by World::restarts
  bool lingering_ = false;
  bool running_ = false;   // from a Met until arrive()
  SetHandle set_;          // of the last Met
  bool settled_ = false;   // launchers had met on our set when we came
  bool admitted_ = false;  // the first slot has attached
};

}  // namespace pset::launch
