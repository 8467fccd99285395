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
  [[nodiscard]] bool is_under_way() const { return !parts_.empty() && !stalled_; }
  // Of the parts that it holds; 0 if there are none.
  [[nodiscard]] Index index() const { return parts_.empty() ? Index() : parts_[0].index; }
  // Whether a part with this number, from that peer, would be of use.
  [[nodiscard]] bool awaits(Address from, uint64_t number) const;
  // It asks for nothing before then, unless a part comes.
  void wait_until(Time time) { ask_at_ = std::max(ask_at_, time); }
  // What to ask for now, and of whom. It asks again after `interval`. After a few it is no longer
  // under way, but keeps its parts until another snapshot begins.
  [[nodiscard]] std::optional<std::pair<Address, PartWanted>> take_ask(Time now, Duration interval);
  [[nodiscard]] Time deadline() const { return is_under_way() ? ask_at_ : kNever; }

 private:
  SnapshotParts parts_;
  Address peer_;
  Time ask_at_{};
  int asks_ = 0;  // since the last part came
  bool stalled_ = false;
  int restarts_ = 0;  // each doubles the asks that a peer is given
};

}  // namespace pset
