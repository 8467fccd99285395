// One node's part in flushing checkpoints from memory to disk. It reads no clock and makes no
// system call. directory/flush_state.hpp has the rules that the log keeps.
//
// Any node may take any step, so the loss of none stops a flush. Those that hold rank 0's files act
// at once, and the others wait for their turn, so that thousands don't ask for the same.
#pragma once

#include <map>

#include "flush/effects.hpp"

namespace pset::flush {

// What this node has of the open flush's checkpoint, or else of the unflushed one.
struct Holding {
  std::vector<uint32_t> own;     // ranks that have run here
  std::vector<uint32_t> guests;  // second copies
};

class Flusher {
 public:
  // With no claim, and ranks still unwritten, a flush fails after so long.
  static constexpr Duration kPatience = std::chrono::seconds(10);
  // A second copy is written if the first is not claimed for so long.
  static constexpr Duration kGuestDelay = std::chrono::seconds(1);
  // A job that can't start a world for so long may be about to be requeued.
  static constexpr Duration kLongStandstill = std::chrono::seconds(30);
  static constexpr Duration kLongestRetryPause = std::chrono::minutes(1);
  // Each commit is flushed from so many of the slowest flushes before the allocation's end, and for
  // at least so long.
  static constexpr int kLastFlushes = 3;
  static constexpr Duration kShortestLastStretch = std::chrono::minutes(1);
  // A claim lapses after so many intervals without a renewal.
  static constexpr int kMissedRenewals = 5;

  // `word` is random, and goes into folders' names.
  Flusher(Options options, std::string word)
      : options_(std::move(options)), word_(std::move(word)) {}

  // Asks for a flush of that commit or a later one, until FlushState::has_flushed() can tell.
  void ask(CheckpointId id, uint64_t since) { asked_ = {id, since}; }
  void progressed() { task_.progressed(); }
  void finished(Result<Findings> outcome) { task_.finished(std::move(outcome)); }
  // With `need`, the last commit is flushed until it is settled for that occasion.
  [[nodiscard]] std::vector<Effect> step(const Facts& facts, const Holding& holding,
                                         std::optional<Occasion> need);

  // Whether this node had a claim, or something to clear up, at the last step.
  [[nodiscard]] bool is_at_work() const { return claim_ || task_.is_running(); }

 private:
  // What this node has done in one flush.
  struct Share {
    uint64_t serial = 0;
    std::string folder;
    IndexName name;
    Duration began_at{};
    RankRanges failed;
    std::vector<std::string> files;
    bool has_committed = false;
    bool is_routine = true;
    std::optional<Duration> room_since;  // for a claim, while we have something to claim
    std::optional<Duration> idle_since;  // with no claim at all
    std::map<uint64_t, std::pair<uint64_t, Duration>> renewals;  // by claim, and when they rose
  };

  void follow(const Facts& facts);
  void clear_up(const Facts& facts, const Share& share);
  [[nodiscard]] std::optional<Occasion> due(const Facts& facts, std::optional<Occasion> need) const;
  [[nodiscard]] bool is_near_the_end(const Facts& facts) const;
  void make_claim(const Facts& facts, const OpenFlush& open, const Holding& holding, Share& share);
  void serve_claim(const Facts& facts, const OpenFlush& open, const ShareClaim& claim,
                   Share& share);
  void report(const Facts& facts, const OpenFlush& open, const ShareClaim& claim, Share& share);
  void watch_others(const Facts& facts, const OpenFlush& open, Share& share);
  template <class What>
  void submit(const Facts& facts, What what) {
    effects_.emplace_back(Submit{{facts.log.serial, std::move(what)}});
  }

  Options options_;
  std::string word_;
  std::optional<std::pair<CheckpointId, uint64_t>> asked_;
  Duration turn_{};  // how long this node lets others go first
  std::optional<Share> share_;
  std::optional<uint64_t> claim_;  // that the task is for
  Duration renewed_at_{};
  TaskSlot task_;

  uint64_t serial_ = 0;
  uint64_t told_failure_ = 0;  // its serial
  Duration flushed_at_{};      // when a flush or a resume was last under way
  Duration slowest_{};         // of the flushes that this node has seen
  CheckpointId commit_;        // the last unflushed one
  Duration committed_at_{};
  Duration world_seen_at_{};  // running
  std::optional<Duration> due_since_;
  std::vector<Effect> effects_;
};

}  // namespace pset::flush
