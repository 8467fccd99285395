// What an OS process knows of versions that are not committed yet, and what it has promised on
// that.
//
// A check that goes by an alarm says that a version has a successor. If the alarm is then void, the
// client makes that true, by asking for one.
#pragma once

#include <optional>
#include <set>

#include "client/replica.hpp"
#include "directory/alarm.hpp"

namespace pset {

class Forewarning {
 public:
  // Its entry must be the replica's next.
  void hear(Alarm alarm) {
    if (!alarm_ || alarm.order() > alarm_->order()) alarm_ = std::move(alarm);
  }
  // Call it after each entry.
  void settle(const Replica& replica);
  // Null unless one stands.
  [[nodiscard]] const Alarm* alarm() const { return alarm_ ? &*alarm_ : nullptr; }

  // Whether this current version will have a successor before anyone here meets on it again.
  [[nodiscard]] bool dooms(const SetName& set) const;
  // The program has been told that this current version has a successor. Returns a receipt.
  [[nodiscard]] uint64_t promise(const SetName& set);
  // The versions that still lack the successors that were promised.
  [[nodiscard]] const std::set<SetName>& promised() const { return promised_; }
  // Whether the promise with this receipt may be one of those.
  [[nodiscard]] bool owes(uint64_t receipt) const { return receipt > kept_; }

 private:
  std::optional<Alarm> alarm_;
  std::set<SetName> promised_;
  uint64_t made_ = 0;
  uint64_t kept_ = 0;  // all promises up to this receipt
};

}  // namespace pset
