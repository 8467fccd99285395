#include "agreement/lag.hpp"

namespace pset {

void Lag::note(Time now, uint64_t entries) {
  if (entries == 0) {
    if (since_ != kNever) *this = {};
    return;
  }
  if (since_ == kNever) gained_at_ = since_ = now;
  if (entries > most_) most_ = least_ = entries;
  if (entries >= least_) return;
  least_ = entries;
  gained_at_ = now;
}

void Lag::note_setback(Time now) {
  most_ = least_ = 0;
  if (gained_at_) gained_at_ = now;
}

}  // namespace pset
