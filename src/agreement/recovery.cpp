#include "agreement/recovery.hpp"

#include <algorithm>

namespace pset {
namespace {

// A daemon that misses so many polls in a row is no longer waited for.
constexpr size_t kRememberedPolls = 6;

}  // namespace

Vouch Recovery::next(Time now, Duration quiet, const Bitmap& voters) {
  // The command repeats itself far more often, so after such a gap this is another attempt.
  if (now >= asked_at_ + Vouch::kLasts) *this = {};
  asked_at_ = now;
  Vouch vouch;
  if (now >= grew_at_ + quiet && is_majority(answered_, voters) && holders().empty()) {
    std::map<NodeId, Incarnation> newest;
    for (auto poll = polls_.rbegin(); poll != polls_.rend(); ++poll) {
      newest.insert(poll->voters.begin(), poll->voters.end());
      // The voter that had this log too may have restarted without it since it answered.
      vouch.last = std::max(vouch.last, poll->best_voteless);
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
  Poll& poll = polls_.back();
  for (const auto& [seat, incarnation] : tally.incarnations) poll.voters[seat] = incarnation;
  poll.voteless.merge(tally.voteless);
  poll.best = std::max(poll.best, tally.best);
  poll.best_voteless = std::max(poll.best_voteless, tally.best_voteless);
  if (answered_.merge(tally.yes)) grew_at_ = now;
}

Bitmap Recovery::holders() const {
  LogPosition best;
  for (const Poll& poll : polls_) best = std::max(best, poll.best);
  Bitmap holders;
  for (const Poll& poll : polls_) {
    if (poll.best_voteless > best) holders.merge(poll.voteless);
  }
  return holders;
}

uint32_t Recovery::answered(Time now) const {
  return now < asked_at_ + Vouch::kLasts ? answered_.count() : 0;
}

}  // namespace pset
