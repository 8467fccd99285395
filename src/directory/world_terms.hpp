// What a layout or `pset start` declares about a world. The log never holds a command.
#pragma once

#include <optional>
#include <string>

#include "base/runs.hpp"

namespace pset {

// Each limit that a world has wins over the launcher's flag of the same name.
struct WorldLimits {
  std::optional<uint64_t> keep;  // in bytes for each rank; 0 keeps no checkpoints in memory
  std::optional<uint32_t> max_crashes;
  std::optional<Duration> retry_for;
  std::optional<std::string> restart_on;  // as the flag takes it: "1,70-79" or "any"
  std::optional<Duration> progress_limit;
  std::optional<std::string> progress_file;
  bool operator==(const WorldLimits&) const = default;
  PSET_FIELDS(keep, max_crashes, retry_for, restart_on, progress_limit, progress_file)
};

struct WorldTerms {
  std::string set;      // whose versions are the world's attempts; it is the world's name too
  std::string program;  // a name given to --program; empty for the command after --
  std::optional<uint32_t> copy;  // for PSET_WORLD_COPY
  std::string parameter;         // for PSET_WORLD_PARAMETER
  bool service = false;          // the job does not wait for this world's end
  bool ends_job = false;         // if the world fails: on_error = "end-job"
  WorldLimits limits;
  std::string group;  // the world or [[world]] that it is a copy of, or is like; otherwise empty
  std::string model;  // if it is like another: the world whose programs it has
  bool operator==(const WorldTerms&) const = default;
  PSET_FIELDS(set, program, copy, parameter, service, ends_job, limits, group, model)
};

// When a job that declares worlds ends.
enum class JobEnd : uint8_t {
  kAfterWorlds,  // once all worlds but services have ended
  kOnRequest     // only by `pset end`, pset_end, or the failure of a world that `ends_job`
};

}  // namespace pset
