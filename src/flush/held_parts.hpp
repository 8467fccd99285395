// The parts that a flush can write: those in the store, and those that it has dropped meanwhile.
//
// A flush is granted for the last commit, and a node may hear of the next commit first. So each
// dropped part is held until the log shows that no flush needs it. Any thread may call any method.
#pragma once

#include <mutex>

#include "base/descriptor.hpp"
#include "directory/flush_state.hpp"
#include "keep/store.hpp"

namespace pset::flush {

class HeldParts {
 public:
  // It stays good wherever the folder is moved.
  struct Opened {
    Descriptor folder;
    keep::Store::Entry entry;
  };

  explicit HeldParts(keep::Store& store) : store_(store) {}

  void hold(const keep::Part& part, Time now);
  [[nodiscard]] bool is_empty() const;
  // Gives up the parts that no flush needs, and returns their folders, to be removed. The log was
  // read after `read_at`, and `logged` is its last commit.
  [[nodiscard]] std::vector<std::filesystem::path> release(const FlushState& log,
                                                           CheckpointId logged, Time read_at);

  [[nodiscard]] std::set<CheckpointId> checkpoints() const;
  [[nodiscard]] std::vector<uint32_t> ranks_of(CheckpointId id) const;
  [[nodiscard]] Result<Opened> open(const keep::Part& part) const;

 private:
  struct Held {
    std::filesystem::path folder;
    keep::Store::Entry entry;
    Time since;
  };

  keep::Store& store_;
  mutable std::mutex mutex_;
  std::map<keep::Part, Held> held_;
  uint64_t count_ = 0;
};

}  // namespace pset::flush
