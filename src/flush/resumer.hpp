// One node's part in starting a world that has no checkpoint in memory. It reads no clock and makes
// no system call.
//
// Rank 0's node reads the newest index, and the log passes its list on. All nodes then read the
// first checkpoint. If one of them finds damage, a second node reads the same files, and only if
// that agrees do all go on to the next checkpoint. Rank 0's node writes the world's own index, and
// only then do ranks start. Any other trouble gives nothing up: the node tries again.
#pragma once

#include "flush/effects.hpp"

namespace pset::flush {

// A world, as one node has it.
struct Start {
  Version world;
  uint32_t size = 0;
  std::vector<uint32_t> ranks;  // of this node, rising
  bool is_last_chance = false;  // one more crash would end the job
  Origin origin;
};

class Resumer {
 public:
  static constexpr Duration kRetryPause = std::chrono::milliseconds(500);
  // After trouble that lasts so long, the node asks to be swapped for a spare.
  static constexpr Duration kPatience = std::chrono::seconds(3);
  // A checkpoint whose files give errors for so long, while the index can be read, is passed over.
  static constexpr Duration kLongestUnreadable = std::chrono::seconds(30);

  // A world that finds no checkpoint waits so long to hear whether most nodes see its folder.
  static constexpr Duration kLongestVote = std::chrono::seconds(30);

  Resumer(Options options, Start start) : options_(std::move(options)), start_(std::move(start)) {}

  void progressed() { task_.progressed(); }
  void finished(Result<Findings> outcome) { task_.finished(std::move(outcome)); }
  void must_stay() { must_stay_ = true; }
  [[nodiscard]] std::vector<Effect> step(const Facts& facts);

  // The world's last commit is flushed first, since its copies go once the world starts.
  [[nodiscard]] bool needs_flush() const { return is_root() && !is_over_; }

 private:
  enum class Stage : uint8_t { kNone, kSurveying, kReading, kChecking, kAdopting };
  // Tells one task from the next.
  struct Step {
    Stage stage = Stage::kNone;
    uint64_t serial = 0;
    uint32_t position = 0;
    uint32_t rank = 0;        // the first of those in doubt
    bool is_refuted = false;  // this node's own doubt
    bool operator==(const Step&) const = default;
  };

  [[nodiscard]] bool is_root() const { return start_.ranks.at(0) == 0; }
  void choose(const Facts& facts);
  [[nodiscard]] bool sees_shared_folder(const Facts& facts, bool has_checkpoints);
  void follow(const Facts& facts, const Resume& resume);
  void read(const Facts& facts, const Resume& resume);
  void judge_alone(const Facts& facts, const Resume& resume, const Error& error);
  void check(const Facts& facts, const Resume& resume, const ReadInDoubt& doubt);
  void condemn(const Facts& facts, const Resume& resume, const Runs& ranks, const Error& error);
  void adopt(const Facts& facts, const Resume& resume);
  void start_ranks(const Facts& facts, const Resume& resume);
  // Runs the task unless it has run for that step. Returns its outcome, unless that is trouble.
  [[nodiscard]] std::optional<Result<Findings>> run(const Facts& facts, Step step, Task task);
  void note_trouble(const Facts& facts, const Error& error);
  void try_again(const Facts& facts);
  void complain(const std::string& why);
  void give_way(const Facts& facts, const std::string& why);
  [[nodiscard]] std::string describe(const Facts& facts, const Resume& resume,
                                     const Error& error) const;
  void end_job(int status, std::string reason);

  Options options_;
  Start start_;
  Step step_;
  TaskSlot task_;
  std::optional<uint64_t> replaced_;  // the serial of a choice whose index is no longer the newest
  std::optional<uint64_t> outdated_;  // the serial of a choice that must be made again
  std::string told_damage_;
  std::optional<Duration> troubled_since_;
  std::optional<Duration> awaits_vote_since_;
  std::optional<Duration> unreadable_since_;  // in this step
  Duration retry_at_{};
  Duration give_way_at_{};
  bool has_complained_ = false;
  bool must_stay_ = false;
  bool is_over_ = false;
  std::vector<Effect> effects_;
};

}  // namespace pset::flush
