#include "launch/policy/surrender_ledger.hpp"

#include <algorithm>

namespace pset::launch {

void SurrenderLedger::owe(Index after, Index through) {
  const Surrender before = owed_.value_or(Surrender{after, through});
  owed_ = Surrender{std::min(before.after, after), std::max(before.through, through)};
}

void SurrenderLedger::note_ended(const std::string& world) {
  if (seated_.contains(world)) ended_.insert(world);
}

void SurrenderLedger::note_ranks_gone(const std::string& world) {
  seated_.erase(world);
  ended_.erase(world);
}

bool SurrenderLedger::needs_fence(Index index) const {
  return std::ranges::any_of(seated_, [&](const auto& world) {
    return world.second < index && !ended_.contains(world.first);
  });
}

std::optional<Surrender> SurrenderLedger::take() {
  if (!owed_) return std::nullopt;
  for (const auto& [world, index] : seated_) {
    if (index < owed_->through) return std::nullopt;
  }
  return std::exchange(owed_, std::nullopt);
}

}  // namespace pset::launch
