#include "launch/policy/signal_requests.hpp"

#include <span>

#include "local/rank_report.hpp"

namespace pset::launch {
namespace {

std::set<SlotWarning> warnings_in(const SignalAsked& asked, std::span<const LocalRank> local) {
  std::set<SlotWarning> found;
  const std::vector<uint32_t> ranks = expand(asked.ranks);
  for (const LocalRank& rank : local) {
    if (is_warning(asked.signal) && std::ranges::binary_search(ranks, rank.rank))
      found.insert({rank.slot, asked.signal});
  }
  return found;
}

std::set<SlotWarning> warnings_in(const LoggedWarnings& logged, std::span<const LocalRank> local) {
  std::set<SlotWarning> found;
  for (const SignalAsked& asked : logged.asked) found.merge(warnings_in(asked, local));
  for (const int32_t signal : logged.signals) {
    for (const LocalRank& rank : local) {
      if (is_warning(signal)) found.insert({rank.slot, signal});
    }
  }
  return found;
}

}  // namespace

void AskedWarnings::begin(const World& world) {
  parts_ = {std::move(parts_[1]), Part{world.restarts, world.local, world.follows_answer}};
}

std::set<SlotWarning> AskedWarnings::take(const WorldState& state) {
  std::set<SlotWarning> found;
  const auto take_from = [&](Part& part, uint64_t count, std::span<const SignalAsked> kept) {
    // A daemon that has restarted may be behind the last.
    if (count <= part.taken) return;
    const uint64_t taken = std::exchange(part.taken, count);
    for (size_t at = kept.size(); at > 0 && count > taken; --at) {
      const SignalAsked& asked = kept[at - 1];
      count -= std::min(count, asked.dropped + 1);
      found.merge(warnings_in(asked, part.ranks));
    }
  };
  for (Part& part : parts_) {
    if (part.restarts == state.restarts) take_from(part, state.signal_count, state.signals);
    if (part.restarts + 1 == state.restarts)
      take_from(part, state.earlier_signal_count, state.earlier_signals);
  }
  // In place, most ranks outlive their attempt, and have had their warnings. An exit or an abort
  // may be the program's answer, which it would then give again.
  if (Part& last = parts_[1];
      last.restarts == state.restarts && !state.in_place && !last.follows_answer) {
    for (const SlotWarning& owed : warnings_in(state.signs.inherited, last.ranks)) {
      if (last.inherited.insert(owed).second) found.insert(owed);
    }
  }
  return found;
}

}  // namespace pset::launch
