#include "launch/world/in_place_wind_down.hpp"

#include <algorithm>
#include <span>

#include "local/rank_board.hpp"

namespace pset::launch {
namespace {

std::span<RankEntry> entries_of(const Plan& plan) {
  return std::span(plan.board->ranks).first(plan.slots);
}

}  // namespace

bool may_ranks_be_saving(const Plan& plan) {
  return std::ranges::any_of(entries_of(plan),
                             [](const RankEntry& rank) { return rank.at_work && !rank.is_done; });
}

InPlaceWindDown::InPlaceWindDown(const Plan& plan)
    : plan_(plan),
      grace_({plan.policy.grace, plan.policy.signalled_grace()}),
      timer_(plan.policy.longest_nap()) {}

bool InPlaceWindDown::serve(Time now, const Facts& facts) {
  RankBoard& board = *plan_.board;
  // The job's end and our own signal each have a grace of their own.
  const bool goes_on = !facts.has_job_ended && !board.is_leaving;
  const Version world = goes_on ? facts.world : Version();
  grace_.pass(timer_.lap(now));
  if (std::exchange(commits_, facts.commits) != facts.commits) grace_.note_commit();
  if (board.winding_down != world.value) {
    if (goes_on && board.winding_down != 0) board.wound_down = board.winding_down.load();
    // A rank that waits says so again at once.
    for (RankEntry& rank : entries_of(plan_)) rank.is_done = false;
    board.winding_down = world.value;
    world == Version() ? grace_.cancel() : grace_.begin(Grace::Asker::kOtherNode);
  }
  return world != Version() && (!may_ranks_be_saving(plan_) || grace_.is_over(facts.grace));
}

}  // namespace pset::launch
