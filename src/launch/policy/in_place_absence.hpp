// Finds ranks of the MPI library that hang with no communicators, as before their first rebuild.
// The Watchdog knows only of worlds, and none can begin without them.
#pragma once

#include <vector>

#include "launch/policy/hang_clock.hpp"
#include "local/rank_board.hpp"

namespace pset::launch {

class Latecomers {
 public:
  explicit Latecomers(Duration limit) : limit_(limit) {}

  // The ranks have run for `elapsed`. `awaited` says, by position, which of them a meeting needs.
  // Returns one that has stayed away for the limit since the node's last progress, once.
  [[nodiscard]] std::optional<uint32_t> pass(Duration elapsed, const std::vector<bool>& awaited,
                                             const ProgressMarks& marks, const RankBoard& board);
  void note_progress();
  // Until the limit; nothing while no rank is away.
  [[nodiscard]] std::optional<Duration> time_left() const;

 private:
  struct Absence {
    uint64_t rebuilds = 0;
    int64_t mark = 0;
    Duration length{};
  };

  Duration limit_;
  std::vector<Absence> absences_;
};

}  // namespace pset::launch
