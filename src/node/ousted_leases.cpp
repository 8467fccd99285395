#include "node/ousted_leases.hpp"

#include <algorithm>

namespace pset {

// An entry is applied after it was made, so counting from here can only lengthen its wait.
void OustedLeases::absorb(Time real, const Effects& effects) {
  if (effects.restored && effects.restored->index > absorbed_) {
    absorbed_ = effects.restored->index;
    waits_.push_back({absorbed_, real + settings_.lease_with_margin()});
  }
  for (const Applied& applied : effects.applied) {
    if (applied.index <= absorbed_) continue;
    absorbed_ = applied.index;
    for (const Change& change : applied.batch.changes) {
      if (const auto& ousted = change.ousted)
        waits_.push_back({absorbed_, real + ousted->lease_left, ousted->nodes});
      if (change.surrendered) surrender(*change.surrendered);
    }
  }
  std::erase_if(waits_, [&](const Wait& wait) {
    return wait.until <= real || (wait.nodes && wait.nodes->empty());
  });
}

void OustedLeases::surrender(const Surrender& surrendered) {
  for (Wait& wait : waits_) {
    if (wait.nodes && wait.entry > surrendered.after && wait.entry <= surrendered.through)
      wait.nodes->clear(surrendered.node);
  }
}

void OustedLeases::shorten(Time real, Index through, Duration left) {
  for (Wait& wait : waits_) {
    if (wait.entry <= through && left < wait.until - real) wait.until = real + left;
  }
}

void OustedLeases::end_by(Index entry, Time until) {
  for (Wait& wait : waits_) {
    if (wait.entry == entry) wait.until = std::min(wait.until, until);
  }
}

Time OustedLeases::clear_at() const {
  Time last;
  for (const Wait& wait : waits_) last = std::max(last, wait.until);
  return last;
}

}  // namespace pset
