// Parts that a leaving launcher gives to one that stays, while there is no world to fetch them.
#pragma once

#include "keep/store.hpp"
#include "keep/transfer.hpp"

namespace pset::keep {

// Succeeds if `peer` has the part afterwards. `stop` is as for a Link.
[[nodiscard]] Result<> deposit(const Identity& self, Address peer, const Store& store,
                               const Part& part, int stop);

// The side that stays. Any thread may call any method.
class Deposits {
 public:
  // `limit_bytes` is for one part.
  Deposits(Store& store, uint32_t slots, uint64_t limit_bytes)
      : store_(store), slots_(slots), limit_bytes_(limit_bytes) {}

  // A world lists the store once, at its start, and would never find a part that came later.
  void set_open(bool is_open);
  void serve(Link& link, const Deposit& offered);

 private:
  [[nodiscard]] bool make_room_for(CheckpointId id);
  [[nodiscard]] bool discard(const Part& part);
  [[nodiscard]] Result<> install(const std::filesystem::path& draft, const Part& part,
                                 Store::Entry entry);

  Store& store_;
  const uint32_t slots_;
  const uint64_t limit_bytes_;
  std::mutex turn_;   // one deposit at a time, so that no two count on the same room
  std::mutex mutex_;  // for the next, and the changes of the store that it allows
  bool is_open_ = true;
};

}  // namespace pset::keep
