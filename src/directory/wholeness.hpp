// What a job lacks. Status, the metrics, `pset wait --stall` and the report all go by this.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "directory/directory.hpp"

namespace pset {

// What to record of a version that is about to be made, if it leaves its set without a member.
[[nodiscard]] std::optional<Emptied> emptied_by(const SetChange& change, const Directory& before);
// The same for a change that deletes sets. Their loss stands until another set's members change,
// meet or commit, which shows that the job has gone on without them.
[[nodiscard]] std::optional<Disbanded> disbanded_by(const Change& change, const Directory& before);

// It has had members, or was to have some, and now has no rank. A union never is.
[[nodiscard]] bool is_emptied(const Set& set, const Directory& directory);
// It lacks a process that failed or was put out. Members that leave are how a job finishes.
[[nodiscard]] bool is_damaged(const Set& set, const Directory& directory);
// The layout's sets that still wait for their ranks.
[[nodiscard]] std::vector<std::string> unformed_sets(const Directory& directory);

// Live processes other than spares.
[[nodiscard]] bool has_members_on(const Directory& directory, NodeId node);
// Whether the job fails if the node's supervisors never report: no spare would do their work again.
[[nodiscard]] bool may_hold_results(const Directory& directory, NodeId node);
// The job's status then.
[[nodiscard]] End loss_of_supervisor();

// Of a declared world. Its end deletes its set, or empties it if a union follows that. The planner
// ends a world in the entry that empties its set, so the view alone tells.
[[nodiscard]] bool has_world_ended(const View& view, std::string_view name);

// The world's set lacks a rank that it needs, so no attempt can begin.
[[nodiscard]] bool is_short(const WorldRecord& world, const Directory& directory);
// Some world that the job waits for is short, and so are all such worlds.
[[nodiscard]] bool are_all_worlds_short(const Directory& directory);

enum class Hindrance : uint8_t {
  kNone,
  kVacancy,     // a failed rank has no spare, or members wait at a meeting for one that has left
  kOnlySpares,  // no member is left, and some were lost
  kFinished     // no member is left, since all have left
};
// Why the job can't go on by itself. A set that has shrunk to nothing does not stop the others.
// It is `deserted` if no set has a member, and those who were taken out only wait as spares do.
// A job that declares worlds is hindered only by a vacancy, and only if all of them are short.
[[nodiscard]] Hindrance hindrance_of(const Directory& directory,
                                     const std::vector<StuckMeeting>& stuck, bool deserted = false);
[[nodiscard]] bool has_members(const View& view);

// The sets all of whose members were at a meeting on `name`: itself, and those that it follows.
[[nodiscard]] std::set<std::string> sets_within(const std::string& name, const View& view);

// If launchers have gone on without one of their world's sets, which faults shrank to nothing.
[[nodiscard]] std::optional<End> loss_of_a_program(const Directory& directory,
                                                   const WorldRecord& world);

// If a program gives that end with 0 when a launched world is over, and so can't write its
// results.
[[nodiscard]] std::optional<End> loss_of_world(const Directory& directory, const End& end);

}  // namespace pset
