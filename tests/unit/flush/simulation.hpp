// A chain of jobs in one folder, with the real Flusher, Schedule, Rescuer, Resumer, log rules and
// commit.
//
// Tasks are stopped before any call to the disk, and may go on in any later job. Notes are lost and
// come late, and nodes see old states of the log. After each change of the folder, a reader with no
// log must find a whole checkpoint. It must be of the history that ranks last went on from, and no
// older than the last that was reported as flushed, unless that was rejected or is on trial.
// When all launchers are told to leave, they must get the last commit onto the disk.
#pragma once

#include <cstdint>
#include <string>

namespace pset::flush {

struct Tally {
  uint64_t flushes = 0;
  uint64_t resumes = 0;
  uint64_t rejections = 0;
  uint64_t trials = 0;
  uint64_t rescues = 0;     // from which a later job has gone on
  uint64_t endings = 0;     // in which all launchers were told to leave
  uint64_t late_steps = 0;  // of tasks whose job is over
};

// Empty if all went right.
[[nodiscard]] std::string play(uint64_t seed, Tally& tally);

}  // namespace pset::flush
