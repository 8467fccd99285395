// Whether a world's folder is the one that this job should go on from.
#pragma once

#include "base/codec.hpp"
#include "flush/disk.hpp"

namespace pset::flush {

// What is known of a world before its folder is read.
struct Origin {
  std::string array_index;   // of the scheduler's job array; empty if the job is in none
  std::string parameter;     // as in the world's terms
  bool has_flushed = false;  // an earlier run's log says so
  // What the world would be named if its group had more or fewer copies.
  std::vector<std::string> other_names;
  PSET_FIELDS(array_index, parameter, has_flushed, other_names)
};

// For a job's first look at the folder. Gives why the world must not use it, or an empty string
// once the folder is labelled as that world's. `above` is the folder of all worlds.
[[nodiscard]] Result<std::string> check_origin(Disk& disk, Disk& above, const Origin& origin);

// What tells the folder of all worlds from another of its name: see directory/folder_votes.hpp. It
// makes the mark if there is none yet.
[[nodiscard]] Result<std::string> mark_of(Disk& above);

}  // namespace pset::flush
