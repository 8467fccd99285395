#include "launch/policy/surrender_ledger.hpp"

#include <algorithm>

namespace pset::launch {

void SurrenderLedger::owe(Index after, Index through) {
  const Surrender before = owed_.value_or(Surrender{after, through});
  owed_ = Surrender{std::min(before.after, after), std::max(before.through, through)};
}

bool SurrenderLedger::is_clear_through(Index index) const {
  return std::ranges::all_of(seated_, [&](const auto& world) { return world.second >= index; });
}

std::optional<Surrender> SurrenderLedger::take() {
  if (!owed_ || !is_clear_through(owed_->through)) return std::nullopt;
  return std::exchange(owed_, std::nullopt);
}

}  // namespace pset::launch
