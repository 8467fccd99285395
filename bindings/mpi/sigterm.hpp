// Puts off a rank's death of SIGTERM, and its exit after that, while other ranks may be saving.
//
// These ranks are the members, so one death ends the world and refuses everybody's last commit.
// Nothing is hidden from the log: the rank really lives until its launcher lets it go.
#pragma once

#include "local/rank_board.hpp"

namespace pset::mpi {

// Once, before any thread is started. It catches SIGTERM only if the program has left it alone.
void put_off_death(RankBoard& shared, RankEntry& own);

// A thread's promise to call serve() a few times a second. While there is one, a rank that has had
// SIGTERM works on, and so still answers those that save. Without one it waits where it is.
class SigtermDuty {
 public:
  SigtermDuty();
  ~SigtermDuty();
  SigtermDuty(const SigtermDuty&) = delete;
  SigtermDuty& operator=(const SigtermDuty&) = delete;

  // Ends the process if its time has come. Gives SIGTERM to the program's own handler if another
  // node is leaving.
  void serve() const;
};

}  // namespace pset::mpi
