#include "agreement/quorum.hpp"

#include <algorithm>

namespace pset {

bool Tally::merge(const Tally& other) {
  for (const Admission& admission : other.incarnations) {
    if (!yes.test(admission.node) && !assent.test(admission.node))
      incarnations.push_back(admission);
  }
  bool news = other.term > term;
  term = std::max(term, other.term);
  news |= alive.merge(other.alive);
  news |= yes.merge(other.yes);
  news |= standing.merge(other.standing);
  news |= readable.merge(other.readable);
  news |= no.merge(other.no);
  news |= vouched.merge(other.vouched);
  news |= assent.merge(other.assent);
  named.merge(other.named);
  ailing.merge(other.ailing);
  voteless.merge(other.voteless);
  diverged.merge(other.diverged);
  current.merge(other.current);
  stopping.merge(other.stopping);
  for (const auto rare : {&Tally::cleared, &Tally::torn, &Tally::diskless, &Tally::barring}) {
    std::optional<Bitmap>& own = this->*rare;
    if (const auto& theirs = other.*rare) (own ? *own : own.emplace()).merge(*theirs);
  }
  if (other.arp_waits) (arp_waits ? *arp_waits : arp_waits.emplace()).merge(*other.arp_waits);
  if (other.quiet) quiet = std::min(*other.quiet, quiet.value_or(Duration::max()));
  best = std::max(best, other.best);
  best_voteless = std::max(best_voteless, other.best_voteless);
  if (other.ballots.empty()) return news;
  std::vector<Ballot> both;
  std::ranges::set_union(ballots, other.ballots, std::back_inserter(both));
  ballots.swap(both);
  return news || ballots.size() > both.size();
}

Tally Tally::with_ballots(const Roster& roster) const {
  Tally tally = *this;
  for (const Ballot& ballot : ballots) {
    const NodeId seat = ballot.node;
    if (seat.value >= roster.seats() || roster.incarnation(seat) != ballot.incarnation) continue;
    tally.alive.set(seat);
    if (ballot.yes) tally.yes.set(seat);
    if (ballot.standing) tally.standing.set(seat);
    if (ballot.readable) tally.readable.set(seat);
    if (ballot.no) tally.no.set(seat);
    if (ballot.vouched) tally.vouched.set(seat);
    if (ballot.assent) tally.assent.set(seat);
  }
  return tally;
}

Tally Tally::without_risks() const {
  return {.yes = yes,
          .standing = standing,
          .readable = readable - torn.value_or(Bitmap()),
          .assent = assent};
}

Tally::Encoded Tally::encoded() const {
  Encoded encoded{*this};
  if (!assent.empty()) encoded.assent = assent - yes;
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
  Bitmap assenting = tally.yes;
  assenting.merge(tally.assent);
  if (is_majority(tally.vouched - roster.absent(), roster.voters()) &&
      ((tally.named & roster.voters()) - assenting).empty()) {
    return true;
  }
  const bool synced = is_majority(tally.yes - roster.absent(), roster.voters());
  const Bitmap& heard = synced ? assenting : tally.yes;
  return is_majority(tally.readable & heard, roster.voters()) && awaited(heard, roster).empty();
}

}  // namespace pset
