// Tells when a rank that waits on revoked communicators will never get out.
//
// That nothing moves proves it only while the peers can answer. They can't during an interruption:
// an outage, a `pset hold`, or a stop of this process. TCP doubles its wait at each unanswered try,
// so a transfer may go on only as long after an interruption as that has lasted. The receiver's
// socket does not show this, so it is reckoned from the clock.
#pragma once

#include <algorithm>
#include <chrono>

namespace pset::mpi {

class Standstill {
 public:
  using Clock = std::chrono::steady_clock;

  static constexpr Clock::duration kShortestLimit = std::chrono::seconds(15);
  static constexpr Clock::duration kLongestBackoff = std::chrono::seconds(120);  // TCP_RTO_MAX

  // An interruption has lasted from `from` to `until`. A long one may be told in pieces.
  void note_interruption(Clock::time_point from, Clock::time_point until) {
    // TCP may have made no try since the last one, and its wait then goes on growing.
    if (from > retries_due_by_) interrupted_from_ = from;
    interrupted_until_ = until;
    retries_due_by_ = until + std::min(until - interrupted_from_, kLongestBackoff);
    reset();
  }
  [[nodiscard]] Clock::time_point interrupted_until() const { return interrupted_until_; }
  [[nodiscard]] bool is_excused(Clock::time_point now) const { return now <= retries_due_by_; }

  // The program has waited for `turn`, and nothing has moved.
  void add(Clock::time_point now, Clock::duration turn) {
    if (!is_excused(now)) length_ += turn;
  }
  void reset() { length_ = {}; }
  [[nodiscard]] Clock::duration length() const { return length_; }

  // A peer that is frozen or cut off is evicted within `silence_limit`, which frees this rank.
  [[nodiscard]] bool is_hopeless(Clock::duration silence_limit) const {
    return length_ > std::max(kShortestLimit, silence_limit);
  }

 private:
  Clock::time_point interrupted_from_;
  Clock::time_point interrupted_until_;
  Clock::time_point retries_due_by_;
  Clock::duration length_{};
};

}  // namespace pset::mpi
