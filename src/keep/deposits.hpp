// Parts that a leaving launcher gives to one that stays, while there is no world to fetch them.
#pragma once

#include "keep/store.hpp"
#include "keep/transfer.hpp"

namespace pset::keep {

// Succeeds if `peer` has the part afterwards. `left` is as in a Deposit, and `stop` as for a Link.
[[nodiscard]] Result<> deposit(const Identity& self, Address peer, const Store& store,
                               const Part& part, Version left, int stop);

// The side that stays. Any thread may call any method.
class Deposits {
 public:
  // `limit_bytes` is for one part.
  Deposits(Store& store, uint32_t slots, uint64_t limit_bytes)
      : store_(store), slots_(slots), limit_bytes_(limit_bytes) {}

  // The one that has the store, if any.
  void set_world(std::optional<Version> world);
  void serve(Link& link, const Deposit& offered);

 private:
  [[nodiscard]] bool is_open_to(const Deposit& offered);
  [[nodiscard]] bool make_room_for(const Deposit& offered);
  [[nodiscard]] bool discard(const Part& part, const Deposit& offered);
  [[nodiscard]] Result<> install(const std::filesystem::path& draft, const Deposit& offered,
                                 Store::Entry entry);

  Store& store_;
  const uint32_t slots_;
  const uint64_t limit_bytes_;
  std::mutex turn_;             // one deposit at a time, so that no two count on the same room
  std::recursive_mutex mutex_;  // for the next, and the changes of the store that it allows
  std::optional<Version> world_;
};

}  // namespace pset::keep
