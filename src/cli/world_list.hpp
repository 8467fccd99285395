// A job's worlds, as commands find, name and list them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/daemons.hpp"
#include "cli/output.hpp"

namespace pset::cli {

enum class WorldPhase : uint8_t {
  kStarting,
  kRunning,
  kRestarting,
  kHung,
  kShort,     // it has vacant ranks, and waits for spares
  kFlushing,  // it has ended, and its last checkpoint is on its way to the disk
  kFinished,
  kFailed,
  kStopped  // by the job's end
};
[[nodiscard]] const char* to_text(WorldPhase phase);
[[nodiscard]] WorldPhase phase_of(const WorldRecord& world, bool job_has_ended, bool is_short);

// What `pset wait --world` gives. A declared world that the job's end cuts off has not succeeded,
// unless it is a service.
[[nodiscard]] std::optional<End> end_of(const WorldRecord& world, const std::optional<End>& job);
// "member.07 failed with status 3: ...". The world must have its own end.
[[nodiscard]] std::string explain_end(const WorldRecord& world);
// Whether the name is the world's own, or that of the [[world]] of which it is a copy.
[[nodiscard]] bool answers_to(const WorldRecord& world, const std::string& name);

[[nodiscard]] Failure no_declared_worlds();
// With a suggestion, if there is a likely one.
[[nodiscard]] Failure unknown_world(const std::string& name,
                                    const std::vector<WorldRecord>& worlds);
// The daemon's status with all worlds. Unless the job has ended, that needs a quorum, and it is no
// older than this call.
[[nodiscard]] admin::Status latest_worlds(const Daemon& daemon);
// Fails unless the status has a world of that name.
[[nodiscard]] const WorldRecord& world_in(const admin::Status& status, const std::string& name);

// What the sets say of a world that has not ended.
struct WorldPlace {
  uint32_t ranks = 0;
  std::string vacant;  // as ranges
  std::optional<Bitmap> nodes;
};

// A row of `pset worlds`.
[[nodiscard]] Json describe_world(const WorldRecord& world, const WorldPlace& place,
                                  bool job_has_ended, const std::optional<End>& job);
// The column of nodes is there if the rows have that key.
[[nodiscard]] std::string table_of_worlds(const Json& rows);
// "46 running, 3 short, 1 failed". Some of the worlds in `named_state` follow its count.
[[nodiscard]] std::string count_by_state(const Json& rows, std::string_view named_state = "");
// The whole seconds since that time in the log.
[[nodiscard]] int64_t seconds_since(Duration time);
// "1:02:03".
[[nodiscard]] std::string clock_text(int64_t seconds);

}  // namespace pset::cli
