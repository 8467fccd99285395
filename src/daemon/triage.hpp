// Sorts a daemon's messages by whether the job waits for them, and so whether they are worth
// copies.
#pragma once

#include <array>

#include "overlay/message.hpp"
#include "wire/copier.hpp"

namespace pset {

class Triage {
 public:
  // A reply names its wave only by id, so the waves that come in must be shown here.
  void note_received(const Message& message);
  // In a `large` job no quorum waits for any one leaf.
  [[nodiscard]] Haste haste_of(const Message& message, bool large = false) const;

 private:
  [[nodiscard]] Haste haste_of_reply(const Up& up, bool large) const;

  WaveId beat_;                   // the last routine one
  WaveId entry_;                  // the last Append that was no repeat
  std::array<WaveId, 4> rounds_;  // the last Appends and calls for votes
  size_t rounds_noted_ = 0;
};

// How long recent Beats took to find a quorum, if the message says.
[[nodiscard]] std::optional<Duration> beat_time_in(const Message& message);

}  // namespace pset
