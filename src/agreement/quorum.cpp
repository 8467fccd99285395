#include "agreement/quorum.hpp"

namespace pset {

bool Tally::merge(const Tally& other) {
  for (const Admission& admission : other.incarnations) {
    if (!yes.test(admission.node)) incarnations.push_back(admission);
  }
  bool news = other.term > term;
  term = std::max(term, other.term);
  news |= alive.merge(other.alive);
  news |= yes.merge(other.yes);
  news |= standing.merge(other.standing);
  news |= readable.merge(other.readable);
  news |= no.merge(other.no);
  news |= vouched.merge(other.vouched);
  named.merge(other.named);
  ailing.merge(other.ailing);
  return news;
}

Tally::Encoded Tally::encoded() const {
  Encoded encoded{*this};
  encoded.yes ^= alive;
  encoded.standing ^= yes;
  encoded.readable ^= yes;
  return encoded;
}

Tally Tally::decoded(Encoded encoded) {
  Tally& tally = encoded;
  tally.yes ^= tally.alive;
  tally.standing ^= tally.yes;
  tally.readable ^= tally.yes;
  return std::move(tally);
}

bool is_majority(const Bitmap& some, const Bitmap& voters) {
  return (some & voters).count() >= majority_of(voters.count());
}

Bitmap awaited(const Bitmap& heard, const Roster& roster) {
  Bitmap unheard = roster.voters() - heard;
  Bitmap expected = unheard - roster.absent();
  const bool too_many = unheard.count() > absence_limit(roster.voters().count());
  return expected.empty() && too_many ? unheard : expected;
}

bool is_quorum(const Tally& tally, const Roster& roster) {
  if (is_majority(tally.standing - roster.absent(), roster.voters())) return true;
  if (is_majority(tally.vouched - roster.absent(), roster.voters()) &&
      ((tally.named & roster.voters()) - tally.yes).empty()) {
    return true;
  }
  return is_majority(tally.readable, roster.voters()) && awaited(tally.yes, roster).empty();
}

}  // namespace pset
