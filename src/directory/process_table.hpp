// Every process that the job has had, in 4 bytes each and 20 for each group of neighbours.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "directory/change.hpp"
#include "directory/id_table.hpp"

namespace pset {

// Contacts are not kept here: only processes read them, from shared memory.
struct ProcessRecord {
  NodeId node;
  Label label;
  bool live = false;
  bool spare = false;  // live, and waiting to take a place
};

class ProcessTable {
 public:
  // Each fails, and changes nothing, if a process is not in a state that allows it.
  [[nodiscard]] Result<> attach(const Cohort& cohort);
  [[nodiscard]] Result<> depart(ProcessId id, Cause cause);
  [[nodiscard]] Result<> enlist(ProcessId spare);

  // Nothing if the id has not attached.
  [[nodiscard]] std::optional<ProcessRecord> find(ProcessId id) const;
  [[nodiscard]] bool is_live(ProcessId id) const { return row(id).live(); }
  [[nodiscard]] bool is_spare(ProcessId id) const { return row(id).state == State::kSpare; }
  // It has neither attached nor been given up on.
  [[nodiscard]] bool is_unused(ProcessId id) const { return row(id).state == State::kUnused; }
  // Why it is out of the job, if it is.
  [[nodiscard]] std::optional<Cause> departure(ProcessId id) const {
    const Row found = row(id);
    return found.state == State::kUnused || found.live() ? std::nullopt
                                                         : std::optional(found.cause);
  }
  // No id above this one has been used.
  [[nodiscard]] ProcessId highest() const { return highest_; }

  // In rising order.
  [[nodiscard]] std::vector<ProcessId> live_on(NodeId node) const;
  [[nodiscard]] std::vector<ProcessId> spares() const;
  [[nodiscard]] uint32_t live_count_on(NodeId node) const;
  [[nodiscard]] uint32_t live_count() const { return live_count_; }
  [[nodiscard]] uint32_t spare_count() const { return spare_count_; }

 private:
  static constexpr uint32_t kNoGroup = UINT32_MAX;

  enum class State : uint8_t { kUnused, kSpare, kWorker, kDeparted, kNeverCame };
  struct Row {
    State state : 3 = State::kUnused;
    uint32_t group : 22 = 0;  // none if it never came
    Cause cause : 7 = Cause::kCrashed;
    [[nodiscard]] bool live() const { return state == State::kSpare || state == State::kWorker; }
  };
  // Processes of one node and one launch, whose ids are close together and all at the same distance
  // from their ranks. They may attach in any order, and other ids may lie between them.
  struct Group {
    ProcessId first;
    uint32_t launch = 0;
    uint32_t rank_less_id = 0;  // may wrap
    uint32_t next = kNoGroup;   // in its node's chain
    uint16_t node = 0;
    uint8_t span = 0;  // of its ids
    uint8_t live = 0;
    // Widens it to cover `other`, if the two can be one.
    [[nodiscard]] bool join(const Group& other);
  };
  // A node's groups. Those with nobody left are unlinked once they outnumber its live processes.
  struct Chain {
    uint32_t first = kNoGroup;
    uint32_t live = 0;
    uint32_t dead_groups = 0;
  };

  static_assert(sizeof(Row) == 4 && sizeof(Group) == 20);

  [[nodiscard]] Row row(ProcessId id) const { return rows_.get(id); }
  [[nodiscard]] Result<> check_free(ProcessId id) const;
  void unlink_dead(Chain& chain);

  IdTable<Row> rows_;
  std::deque<Group> groups_;
  ProcessId highest_;
  std::vector<Chain> chains_;
  uint32_t live_count_ = 0;
  uint32_t spare_count_ = 0;
};

}  // namespace pset
