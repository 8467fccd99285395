#include "launch/node/node_exit.hpp"

#include "base/overloaded.hpp"

namespace pset::launch {

bool NodeExit::serve() {
  const ExitFacts facts = gather_facts();
  bool has_moved = false;
  for (const ExitEffect& effect : order_.step(facts)) {
    has_moved = has_moved || !std::holds_alternative<WithdrawSlots>(effect);
    std::visit(Overloaded{[&](const WorldEnters& world) {
                            runners_.named(world.name).enter(world.step, has_job_ended());
                          },
                          [&](NodeEnters node) { enter(node.step); },
                          [&](WithdrawSlots) { withdraw_slots(); },
                          [&](GiveUpFlush flush) { node_.keeper->give_up_flushes(flush.why); }},
               effect);
  }
  if (facts.owes_flush && order_.node_step() == NodeStep::kFlushing) report_results();
  runners_.remove_done();
  return has_moved;
}

bool NodeExit::has_job_ended() const {
  return has_daemon_told_of_end_ || node_.supervision.notice().ended;
}

ExitFacts NodeExit::gather_facts() {
  const auto is_keeper_in = [&](NodeStep step) {
    return node_.keeper != nullptr && order_.node_step() == step;
  };
  const bool is_over = has_job_ended() || quit().job_over;
  ExitFacts facts{.now = current_time(),
                  .has_job_ended = has_job_ended(),
                  .is_job_concluded = node_.supervision.notice().concluded.has_value(),
                  .out_of_touch_for = node_.supervision.out_of_touch_for(),
                  .holds_last_copy = is_keeper_in(NodeStep::kHandingOver) && !is_over &&
                                     node_.keeper->holds_last_copy(),
                  .owes_flush = is_keeper_in(NodeStep::kFlushing) && node_.keeper->owes_flush()};
  for (const auto& runner : runners_) {
    if (runner->step() == WorldStep::kRunning) {
      ++facts.running;
    } else {
      facts.worlds.push_back(runner->exit_facts());
    }
  }
  return facts;
}

void NodeExit::enter(NodeStep step) {
  if (step == NodeStep::kAwaitsSeals) leave_job();
  if (step == NodeStep::kDone) node_.supervision.set_least_stake(Stake::kNone);
  if (node_.keeper == nullptr) return;
  if (step == NodeStep::kAwaitsWorlds) {
    node_.keeper->note_danger();
    // From now on the job's status waits for this node's part in the last flush.
    if (plan_.flush) node_.supervision.set_least_stake(Stake::kRanks);
  }
  // The signal that pset run sends at the job's end may have come before our news of that end.
  if (step == NodeStep::kAwaitsSeals && !quit().job_over)
    has_daemon_told_of_end_ = node_.keeper->has_job_ended();
  if (step == NodeStep::kFlushing) node_.keeper->note_leaving();
  if (step == NodeStep::kAwaitsLeavers) node_.keeper->serve(current_time());
}

void NodeExit::leave_job() {
  if (quit().orderly) {
    const bool is_heard = node_.pool.leave();
    for (const auto& runner : runners_) runner->leave_world();
    if (is_heard) node_.pool.finish_surrenders();
    if (is_heard) waiver_.finish();
  }
  if (!quit().job_over && !node_.supervision.notice().ended) node_.pool.detach();
}

void NodeExit::withdraw_slots() {
  if (node_.job.is_over()) return;
  std::set<std::string> saving;
  for (const auto& runner : runners_) {
    if (runner->step() < WorldStep::kAwaitsNode) saving.insert(runner->name());
    if (runner->step() == WorldStep::kAwaitsNode) runner->leave_world();
  }
  node_.pool.withdraw_all_but(saving);
  // A world may be waiting only for other nodes' ranks, and then nothing else serves the slots.
  if (!runners_.has_one_before(WorldStep::kSaving)) node_.pool.serve();
}

// If the launcher stays only for the flush, the loss of its node costs the job no results.
void NodeExit::report_results() {
  if (!node_.supervision.notice().ended) return;
  if (std::ranges::all_of(runners_, [](const auto& one) { return one->report_results(); }))
    node_.supervision.note_only_flushes();
}

}  // namespace pset::launch
