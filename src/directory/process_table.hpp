// Every process that the job has had, in 16 bytes each.
#pragma once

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
  // Each fails, and changes nothing, if the process is not in a state that allows it.
  [[nodiscard]] Result<> attach(const Attached& attached);
  [[nodiscard]] Result<> depart(ProcessId id, Cause cause);
  [[nodiscard]] Result<> enlist(ProcessId spare);

  // Nothing if the id has not attached.
  [[nodiscard]] std::optional<ProcessRecord> find(ProcessId id) const;
  [[nodiscard]] bool is_live(ProcessId id) const { return row(id).live(); }
  [[nodiscard]] bool is_spare(ProcessId id) const { return row(id).state == State::kSpare; }
  // It has neither attached nor been given up on.
  [[nodiscard]] bool is_unused(ProcessId id) const { return row(id).state == State::kUnused; }
  // Why it is out of the job, if it is.
  [[nodiscard]] std::optional<Cause> departure(ProcessId id) const;
  // No id above this one has been used.
  [[nodiscard]] ProcessId highest() const { return highest_; }

  // In rising order.
  [[nodiscard]] std::vector<ProcessId> live_on(NodeId node) const;
  [[nodiscard]] uint32_t live_count_on(NodeId node) const;
  [[nodiscard]] uint32_t live_count() const { return live_count_; }
  [[nodiscard]] uint32_t spare_count() const { return spare_count_; }

 private:
  enum class State : uint8_t { kUnused, kSpare, kWorker, kDeparted, kNeverCame };
  struct Row {
    Label label;
    ProcessId next;  // in its node's chain
    uint16_t node = 0;
    State state = State::kUnused;
    Cause cause{};
    [[nodiscard]] bool live() const { return state == State::kSpare || state == State::kWorker; }
  };
  // A node's processes, linked through their rows. The dead are unlinked once they are the
  // majority.
  struct Chain {
    ProcessId first;
    uint32_t live = 0;
    uint32_t dead = 0;
  };

  [[nodiscard]] Row row(ProcessId id) const { return rows_.get(id); }
  [[nodiscard]] Result<> claim(ProcessId id, const Row& fresh);
  void unlink_dead(Chain& chain);

  IdTable<Row> rows_;
  ProcessId highest_;
  std::vector<Chain> chains_;
  uint32_t live_count_ = 0;
  uint32_t spare_count_ = 0;
};

}  // namespace pset
