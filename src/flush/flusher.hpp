// One node's part in flushing checkpoints from memory to disk. It reads no clock and makes no
// system call. directory/flush_state.hpp has the rules that the log keeps, and flush/schedule.hpp
// says when a flush begins.
//
// Any node may take any step, so the loss of none stops a flush. The one that runs rank 0 acts at
// once, and the others wait for their turn, so that thousands don't ask for the same.
#pragma once

#include <map>

#include "flush/schedule.hpp"

namespace pset::flush {

class Flusher {
 public:
  // With no claim, and ranks still unwritten, a flush fails after so long.
  static constexpr Duration kPatience = std::chrono::seconds(10);
  // A second copy is written if the first is not claimed for so long.
  static constexpr Duration kGuestDelay = std::chrono::seconds(1);
  // A claim lapses when its node has not answered the coordinator for so long.
  static constexpr Duration kLapse = std::chrono::seconds(3);
  // The same commit's failure is told again only after so long.
  static constexpr Duration kTellingInterval = std::chrono::minutes(1);

  // `word` is random, and goes into folders' names.
  Flusher(Options options, std::string word)
      : options_(std::move(options)), word_(std::move(word)), schedule_(options_) {}

  // Asks for a flush of that commit or a later one, until FlushState::has_flushed() can tell.
  void ask(CheckpointId id, uint64_t since) { schedule_.ask(id, since); }
  // Has that commit flushed at once, and again after each failure, once the log has it.
  void hurry(CheckpointId id) { schedule_.hurry(id); }
  void progressed() { task_.progressed(); }
  void finished(Result<Findings> outcome) { task_.finished(std::move(outcome)); }
  [[nodiscard]] std::vector<Effect> step(const Facts& facts, const Launcher& launcher);

  // Whether this node had a claim, or something to clear up, at the last step.
  [[nodiscard]] bool is_at_work() const { return claim_ || task_.is_running(); }
  // Whether a launcher that was leaving at the last step may not go yet.
  [[nodiscard]] bool must_stay() const { return is_at_work() || schedule_.is_awaited(); }

 private:
  // What this node has done in one flush.
  struct Share {
    uint64_t serial = 0;
    std::string folder;
    IndexName name;
    RankRanges failed;
    std::vector<std::string> files;
    bool has_committed = false;
    bool is_routine = true;
    std::optional<Duration> linked_at;   // when a commit first failed with kMayBeLinked
    Duration retry_at{};                 // of that commit
    std::optional<Duration> room_since;  // for a claim, while we have something to claim
    std::optional<Duration> idle_since;  // with no claim at all
    std::map<uint64_t, std::optional<Duration>> silent_since;  // by claim
  };

  void follow(const Facts& facts);
  void tell_of_trouble(const Facts& facts);
  void clear_up(const Facts& facts, const Share& share);
  void make_claim(const Facts& facts, const OpenFlush& open, const Launcher& launcher,
                  Share& share);
  void serve_claim(const Facts& facts, const OpenFlush& open, const ShareClaim& claim,
                   Share& share);
  void report(const Facts& facts, const OpenFlush& open, const ShareClaim& claim, Share& share);
  [[nodiscard]] bool retries_commit(const Facts& facts, const Error& error, Share& share);
  void watch_others(const Facts& facts, const OpenFlush& open, Share& share);
  template <class What>
  void submit(const Facts& facts, What what) {
    effects_.emplace_back(Submit{{facts.log.serial, std::move(what)}});
  }

  Options options_;
  std::string word_;
  Schedule schedule_;
  Duration turn_{};  // how long this node lets others go first
  std::optional<Duration> due_since_;
  std::optional<Share> share_;
  std::optional<uint64_t> claim_;  // that the task is for
  TaskSlot task_;

  uint64_t serial_ = 0;
  uint64_t seen_failure_ = 0;                              // its serial
  std::optional<std::pair<CheckpointId, Duration>> told_;  // of whose failure, and when
  bool had_given_up_ = false;
  std::vector<Effect> effects_;
};

}  // namespace pset::flush
