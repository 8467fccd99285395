#include "launch/policy/surrender_ledger.hpp"

#include <algorithm>

namespace pset::launch {

void SurrenderLedger::owe(Index after, Index through) {
  const Surrender before = owed_.value_or(Surrender{after, through});
  owed_ = Surrender{std::min(before.after, after), std::max(before.through, through)};
}

std::optional<Surrender> SurrenderLedger::take() {
  if (!owed_) return std::nullopt;
  for (const auto& [world, index] : seated_) {
    if (index < owed_->through) return std::nullopt;
  }
  return std::exchange(owed_, std::nullopt);
}

}  // namespace pset::launch
