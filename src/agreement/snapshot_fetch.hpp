// Gathers the parts of one snapshot from the peer that has sent the first.
#pragma once

#include <optional>

#include "agreement/snapshot.hpp"

namespace pset {

// Which part of which snapshot.
struct PartWanted {
  uint64_t digest = 0;
  uint32_t number = 0;
  PSET_FIELDS(digest, number)
};

class SnapshotFetch {
 public:
  // Returns all the parts, once this one completes them.
  [[nodiscard]] std::optional<SnapshotParts> receive(Time now, Address from, SnapshotPart part);
  [[nodiscard]] bool is_under_way() const { return !parts_.empty(); }
  // What to ask for now, and of whom. It asks again after `interval`, and gives up after a few.
  [[nodiscard]] std::optional<std::pair<Address, PartWanted>> take_ask(Time now, Duration interval);
  [[nodiscard]] Time deadline() const { return is_under_way() ? ask_at_ : kNever; }

 private:
  SnapshotParts parts_;
  Address peer_;
  Time ask_at_{};
  int asks_ = 0;  // since the last part came
};

}  // namespace pset
