// When one node has a flush begin, and when it gives a debt up. It reads no clock and makes no
// system call.
//
// A routine flush comes every --flush-every. While the copies in memory are in danger, each commit
// is flushed at once, and again soon after each failure. A node that waits for the debt gives it up
// only once flushes have failed for --flush-limit, or one has failed in a way that lasts.
#pragma once

#include <functional>
#include <set>

#include "flush/effects.hpp"

namespace pset::flush {

// What the node's launcher has, and what it is about.
struct Launcher {
  // The ranks of which it has that checkpoint's files, rising.
  std::function<std::vector<uint32_t>(CheckpointId)> ranks_of;
  std::vector<uint32_t> own_ranks;  // that have last run here, rising
  bool is_in_danger = false;        // it has been told to leave, or must for another reason
  bool is_leaving = false;          // its ranks are gone, and their seals are settled
  bool is_resuming = false;         // as Resumer::needs_flush()
  std::function<std::set<CheckpointId>()> checkpoints;  // of which it has any files
  CheckpointId committed;  // the last that it has heard of, also from other launchers
};

class Schedule {
 public:
  // A job that can't start a world for so long may be about to be requeued.
  static constexpr Duration kLongStandstill = std::chrono::seconds(30);
  static constexpr Duration kShortestRetryPause = std::chrono::seconds(1);
  static constexpr Duration kLongestRetryPause = std::chrono::minutes(1);
  // Each commit is flushed from so many of the slowest flushes before the allocation's end, and for
  // at least so long.
  static constexpr int kLastFlushes = 3;
  static constexpr Duration kShortestLastStretch = std::chrono::minutes(1);
  // A flush makes way for that of a commit which follows the launcher's signal: while ranks run if
  // it has done little, and then unless it has little left to do. That is this share of the slowest
  // flush or of the ranks, and it is also any flush that is this young.
  static constexpr int kLittleDivisor = 4;
  static constexpr Duration kYoungFlush = std::chrono::seconds(3);

  explicit Schedule(const Options& options) : every_(options.every), limit_(options.limit) {}

  // These two are described in Flusher.
  void ask(CheckpointId id, uint64_t since) { asked_ = {id, since}; }
  void hurry(CheckpointId id) { hurried_ = id; }

  // What the log should be told now, if anything.
  [[nodiscard]] std::variant<std::monostate, Occasion, FlushGivenUp> step(const Facts& facts,
                                                                          const Launcher& launcher);
  // Whether something on this node waited for the debt at the last step.
  [[nodiscard]] bool is_awaited() const { return urgency_ == Urgency::kAwaited && owes_; }

 private:
  enum class Urgency : uint8_t { kRoutine, kInDanger, kAwaited };

  void follow(const Facts& facts, const Launcher& launcher);
  [[nodiscard]] Urgency urgency_of(const Facts& facts, const Launcher& launcher) const;
  [[nodiscard]] bool replaces(const Facts& facts, const OpenFlush& open, const Launcher& launcher);
  [[nodiscard]] bool has_tried(const FlushState& log) const;
  [[nodiscard]] Duration retry_pause(const FlushState& log) const;
  [[nodiscard]] bool is_routine_due(const Facts& facts) const;

  Duration every_;
  Duration limit_;
  std::optional<std::pair<CheckpointId, uint64_t>> asked_;
  CheckpointId hurried_;

  Urgency urgency_ = Urgency::kRoutine;
  bool owes_ = false;
  uint64_t tries_after_ = 0;  // the serial of the last flush that was over when the urgency rose
  std::optional<Duration> failing_since_;  // with no success since, and while it is urgent
  std::optional<uint64_t> replaced_;       // the serial of that flush
  uint64_t serial_ = 0;
  Duration began_at_{};        // of that serial
  Duration flushed_at_{};      // when a flush or a resume was last under way
  Duration slowest_{};         // of the flushes that this node has seen
  Duration slowest_before_{};  // that serial
  CheckpointId commit_;        // the last unflushed one
  Duration committed_at_{};
  Duration world_seen_at_{};  // running
};

}  // namespace pset::flush
