// Everything that the committed log says about sets and processes. Every daemon keeps one.
#pragma once

#include <map>
#include <optional>

#include "base/bitmap.hpp"
#include "directory/blocks.hpp"
#include "directory/fault_memory.hpp"
#include "directory/flush_state.hpp"
#include "directory/history.hpp"
#include "directory/open_repairs.hpp"
#include "directory/process_table.hpp"
#include "directory/unfenced_nodes.hpp"
#include "directory/view.hpp"
#include "directory/world_table.hpp"

namespace pset {

class Directory {
 public:
  // Applies the next committed change. `time` is its entry's, since the Unix epoch. An error means
  // that the log is not one that a Planner wrote, and leaves the change half applied.
  [[nodiscard]] Result<> apply(Index index, Duration time, const Change& change);

  [[nodiscard]] const View& view() const { return view_; }
  // Nothing if the id has not attached.
  [[nodiscard]] std::optional<ProcessRecord> process(ProcessId id) const;
  // As the process gave them when it attached.
  [[nodiscard]] BootId boot_of(ProcessId id) const { return boots_.get(id); }
  [[nodiscard]] Family family_of(ProcessId id) const { return families_.get(id); }
  [[nodiscard]] const RunTable<Family>& families() const { return families_; }
  // It has attached as one of the layout's ranks, after that had been given up on.
  [[nodiscard]] bool is_latecomer(ProcessId id) const { return latecomers_.get(id) != 0; }
  // Family 0 never does.
  [[nodiscard]] bool has_died_out(Family family) const {
    return family != Family() && !family_sizes_.contains(family);
  }
  [[nodiscard]] std::vector<ProcessId> live_processes_on(NodeId node) const;
  [[nodiscard]] bool has_live_processes(NodeId node) const;
  // Whether it is a rank of its node's last block.
  [[nodiscard]] bool is_in_block(ProcessId id) const;
  // Spares included.
  [[nodiscard]] uint32_t live_count() const { return processes_.live_count(); }
  [[nodiscard]] uint32_t live_count_of(Family family) const;
  // Usable or not: see reserves.hpp.
  [[nodiscard]] uint32_t spare_count() const { return processes_.spare_count(); }
  // Of the sets that the layout has named.
  [[nodiscard]] const std::vector<std::string>& layout_names() const { return layout_names_; }
  // By name, of those of them for which it gives one.
  [[nodiscard]] const std::map<std::string, Family>& layout_families() const {
    return layout_families_;
  }
  // Null unless the set has no member left. Entries from before log format 5 don't tell.
  [[nodiscard]] const Emptied* emptied(const std::string& name) const;
  // The last such mark. It also counts as `lost` once a member of a deleted set has failed or been
  // put out since; if it is not `summed`, any process but a spare.
  [[nodiscard]] const std::optional<Disbanded>& disbanded() const { return disbanded_; }
  [[nodiscard]] bool held() const { return held_; }
  [[nodiscard]] const Bitmap& drained() const { return drained_; }
  // Those of them that a Swap has drained.
  [[nodiscard]] const Bitmap& suspects() const { return suspects_; }
  // As processes are told. From then on no set changes, but the status may be provisional.
  [[nodiscard]] const std::optional<End>& ended() const { return ended_; }
  // The job's one status, after which its daemons go.
  [[nodiscard]] const std::optional<End>& concluded() const {
    return job_status_.was_provisional() ? job_status_.conclusion() : ended_;
  }
  [[nodiscard]] const JobStatus& job_status() const { return job_status_; }
  [[nodiscard]] const OpenRepairs& open_repairs() const { return open_repairs_; }
  [[nodiscard]] const UnfencedNodes& unfenced() const { return unfenced_; }
  // Each node's last DeclareKeeper.
  [[nodiscard]] const std::map<NodeId, Address>& keepers() const { return keepers_; }
  // As launchers have declared them. It is empty once the layout's sets all exist.
  [[nodiscard]] const std::map<NodeId, uint32_t>& slot_counts() const { return slot_counts_; }
  // The last value that a meeting on this name agreed on, or that was kept for it, whether or not
  // its set has been deleted since; PSET_NO_VALUE if there is none.
  [[nodiscard]] int64_t kept_value(const std::string& name) const;
  // The same, but only from a Keep, whatever meetings have agreed on since.
  [[nodiscard]] std::optional<int64_t> committed_value(const std::string& name) const;
  // The same, if it was kept for that very version.
  [[nodiscard]] std::optional<int64_t> committed_value(const SetName& set) const;

  // ---- Worlds: see world_table.hpp ----
  [[nodiscard]] bool declares_worlds() const { return worlds_.is_declared(); }
  // By name, the ended ones too.
  [[nodiscard]] const std::map<std::string, WorldRecord>& worlds() const {
    return worlds_.records();
  }
  // Null if there is none of that name.
  [[nodiscard]] const WorldRecord* world(const std::string& name) const {
    return worlds_.find(name);
  }
  // The declared world, not yet ended, in which the slot has a rank or has left one vacant.
  [[nodiscard]] const WorldRecord* world_of(ProcessId slot) const { return worlds_.of(slot); }
  // The unended worlds with a live slot on the node, by name. An undeclared one is on every node.
  [[nodiscard]] std::vector<const WorldRecord*> worlds_on(NodeId node) const;
  // The first to end with a status other than 0; null if none has.
  [[nodiscard]] const WorldRecord* first_failed_world() const { return worlds_.first_failed(); }
  // Whether each set is a declared world, so that world_of() finds all sets that a process is in.
  [[nodiscard]] bool has_only_worlds() const {
    return declares_worlds() && layout_.sets.empty() && view_.totals().sets == worlds_.unended();
  }
  // Whether any world has a debt to the disk: see FlushState::owes().
  [[nodiscard]] bool owes_flush() const;
  [[nodiscard]] const WorldTable& world_table() const { return worlds_; }
  // The world of a job that declares none. In any other job it is an empty record.
  [[nodiscard]] const WorldRecord& only_world() const { return worlds_.only(); }
  // Call it after decoding a snapshot, which may have its one world in the fields of log format 7.
  void upgrade();

