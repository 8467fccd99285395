// The one rule that decides elections, commits and 'latest'.
#pragma once

#include <optional>
#include <vector>

#include "agreement/arp_waits.hpp"
#include "agreement/roster.hpp"
#include "agreement/wave.hpp"
#include "base/bitmap.hpp"

namespace pset {

// An answer to a Vote, from a daemon whose log ends in another roster than the candidate's. It
// counts only if the candidate's has this incarnation in the seat.
struct Ballot {
  NodeId node;
  Incarnation incarnation;
  bool yes = false;
  bool standing = false;
  bool readable = false;
  bool no = false;
  bool vouched = false;
  bool assent = false;

  auto operator<=>(const Ballot&) const = default;
  static constexpr bool kPacked = true;
  [[nodiscard]] bool valid() const { return node.value < kMaxNodes; }
  PSET_FIELDS(node, incarnation, yes, standing, readable, no, vouched, assent)
};

// Replies to one wave. Tallies of different waves are never merged.
struct Tally {
  Bitmap alive;
  Bitmap yes;
  Bitmap standing;                      // said yes, in good standing
  Bitmap readable;                      // said yes or assented, with a readable log
  Bitmap no;                            // will never say yes to this wave
  Term term;                            // the highest that any of them has seen
  std::vector<Admission> incarnations;  // of yeses to a Census or Vouch; for Grant::unlisted
  Bitmap vouched;                       // said yes, with an operator's word for its disk
  Bitmap named;                         // by those words, as having answered the operator
  Bitmap ailing;                // answer, but are stuck behind the log, or wait to be admitted
  std::vector<Ballot> ballots;  // in rising order
  Bitmap voteless;              // answer a PreVote, Vouch or Beat, but can't write their logs
  // For a Vouch: the best log of those who said yes, and of the voteless.
  LogPosition best;
  LogPosition best_voteless;
  Bitmap diverged;  // for a PreVote: hold other entries as committed than the candidate does
  Bitmap assent;    // would say yes, but their disks have yet to take the write
  Bitmap current;   // for a Beat: lack only history, and their processes wait for none of it
  Bitmap stopping;  // for a Beat: have been signalled, and would like to exit
  // For a Beat that tells of a wait for leases: extend none for slots ousted up to its `upheaval`.
  std::optional<Bitmap> cleared;  // absent, and so no cost, in all other replies
  std::optional<Bitmap> torn;  // for a Vote: have dropped a last record, and are not admitted yet
  std::optional<Bitmap> diskless;     // for a Census: have their logs in memory
  std::optional<ArpWaits> arp_waits;  // for a Beat that asks for them
  // For a Beat that bars seats: have lately extended none of their leases, and will extend none.
  std::optional<Bitmap> barring;
  std::optional<Duration> quiet;  // for a Vote: none of them had answered a Beat for so long

  // As it is sent. The first four bitmaps are nearly always equal, so three say how they differ.
  struct Encoded;
  [[nodiscard]] Encoded encoded() const;
  [[nodiscard]] static Tally decoded(Encoded encoded);

  // Whether `other` held any news.
  bool merge(const Tally& other);
  // With the ballots that count, by the candidate's last roster.
  [[nodiscard]] Tally with_ballots(const Roster& roster) const;
  // Less the operator's word, and with torn logs as lost ones. A quorum of that loses no commit.
  [[nodiscard]] Tally without_risks() const;
  [[nodiscard]] Turnout turnout() const {
    return {alive.count(), standing.count(), readable.count()};
  }
  [[nodiscard]] bool valid() const {
    return term.value < kMaxCounter && is_clock_reading(quiet.value_or(Duration()));
  }
  PSET_FIELDS(alive, yes, standing, readable, no, term, incarnations, vouched, named, ailing,
              ballots, voteless, best, best_voteless, diverged, assent, current, stopping, cleared,
              torn, diskless, arp_waits, barring, quiet)
};
struct Tally::Encoded : Tally {};

[[nodiscard]] constexpr size_t majority_of(size_t voters) { return voters / 2 + 1; }
[[nodiscard]] bool is_majority(const Bitmap& some, const Bitmap& voters);

// How many of so many voters a restart can do without, if they are absent.
[[nodiscard]] constexpr uint32_t absence_limit(uint32_t voters) { return voters / 10; }

// A majority in good standing and not absent; or else everyone who is not absent, and all but the
// absence limit, among them a majority with a readable log; or else a majority for which an
// operator has vouched, and all who answered the operator.
//
// Any restarted daemon's disk may be old, so a commit may survive on one disk alone. The second
// case therefore hears from every seat that a commit could have rested on. Beside a majority that
// has synced and is not absent, the rest need only assent: an assent that a restart undoes was
// given in the same wave as a sound disk's yes, and every later restart must hear that disk.
[[nodiscard]] bool is_quorum(const Tally& tally, const Roster& roster);
// The seats that the second case still lacks: those that are not absent, or if there are none and
// too many are absent, those.
[[nodiscard]] Bitmap awaited(const Bitmap& heard, const Roster& roster);

}  // namespace pset
