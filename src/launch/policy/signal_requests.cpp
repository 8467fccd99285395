#include "launch/policy/signal_requests.hpp"

#include <span>

#include "local/rank_report.hpp"

namespace pset::launch {

void AskedWarnings::begin(const World& world) {
  parts_ = {std::move(parts_[1]), Part{world.restarts, world.local}};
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
      const std::vector<uint32_t> ranks = expand(asked.ranks);
      for (const LocalRank& rank : part.ranks) {
        if (is_warning(asked.signal) && std::ranges::binary_search(ranks, rank.rank))
          found.insert({rank.slot, asked.signal});
      }
    }
  };
  for (Part& part : parts_) {
    if (part.restarts == state.restarts) take_from(part, state.signal_count, state.signals);
    if (part.restarts + 1 == state.restarts)
      take_from(part, state.earlier_signal_count, state.earlier_signals);
  }
  return found;
}

}  // namespace pset::launch
