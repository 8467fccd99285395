// The one rule that decides elections, commits and 'latest'.
#pragma once

#include <vector>

#include "agreement/wave.hpp"
#include "base/bitmap.hpp"

namespace pset {

// Replies to one wave. Tallies of different waves are never merged.
struct Tally {
  Bitmap alive;
  Bitmap yes;
  Bitmap standing;                      // said yes, in good standing
  Bitmap readable;                      // said yes, with a readable log
  Bitmap no;                            // will never say yes to this wave
  Term term;                            // the highest that any of them has seen
  std::vector<Admission> incarnations;  // of those who said yes to a census

  // Whether `other` held any news.
  bool merge(const Tally& other);
  [[nodiscard]] Turnout turnout() const {
    return {alive.count(), standing.count(), readable.count()};
  }
  [[nodiscard]] bool valid() const { return term.value < kMaxCounter; }
  PSET_FIELDS(alive, yes, standing, readable, no, term, incarnations)
};

[[nodiscard]] bool is_majority(const Bitmap& some, const Bitmap& voters);

// A majority in good standing; or else 90%, among them a majority with a readable log.
[[nodiscard]] bool is_quorum(const Tally& tally, const Bitmap& voters);

}  // namespace pset
