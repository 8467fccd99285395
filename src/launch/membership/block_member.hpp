// A launcher's Membership if its ranks are linked to the MPI library, and attach themselves. It
// only observes the job, and carries out what the InPlaceMachine decides.
#pragma once

#include <functional>
#include <list>

#include "client/submissions.hpp"
#include "launch/environment/progress_file.hpp"
#include "launch/membership/block_lease.hpp"
#include "launch/membership/membership.hpp"
#include "launch/policy/in_place_absence.hpp"
#include "launch/policy/in_place_end.hpp"
#include "launch/policy/in_place_recovery.hpp"
#include "launch/stdio/output.hpp"
#include "local/supervision_client.hpp"

namespace pset::launch {

class InPlace : public Membership {
 public:
  // `has_leavers` tells whether ranks of earlier blocks, which have left the job, still run.
  InPlace(const Plan& plan, JobObserver& job, std::deque<Event>& events, Output& output,
          SupervisorLink& supervision, SurrenderLedger& ledger, std::function<bool()> has_leavers);

  void open() override;
  void serve(Time now) override;
  [[nodiscard]] std::vector<Event> interpret(Event event) override;
  [[nodiscard]] Lease lease() override;
  void arrive(const Ending& ending) override;
  [[nodiscard]] std::map<size_t, std::string> spare_leavers() override;
  [[nodiscard]] std::optional<World> take_rebuilt_world() override;
  [[nodiscard]] uint64_t commits() const override { return machine_.commits(); }
  [[nodiscard]] bool may_shrink() const override;
  void leave() override;

 private:
  // Carries out a LeaveFor.
  struct Proxy {
    ProcessHandle process;
    RequestHandle request;
    bool attached = false;
  };

  void follow(const pset_view& view) override;
  [[nodiscard]] bool is_current(const pset_view& latest) override;

  void read_log();
  void ask_for_block();
  void look_for_spare(Time now);
  void look_for_dead_end(Time now);
  void look_for_latecomers(Time now);
  void leave_for(uint32_t number);
  // True once it is done.
  [[nodiscard]] bool serve(Proxy& proxy);
  [[nodiscard]] Event start(const std::vector<uint32_t>& numbers);

  Output& output_;
  SupervisorLink& supervision_;
  std::function<bool()> has_leavers_;
  InPlaceMachine machine_;
  std::list<Proxy> proxies_;
  uint64_t version_ = 0;        // the newest of our set
  std::optional<World> unmet_;  // its world, if it is whole and has ranks of ours
  SubmissionPointer reserve_;   // the last
  RequestHandle reserving_;
  bool wants_block_ = false;
  BlockLease lease_;
  DeadEnds dead_ends_;
  Time next_look_;  // for one
  Time look_for_spare_at_;
  Latecomers latecomers_;
  ProgressFile progress_file_{plan_.watch.progress_file};
  Time counted_;  // for the latecomers
  Time leased_until_;
  uint64_t output_bytes_ = 0;
};

}  // namespace pset::launch
