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
  return news;
}

bool is_majority(const Bitmap& some, const Bitmap& voters) {
  return 2 * (some & voters).count() > voters.count();
}

bool is_quorum(const Tally& tally, const Bitmap& voters) {
  if (is_majority(tally.standing, voters)) return true;
  const bool nearly_all = 10 * (tally.yes & voters).count() >= 9 * voters.count();
  return nearly_all && is_majority(tally.readable, voters);
}

}  // namespace pset
