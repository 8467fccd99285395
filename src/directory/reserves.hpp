// How many of a job's spares are of use, and why a rank is vacant.
#pragma once

#include <string>
#include <vector>

#include "directory/directory.hpp"

namespace pset {

enum class Unusable : uint8_t {
  kDrainedNode,
  kSilentNode,
  kOtherLaunch,  // every rank of their family needs another launch
  kOtherFamily   // no rank is of their family
};

struct UnusableSpares {
  Unusable why = Unusable::kDrainedNode;
  uint32_t count = 0;
  Bitmap nodes;
  PSET_FIELDS(why, count, nodes)
};

enum class Unfilled : uint8_t {
  kNoSpare,
  kSparesUnusable,  // those that are left are on drained or silent nodes
  kOtherLaunch,     // the usable ones of its family are all of another launch
  kCrashes,         // it has crashed too often, on too many nodes
  kLeft,            // its holder left for good; only a publish fills it
  kPending,         // a spare is there, and the next repair will use it
  kOtherFamily,     // the usable spares are all of another
  kCrashesThere,    // it has crashed too often, and takes a spare only where it has not
  kNobodyCame,      // it waits for its own process
  kTooFewSpares     // its world takes spares only if they make it whole
};

// Vacant ranks of one set that is not a union.
struct VacantRanks {
  SetName set;
  Runs ranks;
  Unfilled why = Unfilled::kNoSpare;
  Duration until{};  // for crashes: when the first one's bar loosens, since the Unix epoch
  PSET_FIELDS(set, ranks, why, until)
};

struct Reserves {
  uint32_t usable = 0;                   // spares
  std::vector<UnusableSpares> unusable;  // one for each reason that applies
  std::vector<VacantRanks> vacant;       // in order of name; one for each set and reason
  PSET_FIELDS(usable, unusable, vacant)
};

// `silent` are nodes that are known not to answer, but whose processes have not been evicted. This
// reads every process, and the lists of the sets that take spares.
[[nodiscard]] Reserves survey_reserves(const Directory& directory, Duration wall_time,
                                       const Bitmap& silent = {});

// To follow "3 spares are ", as in "on drained nodes".
[[nodiscard]] std::string_view to_string(Unusable why);
// A clause, such as "no spare is left".
[[nodiscard]] std::string_view to_string(Unfilled why);

}  // namespace pset
