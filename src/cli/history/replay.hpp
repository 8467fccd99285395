// A job's history, told by applying its log to a directory and a roster from the start.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "agreement/roster.hpp"
#include "cli/history/job_log.hpp"
#include "cli/history/moves.hpp"
#include "cli/history/worlds.hpp"
#include "directory/repair_stages.hpp"

namespace pset::cli {

enum class EventKind {
  kBegin,
  kVersion,    // one epoch
  kDeparture,  // of processes that were in no set
  kAttach,
  kMeeting,
  kElection,
  kRoster,
  kControl,  // hold, release, drain
  kValue,    // kept for later meetings
  kEnd,
  kWorld,     // why one of MPI has ended
  kExit,      // of tasks
  kLoss,      // of results or output
  kProgress,  // the first of an MPI world
  kSpeed      // a node is slow, or no longer
};
[[nodiscard]] const char* to_text(EventKind kind);

// Whether a process that departs for this cause has failed, as against leaving or being moved.
[[nodiscard]] bool is_fault(Cause cause);
[[nodiscard]] bool is_node_fault(Cause cause);

constexpr const char* kLauncher = "launcher";

struct Event {
  EventKind kind = EventKind::kBegin;
  Duration time{};  // since the Unix epoch
  Index index;
  const Change* change = nullptr;  // null for an event of the roster or of an election
  std::string why;
  std::string by;                 // "process 7", "launcher", "operator" or "coordinator"
  Bitmap nodes;                   // that it is about
  std::optional<NodeId> origin;   // where it was asked for
  std::optional<WorldEnd> world;  // with kWorld
  bool is_restart = false;        // with kRoster: the daemons of `nodes` have started again
  std::string about;  // the world, or the set with a kept value, if it is about just one
};

class Replay {
 public:
  explicit Replay(const std::filesystem::path& dir) : log_(dir) {}
  explicit Replay(JobLog log) : log_(std::move(log)) {}
  void warn_of_gap() const {
    if (!gap().empty()) progress(gap());
  }

  // Calls `visit` for each event in order, with its change already applied. Call it once.
  void run(const std::function<void(const Event&)>& visit);

  // As of the event that is being visited, or else of the log's end.
  [[nodiscard]] const Directory& directory() const { return directory_; }
  // The sets before a change that makes an epoch.
  [[nodiscard]] const View& before() const { return before_; }
  [[nodiscard]] const Roster& roster() const { return roster_; }
  [[nodiscard]] const std::string& gap() const { return log_.gap(); }
  [[nodiscard]] bool lacks_entries() const { return log_.lacks_entries(); }
  // Whether launchers have met on this name.
  [[nodiscard]] bool is_world(const std::string& name) const { return worlds_.has(name); }
  [[nodiscard]] const std::map<Epoch, RepairStages>& repairs() const { return repairs_; }
  // By entry, until when new ranks waited for the leases of those that it ousted.
  [[nodiscard]] const std::map<Index, Duration>& lease_ends() const { return lease_ends_; }
  [[nodiscard]] JobId job() const { return job_; }
  [[nodiscard]] std::optional<NodeId> coordinator() const;

  // Fails with a suggestion unless some version has had this name.
  void require_name(const std::string& name) const;
  // Any committed version.
  [[nodiscard]] SetPointer history(const SetName& set);
  // The nodes of these processes, of those that ever attached.
  [[nodiscard]] Bitmap nodes_of(const Runs& processes) const;
  [[nodiscard]] const std::string& host_of(NodeId node) const { return roster_.host(node).name; }
  [[nodiscard]] std::vector<std::string> hosts_of(const Bitmap& nodes) const;

  // Of the event that is being visited.
  [[nodiscard]] std::vector<Move> moves_in(const Event& event) const;
  // Its hosts and its cause: "nid003: process 3 on node 2 crashed".
  [[nodiscard]] std::string headline(const Event& event) const;
  // A clause for each of its moves: "ocean rank 2 moved from nid003 to nid007".
  [[nodiscard]] std::vector<std::string> effects(const Event& event) const;

 private:
  void note_leases(Index index, Duration time, const Change& change);
  [[nodiscard]] std::optional<NodeId> origin_of(const Change& change) const;
  [[nodiscard]] std::string author_of(const Change& change) const;
  [[nodiscard]] bool renews_world(const Change& change) const;
  [[nodiscard]] Bitmap nodes_leaving(const Change& change) const;
  [[nodiscard]] std::vector<Event> apply_to_roster(const Entry& entry);
  [[nodiscard]] std::vector<Event> explain(const Change& change) const;
  [[nodiscard]] Event explain_versions(const Change& change) const;
  [[nodiscard]] std::string explain_departures(const Change& change) const;

  JobLog log_;
  Directory directory_;
  View before_;
  Worlds worlds_;
  Roster roster_;
  std::map<Epoch, RepairStages> repairs_;
  std::map<Index, Duration> lease_ends_;
  Index leases_over_at_;
  JobId job_;
  Term term_;
  bool is_ended_by_launcher_ = false;  // the job's end has come from that of a declared world
};

// "ocean@7", or "ocean deleted".
[[nodiscard]] std::string to_text(const SetChange& change);

}  // namespace pset::cli