  // Any committed version, rebuilt from a bounded number of entries. PSET_NOT_YET if the version is
  // above the name's last, and PSET_NOT_FOUND if the name has never been used.
  using ReadBatch = History::ReadBatch;
  [[nodiscard]] Result<SetPointer> history(const SetName& set, const ReadBatch& read) const;

  // ---- What a new coordinator needs to plan as the last one would have ----
  [[nodiscard]] const ProcessTable& processes() const { return processes_; }
  [[nodiscard]] const FaultMemory& faults() const { return faults_; }
  [[nodiscard]] const Blocks& blocks() const { return blocks_; }
  // As remaining_layout() gives it, without its worlds, and without its sets once they all exist.
  [[nodiscard]] const Layout& layout() const { return layout_; }
  // Ids up to this one are kept for the layout's ranks.
  [[nodiscard]] uint32_t layout_ranks() const { return layout_ranks_; }
  [[nodiscard]] std::optional<Duration> first_attach_time() const { return first_attach_time_; }
  // The last in the line of spares that took over from `process`, or else itself. It is known only
  // while some of the layout's sets have yet to be made.
  [[nodiscard]] ProcessId heir(ProcessId process) const;
  // The last entry that holds the outcome of any request.
  [[nodiscard]] Index last_outcome() const { return last_outcome_; }
  // The last that holds or resumes evictions.
  [[nodiscard]] Index last_hold() const { return last_hold_; }

 private:
  struct Values {
    int64_t last = PSET_NO_VALUE;
    std::optional<int64_t> committed;
    Version committed_in;
    PSET_ALL_FIELDS(last, committed, committed_in)
  };

  [[nodiscard]] Result<> apply_layout(Index index, Duration time, const Layout& whole);
  [[nodiscard]] Result<> apply_departed(const Departed& departed, Duration time);
  [[nodiscard]] Result<> apply_enlisted(const Enlisted& enlisted, Duration time);
  [[nodiscard]] Result<> apply_processes(const Change& change, Duration time);
  [[nodiscard]] Result<> apply_sets(const Change& change, Index index);
  void note_losses(const Change& change, Index index);
  void note_last_members(const Change& change);
  void apply_values(const Change& change);
  // The sets, as they are now, of the worlds to which the change gives a new version.
  [[nodiscard]] std::map<std::string, SetPointer> world_sets_in(const Change& change) const;
  [[nodiscard]] Result<> apply_worlds(Index index, Duration time, const Change& change,
                                      const std::map<std::string, SetPointer>& before);
  void apply_world_version(WorldRecord& world, const SetPointer& before);
  void apply_world_meeting(Index index, Duration time, const Met& met);
  [[nodiscard]] Result<> apply_controls(const Change& change);

  View view_;
  History history_;
  ProcessTable processes_;
  RunTable<BootId> boots_;
  RunTable<Family> families_;
  std::map<Family, uint32_t> family_sizes_;  // in live processes
  FaultMemory faults_;
  std::map<std::string, Values> values_;

  Layout layout_;
  uint32_t layout_ranks_ = 0;
  size_t layout_sets_made_ = 0;  // so many of the first all exist, or have existed
  std::map<ProcessId, ProcessId> successors_;
  std::optional<Duration> first_attach_time_;

  Index last_outcome_;
  Index last_hold_;
  bool held_ = false;
  Bitmap drained_;
  std::optional<End> ended_;
  std::vector<std::string> layout_names_;
  std::map<std::string, Emptied> emptied_;
  std::optional<Disbanded> disbanded_;
  RunTable<uint32_t> outlived_sets_;  // 1 for the last members of deleted sets
  std::optional<InputMark> input_;    // only for upgrade()
  std::map<std::string, Family> layout_families_;
  JobStatus job_status_;
  std::map<NodeId, uint32_t> slot_counts_;
  Blocks blocks_;
  std::optional<MemoryCheckpoint> in_memory_;  // only for upgrade()
  Bitmap suspects_;
  WorldState world_;                           // only for upgrade()
  std::optional<WorldCheckpoint> checkpoint_;  // only for upgrade()
  std::optional<WorldCheckpoint> on_disk_;     // only for upgrade()
  std::map<NodeId, Address> keepers_;
  OpenRepairs open_repairs_;
  RunTable<uint32_t> latecomers_;  // 1 for each
  UnfencedNodes unfenced_;
  FlushState flush_;  // only for upgrade()
  WorldTable worlds_;

 public:
  // Snapshots store it in this form, so add members only at the end.
  PSET_ALL_FIELDS(view_, history_, processes_, boots_, families_, family_sizes_, faults_, values_,
                  layout_, layout_ranks_, layout_sets_made_, successors_, first_attach_time_,
                  last_outcome_, last_hold_, held_, drained_, ended_, layout_names_, emptied_,
                  disbanded_, outlived_sets_, input_, layout_families_, job_status_, slot_counts_,
                  blocks_, in_memory_, suspects_, world_, checkpoint_, on_disk_, keepers_,
                  open_repairs_, latecomers_, unfenced_, flush_, worlds_)
};

}  // namespace pset
