// Where a repair's time went, by its coordinator's clock. Only readers of the log use it.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.hpp"

namespace pset {

struct RepairStages {
  // Each stage begins when the one before it ends.
  enum Stage : uint8_t {
    kSilence,   // from the first Beat that a node left unanswered, until the verdict
    kBurst,     // the wait for more deaths
    kQueue,     // the wait for a round that was under way
    kAlarm,     // the wait for early arrivals
    kCommit,    // the round that makes the versions
    kArrivals,  // the wait for the other members of the first meeting to hold on one of those
    kOutcome,   // the round that logs that meeting
    kStages
  };
  static constexpr std::array<const char*, kStages> kNames{"silence", "burst",    "queue",  "alarm",
                                                           "commit",  "arrivals", "outcome"};

  Epoch epoch;                    // that the repair made
  std::vector<Duration> times;    // of the stages that have ended; 0 for one that was not needed
  std::optional<NodeId> slowest;  // its arrival completed the meeting

  [[nodiscard]] bool valid() const;
  PSET_FIELDS(epoch, times, slowest)
};

// For Entry::stages. A later entry's record of a repair replaces an earlier one's.
[[nodiscard]] std::optional<std::string> encode_stages(std::vector<RepairStages> repairs);
// Malformed bytes give none, since the job's state does not depend on them.
[[nodiscard]] std::vector<RepairStages> decode_stages(const std::optional<std::string>& bytes);

}  // namespace pset
