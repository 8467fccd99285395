// Parts that a launcher keeps of a world that does not run on its node. They come from one that is
// leaving, while there is no attempt to fetch them, or from a world's SpareBuddy.
#pragma once

#include "keep/settings.hpp"
#include "keep/store.hpp"
#include "keep/transfer.hpp"

namespace pset::keep {

// Succeeds if the peer has the part afterwards, and gives its checksum if it was sent. The link
// must just have been dialled.
[[nodiscard]] Result<std::optional<Checksum>> deposit(Link& link, const Store& store,
                                                      const Deposit& offered);
// The same on a link of its own. `stop` is as for a Link.
[[nodiscard]] Result<std::optional<Checksum>> deposit(const Identity& self, Address peer,
                                                      const Store& store, const Deposit& offered,
                                                      int stop);

// The side that stays. Any thread may call any method.
class Deposits {
 public:
  Deposits(const Settings& settings, Store& store) : settings_(settings), store_(store) {}

  // The one that has the store, if any.
  void set_world(std::optional<Version> world);
  [[nodiscard]] bool has_world();
  void serve(Link& link, const Deposit& offered);
  // The log has that commit, so earlier parts can go, unless a world has the store.
  void drop_before(CheckpointId committed);

 private:
  [[nodiscard]] bool is_open_to(const Deposit& offered);
  [[nodiscard]] bool drop_outdated_by(const Deposit& offered);
  [[nodiscard]] bool discard(const Part& part, const Deposit& offered);
  [[nodiscard]] Result<> install(const std::filesystem::path& draft, const Deposit& offered,
                                 Store::Entry entry);

  const Settings& settings_;
  Store& store_;
  std::recursive_mutex mutex_;  // for the next, and the changes of the store that it allows
  std::optional<Version> world_;
};

}  // namespace pset::keep
