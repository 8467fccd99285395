// Who votes. A value: each change makes a new one, and copies share the lists of seats.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "agreement/entry.hpp"
#include "base/bitmap.hpp"

namespace pset {

// Two rosters with the same one have the same incarnation in every seat.
using RosterDigest = Tagged<struct RosterDigestTag, uint64_t>;

class Roster {
 public:
  struct Encoded {
    std::vector<NewSeat> seats;
    Bitmap voters;
    Bitmap absent;
    Bitmap expired;
    uint32_t surplus = 0;
    uint32_t deficit = 0;

    [[nodiscard]] bool valid() const;
    PSET_FIELDS(seats, voters, absent, expired, surplus, deficit)
  };

  // What it says of seats that don't vote is ignored, except that an expired one can be retired.
  [[nodiscard]] Roster changed(const RosterChange& change) const;

  // The seats that vote: all but the retired and the expired.
  [[nodiscard]] const Bitmap& voters() const { return voters_; }
  // Voters that missed `pset init` or have long been silent. No commit may rest on their disks, so
  // a restart need not wait for them. They stay in the denominator.
  [[nodiscard]] const Bitmap& absent() const { return absent_; }
  // Seats that the job gave up by itself, and no operator has retired since. Their daemons may join
  // again, in new seats.
  [[nodiscard]] const Bitmap& expired() const { return expired_; }
  // By an operator, and so for good. A seat that has not been given out counts too.
  [[nodiscard]] bool is_retired(NodeId node) const {
    return !voters_.test(node) && !expired_.test(node);
  }
  // How many seats may expire: one for each that has joined, less those that have gone.
  [[nodiscard]] uint32_t surplus() const {
    return static_cast<uint32_t>(std::max<int64_t>(balance_, 0));
  }

  // Seats ever given out; they are numbered from 0, and no number is given twice.
  [[nodiscard]] uint32_t seats() const { return static_cast<uint32_t>(incarnations_->size()); }
  [[nodiscard]] const Host& host(NodeId node) const { return hosts_->by_seat.at(node.value); }
  [[nodiscard]] Incarnation incarnation(NodeId node) const { return incarnations_->at(node.value); }
  [[nodiscard]] RosterDigest digest() const { return digest_; }
  // The newest seat at this address, whether it votes or not.
  [[nodiscard]] std::optional<NodeId> seat_at(Address address) const;
  // The same by its host's name. It reads every seat.
  [[nodiscard]] std::optional<NodeId> seat_named(const std::string& name) const;

  [[nodiscard]] Encoded encoded() const;
  [[nodiscard]] static Roster decoded(Encoded encoded);

 private:
  struct Hosts {
    std::vector<Host> by_seat;
    std::vector<std::pair<Address, NodeId>> by_address;
  };

  void add(const std::vector<NewSeat>& added);
  void remove(const RosterChange& change);
  void admit(const std::vector<Admission>& admitted);

  std::shared_ptr<const Hosts> hosts_ = std::make_shared<Hosts>();
  std::shared_ptr<const std::vector<Incarnation>> incarnations_ =
      std::make_shared<std::vector<Incarnation>>();
  Bitmap voters_;
  Bitmap absent_;
  Bitmap expired_;
  int64_t balance_ = 0;  // joined less gone
  RosterDigest digest_;
};

}  // namespace pset
