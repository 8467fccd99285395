#include "node/parting.hpp"

#include <algorithm>
#include <utility>

namespace pset {
namespace {

// For the word to reach all daemons, or for a peer's next pull.
constexpr Duration kGrace = std::chrono::seconds(1);

}  // namespace

void Parting::part(Time now, bool awaits_seats) {
  since_ = std::min(since_, now);
  awaits_seats_ = awaits_seats;
}

void Parting::all_told(Time now) {
  if (since_ != kNever && !std::exchange(told_, true)) needed_until_ = now + kGrace;
}

void Parting::pulled(Time now) {
  if (awaits_seats_ && !is_due(now)) needed_until_ = now + kGrace;
}

Time Parting::deadline(Time now) const {
  if (is_overdue(now)) return kNever;
  return is_due(now) ? limit() : due();
}

Time Parting::due() const {
  if (since_ == kNever || (awaits_seats_ && !told_)) return limit();
  return std::clamp(needed_until_, since_ + kShortest, limit());
}

}  // namespace pset
