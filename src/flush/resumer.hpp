// One node's part in starting a world that has no checkpoint in memory. It reads no clock and makes
// no system call.
//
// Rank 0's node reads the newest index, and the log passes its list on. All nodes then read the
// first checkpoint, or the next if any of them finds damage. Rank 0's node writes the world's own
// index, and only then do ranks start. Any other trouble gives nothing up: the node tries again.
#pragma once

#include "flush/effects.hpp"

namespace pset::flush {

// A world, as one node has it.
struct Start {
  Version world;
  uint32_t size = 0;
  std::vector<uint32_t> ranks;  // of this node, rising
  bool is_last_chance = false;  // one more crash would end the job
};

class Resumer {
 public:
  static constexpr Duration kRetryPause = std::chrono::milliseconds(500);
  // After trouble that lasts so long, the node asks to be swapped for a spare.
  static constexpr Duration kPatience = std::chrono::seconds(3);

  Resumer(Options options, Start start) : options_(std::move(options)), start_(std::move(start)) {}

  void progressed() { task_.progressed(); }
  void finished(Result<Findings> outcome) { task_.finished(std::move(outcome)); }
  void must_stay() { must_stay_ = true; }
  [[nodiscard]] std::vector<Effect> step(const Facts& facts);

  // The world's last commit is flushed first, since its copies go once the world starts.
  [[nodiscard]] bool needs_flush() const { return is_root() && !is_over_; }

 private:
  enum class Stage : uint8_t { kNone, kSurveying, kReading, kAdopting };
  // Tells one task from the next.
  struct Step {
    Stage stage = Stage::kNone;
    uint64_t serial = 0;
    uint32_t position = 0;
    bool operator==(const Step&) const = default;
  };

  [[nodiscard]] bool is_root() const { return start_.ranks.at(0) == 0; }
  void choose(const Facts& facts);
  void follow(const Facts& facts, const Resume& resume);
  void start_ranks(const Facts& facts, const Resume& resume);
  // Runs the task unless it has run for that step. Returns its outcome, unless that is trouble.
  [[nodiscard]] std::optional<Result<Findings>> run(const Facts& facts, Step step, Task task);
  void note_trouble(const Facts& facts, const Error& error);
  void end_job(int status, std::string reason);

  Options options_;
  Start start_;
  Step step_;
  TaskSlot task_;
  std::optional<uint64_t> outdated_;  // the serial of a choice that must be made again
  std::string told_damage_;
  std::optional<Duration> troubled_since_;
  Duration retry_at_{};
  Duration give_way_at_{};
  bool has_complained_ = false;
  bool must_stay_ = false;
  bool is_over_ = false;
  std::vector<Effect> effects_;
};

}  // namespace pset::flush
