// Tells a program that keeps dying from one that has bad luck.
#pragma once

#include <vector>

#include "launch/policy/exit_cause.hpp"

namespace pset::launch {

class Crashes {
 public:
  // A world that lives this long has probably written a checkpoint.
  static constexpr Duration kLongLife = std::chrono::minutes(10);
  // Crashes of any kind end the job at this many times the limit.
  static constexpr uint32_t kUnlikeFactor = 4;

  // `limit` is for crashes that are alike: of one rank, or by one signal of the program's own
  // making.
  explicit Crashes(uint32_t limit) : limit_(limit) {}

  // Notes a crash that ended a world after `lifetime`. True if the job should end.
  [[nodiscard]] bool note(const Ending& crash, Duration lifetime);
  // The same for a failure that was put down to an outage. It is like no other.
  [[nodiscard]] bool note_doubt(Duration lifetime);
  void note_progress() { crashes_.clear(); }
  // Whether the crashes are several, and one more like the last would end the job.
  [[nodiscard]] bool is_last_chance() const;
  // Why the job ends, given what the last crash was.
  [[nodiscard]] std::string explain(std::string_view last) const;
  [[nodiscard]] size_t count() const { return crashes_.size(); }
  // For a launcher that takes this one's place, and may be the only one in its world.
  [[nodiscard]] std::vector<int64_t> pack() const;
  void inherit(const std::vector<int64_t>& packed);

 private:
  uint32_t limit_;
  std::vector<Ending> crashes_;
};

}  // namespace pset::launch
