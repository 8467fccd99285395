// Who votes. A value: each change makes a new one.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "agreement/entry.hpp"
#include "base/bitmap.hpp"

namespace pset {

class Roster {
 public:
  // What it says of seats that don't vote is ignored.
  [[nodiscard]] Roster changed(const RosterChange& change) const;

  // The seats that vote: all but the retired.
  [[nodiscard]] const Bitmap& voters() const { return voters_; }
  // Voters that missed `pset init` or have long been silent. No commit may rest on their disks, so
  // a restart need not wait for them. They stay in the denominator.
  [[nodiscard]] const Bitmap& absent() const { return absent_; }
  // Seats ever given out; they are numbered from 0.
  [[nodiscard]] uint32_t seats() const { return static_cast<uint32_t>(incarnations_.size()); }
  [[nodiscard]] const Host& host(NodeId node) const { return hosts_->at(node.value); }
  [[nodiscard]] Incarnation incarnation(NodeId node) const { return incarnations_.at(node.value); }
  [[nodiscard]] const std::vector<Incarnation>& incarnations() const { return incarnations_; }
  // The newest seat at this address, retired or not.
  [[nodiscard]] std::optional<NodeId> seat_at(Address address) const;

 private:
  std::shared_ptr<const std::vector<Host>> hosts_ = std::make_shared<std::vector<Host>>();
  std::vector<Incarnation> incarnations_;
  Bitmap voters_;
  Bitmap absent_;
};

}  // namespace pset
