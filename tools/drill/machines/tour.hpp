// Plays one machine's part of a plan, by the clock alone: no machine tells another what to do.
#pragma once

#include "plan/plan.hpp"

namespace pset::drill {

struct Tour {
  // ---- Since the Unix epoch ----
  Nanos launch{};
  Nanos start{};  // the scenario's time 0

  std::filesystem::path disks;    // the daemons' folder goes in here
  std::filesystem::path records;  // and the records' folder in here
  std::filesystem::path key;
  std::filesystem::path part;  // written at the end, however that comes
  bool keep = false;
};

// Called after `start`, it takes this machine to have lost its power: its daemons start on what
// their folders hold, its processes come as spares, and it plays on from there. Returns the exit
// code: 0 if the part was played to its end.
[[nodiscard]] int play_part(const Plan& plan, const Tour& tour);

}  // namespace pset::drill
