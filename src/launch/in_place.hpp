// A launcher's Membership if its ranks are linked to the MPI library, and attach themselves. It
// only observes the job, and carries out what the InPlaceMachine decides.
#pragma once

#include "client/submissions.hpp"
#include "launch/in_place_machine.hpp"
#include "launch/membership.hpp"
#include "launch/output.hpp"
#include "launch/supervisor_link.hpp"

namespace pset::launch {

class InPlace : public Membership {
 public:
  InPlace(const Plan& plan, std::deque<Event>& events, Output& output, SupervisorLink& supervision);

  void serve(Time now) override;
  [[nodiscard]] std::vector<Event> interpret(Event event) override;
  [[nodiscard]] Lease lease() override;
  void arrive(const Ending& ending) override;

 private:
  [[nodiscard]] Result<> begin(const pset_view* first) override;
  void follow(const pset_view& view) override;
  [[nodiscard]] bool is_current(const pset_view& latest) override;

  void read_log();
  void ask_for_block();
  [[nodiscard]] Event start(const std::vector<uint32_t>& numbers) const;

  Output& output_;
  SupervisorLink& supervision_;
  InPlaceMachine machine_;
  SubmissionPointer reserve_;  // the last
  RequestHandle reserving_;
  bool wants_block_ = false;
  Time leased_until_;
};

}  // namespace pset::launch
