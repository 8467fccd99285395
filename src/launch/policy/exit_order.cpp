#include "launch/policy/exit_order.hpp"

#include <algorithm>

namespace pset::launch {
namespace {

template <class Step>
Step next_after(Step step) {
  return static_cast<Step>(static_cast<uint8_t>(step) + 1);
}

}  // namespace

// Most nodes of many worlds leave within the spread of a signal, with all slots in one change.
ExitOrder::ExitOrder(const Policy& policy, bool has_many_worlds, Duration process_timeout)
    : longest_wait_(policy.signalled_grace()),
      time_to_withdraw_(has_many_worlds ? std::optional(policy.signal_spread()) : std::nullopt),
      process_timeout_(process_timeout) {}

void ExitOrder::note_quit(const Quit& quit) {
  if (!quit_) quit_ = quit;
}

void ExitOrder::interrupt() {
  is_interrupted_ = quit_.has_value();
  for (auto& [name, exit] : worlds_) exit.is_interrupted = true;
}

std::vector<ExitEffect> ExitOrder::step(const ExitFacts& facts) {
  std::vector<ExitEffect> effects;
  for (const WorldExitFacts& world : facts.worlds) note_world(facts.now, world);
  for (const WorldExitFacts& world : facts.worlds) {
    WorldExit& exit = worlds_.at(world.name);
    if (must_stay(exit, world, facts)) continue;
    exit.step = next_after(exit.step);
    exit.until = facts.now + longest_wait_;
    effects.emplace_back(WorldEnters{world.name, exit.step});
    if (exit.step == WorldStep::kDone) worlds_.erase(world.name);
  }
  if (!must_node_stay(facts)) {
    if (step_ == NodeStep::kFlushing && facts.owes_flush)
      effects.emplace_back(GiveUpFlush{excuse_for_flush(facts)});
    step_ = next_after(step_);
    entered_ = facts.now;
    effects.emplace_back(NodeEnters{step_});
  } else if (step_ == NodeStep::kAwaitsWorlds && time_to_withdraw_ &&
             facts.now - entered_ >= *time_to_withdraw_) {
    effects.emplace_back(WithdrawSlots{});
  }
  return effects;
}

// A world that does not quit alone speaks for the node. After the job's end any world's failure is
// the launcher's.
void ExitOrder::note_world(Time now, const WorldExitFacts& world) {
  const WorldStep first = world.quits_alone ? WorldStep::kSettling : WorldStep::kSaving;
  worlds_.try_emplace(world.name, WorldExit{first, now + longest_wait_});
  if (!world.quits_alone && (!quit_ || (quit_->status == 0 && world.quit.job_over)))
    quit_ = world.quit;
}

bool ExitOrder::must_stay(const WorldExit& exit, const WorldExitFacts& world,
                          const ExitFacts& facts) const {
  const bool has_time = !exit.is_interrupted && facts.now < exit.until;
  switch (exit.step) {
    case WorldStep::kSaving:
      if (world.owes_requeue && !exit.is_interrupted && facts.out_of_touch_for < process_timeout_)
        return true;
      return has_time && world.is_saving && world.quit.orderly && !world.quit.job_over &&
             !facts.has_job_ended;
    case WorldStep::kAwaitsNode:
      return step_ < NodeStep::kAwaitsSeals;
    case WorldStep::kSettling:
      return has_time && world.is_settling;
    case WorldStep::kFlushing:
      return quit_ && step_ < NodeStep::kAwaitsLeavers;
    default:
      return world.has_leavers;
  }
}

bool ExitOrder::must_node_stay(const ExitFacts& facts) const {
  if (!quit_) return true;
  switch (step_) {
    case NodeStep::kStays:
      return false;
    case NodeStep::kAwaitsWorlds:
      return has_world_before(WorldStep::kAwaitsNode, facts);
    case NodeStep::kAwaitsSeals:
      return has_world_before(WorldStep::kFlushing, facts);
    case NodeStep::kHandingOver:
      return facts.holds_last_copy && !is_interrupted_ && !quit_->job_over &&
             !facts.has_job_ended && facts.now - entered_ < longest_wait_;
    case NodeStep::kFlushing:
      return facts.owes_flush && excuse_for_flush(facts).empty();
    case NodeStep::kAwaitsLeavers:
      return has_world_before(WorldStep::kDone, facts);
    default:
      return true;
  }
}

bool ExitOrder::has_world_before(WorldStep step, const ExitFacts& facts) const {
  return facts.running > 0 ||
         std::ranges::any_of(worlds_, [&](const auto& named) { return named.second.step < step; });
}

std::string_view ExitOrder::excuse_for_flush(const ExitFacts& facts) const {
  if (is_interrupted_) return "its launcher was interrupted";
  return facts.is_job_concluded ? "the job was told not to wait for its flush" : "";
}

}  // namespace pset::launch
