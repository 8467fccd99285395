// Keeps the directory up with the committed log.
#pragma once

#include <vector>

#include "agreement/log.hpp"
#include "directory/applied_state.hpp"
#include "node/node.hpp"

namespace pset {

[[nodiscard]] Result<AppliedState> state_of(const Snapshot& snapshot);

class Applier {
 public:
  // `shared` is null, except in a simulation: see NodeConfig.
  Applier(Log& log, std::shared_ptr<AppliedDirectory> shared)
      : log_(log), state_(shared ? std::move(shared) : std::make_shared<AppliedDirectory>()) {}

  // Applies a slice of what is committed, so that a long replay doesn't hold up beats.
  [[nodiscard]] Result<> advance(Effects& effects);

  [[nodiscard]] Index index() const { return index_; }
  // No later entry has ended a version or a process, so none would change what a check says.
  [[nodiscard]] Index last_upheaval() const { return last_upheaval_; }
  // The log trusts entry 1 on sight, but only the next commit shows that a majority has it.
  [[nodiscard]] bool behind() const { return std::max(index_, Index(1)) < log_.commit(); }
  // Whether advance() has more to do without a further event.
  [[nodiscard]] bool busy() const { return behind() && !waiting_; }
  [[nodiscard]] const Directory& directory() const { return state_->directory; }
  [[nodiscard]] Result<SetPointer> history(const SetName& set);
  // Of the state in the last snapshot that it has taken.
  [[nodiscard]] size_t snapshot_bytes() const { return snapshot_bytes_; }

 private:
  [[nodiscard]] Result<Restored> restore(const Snapshot& snapshot);

  Log& log_;
  std::shared_ptr<AppliedDirectory> state_;
  Index index_;
  Index last_upheaval_;
  size_t snapshot_bytes_ = 0;
  bool waiting_ = false;  // for the next entry to come from the disk, or a peer
};

}  // namespace pset
