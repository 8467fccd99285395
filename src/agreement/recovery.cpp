#include "agreement/recovery.hpp"

namespace pset {
namespace {

// A daemon that misses so many polls in a row is no longer waited for.
constexpr size_t kRememberedPolls = 6;
// The command repeats itself far more often, so after such a gap this is another attempt.
constexpr Duration kLongestGap = std::chrono::seconds(5);

}  // namespace

Vouch Recovery::next(Time now, Duration quiet, const Bitmap& voters) {
  if (now >= asked_at_ + kLongestGap) *this = {};
  asked_at_ = now;
  Vouch vouch;
  if (now >= grew_at_ + quiet && is_majority(answered_, voters)) {
    Poll newest;
    for (auto poll = polls_.rbegin(); poll != polls_.rend(); ++poll) {
      newest.insert(poll->begin(), poll->end());
    }
    for (const auto& [seat, incarnation] : newest) {
      vouch.seats.set(seat);
      vouch.incarnations.push_back(incarnation);
    }
  }
  if (polls_.size() == kRememberedPolls) polls_.pop_front();
  polls_.emplace_back();
  return vouch;
}

void Recovery::count(Time now, const Tally& tally) {
  if (polls_.empty()) return;
  for (const auto& [seat, incarnation] : tally.incarnations) polls_.back()[seat] = incarnation;
  if (answered_.merge(tally.yes)) grew_at_ = now;
}

}  // namespace pset
