// Carries out a launcher's exit, and that of each world which ends on its node, as ExitOrder
// decides.
#pragma once

#include "launch/node/world_runners.hpp"
#include "launch/world/fence_waiver.hpp"

namespace pset::launch {

class NodeExit {
 public:
  NodeExit(const Plan& plan, const NodeServices& node, WorldRunners& runners, FenceWaiver& waiver)
      : plan_(plan), node_(node), runners_(runners), waiver_(waiver) {}

  // As in ExitOrder.
  void note_quit(const Quit& quit) { order_.note_quit(quit); }
  void interrupt() { order_.interrupt(); }
  // Call it at the end of each turn. True if a step was taken, so that the next may be due at once.
  [[nodiscard]] bool serve();

  // The node is to leave.
  [[nodiscard]] bool is_due() const { return order_.quit().has_value(); }
  // From the first serve() in which that is so.
  [[nodiscard]] bool has_begun() const { return order_.node_step() != NodeStep::kStays; }
  [[nodiscard]] int status() const { return quit().status; }
  // Once nothing is left to wait for.
  [[nodiscard]] std::optional<Quit> outcome() const {
    return order_.node_step() == NodeStep::kDone ? order_.quit() : std::nullopt;
  }

 private:
  [[nodiscard]] Quit quit() const { return order_.quit().value_or(Quit()); }
  [[nodiscard]] bool has_job_ended() const;
  [[nodiscard]] ExitFacts gather_facts();
  void enter(NodeStep step);
  void leave_job();
  void withdraw_slots();
  void report_results();

  const Plan& plan_;
  const NodeServices& node_;
  WorldRunners& runners_;
  FenceWaiver& waiver_;
  ExitOrder order_{plan_.policy, plan_.many_worlds, plan_.frozen_limit};
  bool has_daemon_told_of_end_ = false;  // when it was asked, as the slots left
};

}  // namespace pset::launch
