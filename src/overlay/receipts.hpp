// The parcels that children have sent up, until each child has been told that the coordinator has
// them. Receipts ride on the waves that go down anyway, so as a rule they cost no message.
#pragma once

#include <map>
#include <span>

#include "overlay/message.hpp"

namespace pset {

struct ParcelId {
  Address from;
  uint64_t number = 0;
};

class Receipts {
 public:
  // Whether the parcel has come before. Its sender lacks a receipt then, and is sent one at once.
  [[nodiscard]] bool is_repeat(ParcelId parcel);
  // `pressing`: its sender should not have to wait for a wave to learn of the delivery.
  void keep(ParcelId parcel, bool pressing);
  void deliver(Time now, std::span<const ParcelId> parcels);
  void clear() { accounts_.clear(); }

  // Puts receipts into the outbox's waves, and sends those that can't wait for one. It forgets what
  // was delivered before `stale` for a child that gets no waves from here.
  void hand_out(Outbox& outbox, Time stale);

 private:
  struct Account {
    Receipt receipt;
    bool pressing = false;
    bool due = false;
    Time delivered_at{};

    [[nodiscard]] Receipt take();
  };

  std::map<Address, Account> accounts_;
};

}  // namespace pset
