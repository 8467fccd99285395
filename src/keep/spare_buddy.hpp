// Gives the parts of a world of one node their second copy, on a launcher outside the world.
//
// Such a world must not depend on a spare. So a checkpoint is committed with one copy if there is
// no spare, or none that takes it. A spare keeps the parts as deposits, and so already has them if
// it comes to take the node's place. Among many worlds, any other launcher counts as a spare here.
#pragma once

#include "keep/settings.hpp"
#include "keep/store.hpp"
#include "keep/transfer.hpp"

namespace pset::keep {

// Any thread may call any method.
class SpareBuddy {
 public:
  struct Outcome {
    Result<Checksum> checksum;  // it fails only if the part can't be read
    std::string complaint;      // for the user, if a spare has just been given up
  };

  SpareBuddy(const Settings& settings, Store& store, Version world)
      : settings_(settings), store_(store), world_(world) {}

  // `stop` is as for a Link.
  [[nodiscard]] Outcome copy(const Part& part, int stop);
  // Gives the best spare of the moment those ranks' parts of the committed checkpoint, unless it
  // has them. False if it may still lack some.
  [[nodiscard]] bool mend(const std::vector<uint32_t>& ranks, int stop);

 private:
  [[nodiscard]] std::optional<Address> choose(std::optional<CheckpointId> id);
  [[nodiscard]] Deposit offer_of(const Part& part) const;
  // False if another copy has done so already.
  [[nodiscard]] bool give_up(Address spare);

  const Settings& settings_;
  Store& store_;
  const Version world_;
  std::mutex mutex_;
  std::optional<CheckpointId> listed_for_;
  std::vector<Address> spares_;       // the best first
  std::map<Address, Time> given_up_;  // until then
};

}  // namespace pset::keep
