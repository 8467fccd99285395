// What a report says about a job: its faults and how long each took to mend, its versions, and the
// state of each node.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "agreement/entry.hpp"
#include "cli/history/lost_work.hpp"
#include "cli/history/recoveries.hpp"
#include "cli/history/slow_spells.hpp"
#include "cli/world_list.hpp"
#include "directory/repair_stages.hpp"

namespace pset::cli {

struct Fault {
  Duration time{};  // when the verdict was logged; the log can't know when the fault struck
  std::string what;
  uint64_t processes = 0;
  std::vector<std::string> versions;  // that it caused
  std::vector<std::string> hosts;
  std::vector<std::string> effects;  // on ranks
  Recovery recovery;
  std::optional<LostWork> lost;
  std::optional<Duration> outage;  // until a later MPI world's first progress
  RepairStages stages;
  size_t number = 0;                // its place among the job's faults
  std::vector<std::string> worlds;  // of those that the job declares, the ones that it struck

  // From the first sign of it until `time`.
  [[nodiscard]] Duration before_verdict() const;
  // From that sign until work went on, or at most until `last`.
  [[nodiscard]] std::pair<Duration, Duration> standstill(Duration last) const;
};

// An election, a change of the roster, an operator's action, the beginning or the end.
struct Milestone {
  Duration time{};
  std::string what;
};

struct Commit {
  Duration time{};
  int64_t checkpoint = 0;
  bool is_in_memory = false;  // or else the program has it on disk
};

// What a run's time went on. The four parts add up to 1.
struct TimeShares {
  double useful = 1;
  double redone = 0;
  double restarting = 0;
  double down = 0;
};

struct SetStory {
  std::vector<std::pair<Version, Duration>> times;
  uint32_t size = 0;  // of the last
  uint32_t vacancies = 0;
  bool deleted = false;
};

// In rising order of precedence, for a node to which several apply.
enum class NodeState { kHealthy, kIdle, kDrained, kRetired, kProcessFault, kSilent };

struct NodeStory {
  Host host;
  NodeState state = NodeState::kHealthy;
  bool retired = false;
  uint32_t faults = 0;  // processes that failed on it
};

// What only the story of one declared world has.
struct WorldStory {
  std::string name;
  WorldPhase phase = WorldPhase::kStarting;
  uint32_t ranks = 0;
  uint64_t restarts = 0;
};

// The story of a job, or of one world that it declares.
struct Chronicle {
  JobId job;
  Duration begin{};  // times count from the Unix epoch
  Duration last{};
  std::optional<End> end;
  std::string gap;  // why the log is not all of the job's, if it is not; then there is no verdict
  uint64_t attached = 0;
  uint64_t versions = 0;
  uint64_t meetings = 0;
  uint32_t spares_left = 0;  // usable ones
  uint32_t spares_unusable = 0;
  std::vector<std::string> problems;  // why the job is not whole at the log's end, if it is not
  std::optional<NodeId> coordinator;  // the last
  std::vector<Fault> faults;
  std::optional<Duration> planned_loss;                // work that drains and their like undid
  Duration down{};                                     // for up to so long the daemons were down
  std::map<std::string, std::vector<Commit>> commits;  // by set, in order
  std::vector<Milestone> milestones;
  std::vector<SlowStory> slow;
  std::map<std::string, SetStory> sets;
  std::vector<NodeStory> nodes;   // by NodeId
  std::vector<Chronicle> worlds;  // by name. They have no nodes, spares or worlds of their own
  std::optional<WorldStory> world;

  // Of the faults that were recovered from, in rising order.
  [[nodiscard]] std::vector<Duration> recoveries() const;
  [[nodiscard]] size_t unrecovered() const;
  // The last to come to the repair's meeting; empty if that is not known.
  [[nodiscard]] std::string slowest_host(const Fault& fault) const;
  // Of the faults and planned restarts for which it is known, if there are any. It is the sum of
  // the worlds' own, if the job declares some.
  [[nodiscard]] std::optional<Duration> lost_work() const;
  // The part of the run that went on outages, and on the work that their faults undid.
  [[nodiscard]] std::optional<double> share_of_faults() const;
  // The part of the run in which some node was named as slow. It overlaps the TimeShares.
  [[nodiscard]] double share_slow() const;
  // Faults whose recoveries overlap count once. Work that nothing shows to be lost is useful. In
  // this and in share_of_faults(), declared worlds count by their ranks and lifetimes.
  [[nodiscard]] TimeShares time_shares() const;
};

[[nodiscard]] Chronicle read_chronicle(const std::filesystem::path& dir);
// One world's story, with the job's nodes and spares. Fails with a suggestion for an unknown name.
[[nodiscard]] Chronicle narrow_to_world(Chronicle job, const std::string& name);

}  // namespace pset::cli
