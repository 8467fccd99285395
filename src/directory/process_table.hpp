// Every process that the job has had. A cohort is stored and applied as one, so the table takes
// about two bytes for each process if a node's ranks are neighbours, and up to 25 if not.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "directory/change.hpp"
#include "directory/run_table.hpp"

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
  [[nodiscard]] Result<> release(ProcessId member);

  // Nothing if the id has not attached.
  [[nodiscard]] std::optional<ProcessRecord> find(ProcessId id) const;
  [[nodiscard]] bool is_live(ProcessId id) const { return has(states(id).live(), id); }
  [[nodiscard]] bool is_spare(ProcessId id) const { return has(states(id).spare, id); }
  // It has neither attached nor been given up on.
  [[nodiscard]] bool is_unused(ProcessId id) const { return !has(states(id).used(), id); }
  // The same, as a bit for each id of a word.
  [[nodiscard]] uint64_t unused_in(WordNumber word) const {
    return ~records_.states.get(word).used();
  }
  [[nodiscard]] bool are_live(const Run& ids) const;
  // Why it is out of the job, if it is.
  [[nodiscard]] std::optional<Cause> departure(ProcessId id) const {
    return has(states(id).gone, id) ? std::optional(records_.causes.get(id)) : std::nullopt;
  }
  // No id above this one has been used.
  [[nodiscard]] ProcessId highest() const { return highest_; }

  // In rising order.
  [[nodiscard]] std::vector<ProcessId> live_on(NodeId node) const;
  [[nodiscard]] std::vector<ProcessId> spares() const;
  // All that have ever attached. A cohort's `spare` means nothing here.
  void for_each_cohort(const std::function<void(const Cohort&)>& visit) const;
  // Calls `visit` with each stretch of one word's spares that share a node and a launch.
  void for_each_spare_run(const std::function<void(const Run&)>& visit) const;
  // live_on(), by words. Some of these may hold none of the node's processes any more.
  [[nodiscard]] const std::vector<WordNumber>& words_on(NodeId node) const {
    return tenants_.get(node).words;
  }
  [[nodiscard]] uint64_t live_bits_on(NodeId node, WordNumber word) const;
  [[nodiscard]] uint32_t live_count_on(NodeId node) const { return tenants_.get(node).live; }
  [[nodiscard]] uint32_t live_count() const { return live_count_; }
  [[nodiscard]] uint32_t spare_count() const { return spare_count_; }

 private:
  // A bit for each id of a word.
  struct States {
    uint64_t attached = 0;
    uint64_t gone = 0;  // or given up on, without ever attaching
    uint64_t spare = 0;

    [[nodiscard]] uint64_t live() const { return attached & ~gone; }
    [[nodiscard]] uint64_t used() const { return attached | gone; }
    bool operator==(const States&) const = default;
    [[nodiscard]] bool valid() const { return (spare & ~live()) == 0; }
    PSET_FIELDS(attached, gone, spare)
  };
  // What a cohort has in common.
  struct Origin {
    NodeId node;
    uint32_t launch = 0;
    uint32_t rank_less_id = 0;  // may wrap

    bool operator==(const Origin&) const = default;
    static constexpr bool kPacked = true;
    [[nodiscard]] bool valid() const { return node.value < kMaxNodes; }
    PSET_FIELDS(node, launch, rank_less_id)
  };
  // A node's live processes, and the words in which they are.
  struct Tenants {
    std::vector<WordNumber> words;  // rising
    uint32_t live = 0;
  };

 public:
  // All else follows from it.
  struct Encoded {
    IdTable<States, WordNumber> states;
    RunTable<Origin> origins;
    RunTable<Cause> causes;

    [[nodiscard]] bool valid() const;
    PSET_FIELDS(states, origins, causes)
  };
  [[nodiscard]] const Encoded& encoded() const { return records_; }
  [[nodiscard]] static ProcessTable decoded(Encoded encoded);

 private:
  [[nodiscard]] static bool has(uint64_t bits, ProcessId id) {
    return (bits >> place_in_word(id) & 1) != 0;
  }
  [[nodiscard]] const States& states(ProcessId id) const {
    return records_.states.get(word_of(id));
  }
  [[nodiscard]] Result<> check_free(ProcessId first, uint32_t count) const;
  // Calls `visit(const Origin&, uint64_t bits)` with each run of one origin among `bits`.
  template <class Visit>
  void for_each_origin(WordNumber word, uint64_t bits, Visit visit) const;
  void count_in(NodeId node, WordNumber word, uint32_t count);

  Encoded records_;
  IdTable<Tenants, NodeId> tenants_;
  ProcessId highest_;
  uint32_t live_count_ = 0;
  uint32_t spare_count_ = 0;
};

}  // namespace pset
