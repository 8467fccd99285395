// Gives a world's parts their second copy on a launcher outside the world, here called a spare. A
// world needs that if it has only one node, or if all of its nodes are in one rack.
//
// A spare keeps the parts as deposits. No call waits for one that the log has put out of the job.
#pragma once

#include "keep/launchers.hpp"
#include "keep/store.hpp"
#include "keep/transfer.hpp"

namespace pset::keep {

// Any thread may call any method. `stop` is as for a Link.
class SpareBuddy {
 public:
  // What becomes of a part that no spare takes.
  enum class Fallback : uint8_t { kNone, kDisk, kBuddy };

  SpareBuddy(const Settings& settings, Store& store, Version world)
      : settings_(settings), store_(store), world_(world) {}

  // Gives the part's checksum once a spare has it, and nothing if the job has no spare to ask.
  [[nodiscard]] Result<std::optional<Checksum>> copy(const Part& part, Fallback fallback, int stop);
  // The spare that took the part at its last copy().
  [[nodiscard]] std::optional<Address> holder_of(const Part& part) const;
  // Those that copy() would try, by a roster that may be a moment old. Nothing if that is unknown,
  // or the job has ended.
  [[nodiscard]] std::optional<std::vector<Address>> spares(bool has_buddies);
  [[nodiscard]] Result<Held> ask(Address spare, const List& list, int stop);

 private:
  // How a call to a spare has ended.
  enum class Ending : uint8_t { kByItself, kSilent, kEvicted };
  struct Failure {
    Time at;
    bool was_silent = false;
  };

  // Runs `talk` on a link to the spare. With `is_impatient` it waits only briefly for the link.
  [[nodiscard]] Ending call(Address spare, bool is_impatient, int stop,
                            const std::function<void(Result<Link>)>& talk);
  // `likely` may have our parts from an earlier attempt.
  [[nodiscard]] std::vector<Address> rank_spares(const Launchers& launchers, bool has_buddies,
                                                 std::set<Address> likely);
  [[nodiscard]] bool has_been_silent(Address spare) const;
  void note_holder(const Part& part, std::optional<Address> spare);

  const Settings& settings_;
  Store& store_;
  const Version world_;
  mutable std::mutex mutex_;
  std::map<Part, Address> holders_;
  std::optional<Address> present_;       // the last that took a part
  std::map<Address, Failure> failures_;  // the recent ones
};

}  // namespace pset::keep
