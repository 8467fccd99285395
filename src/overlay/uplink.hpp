// Merges what this daemon and its children have for the coordinator, and says when to send it. It
// keeps nothing once sent: whoever needs a thing repeats it.
#pragma once

#include <optional>
#include <vector>

#include "overlay/tickets.hpp"

namespace pset {

class Uplink {
 public:
  explicit Uplink(Tickets& tickets) : tickets_(tickets) {}

  // `from` is a child, or this daemon itself.
  void add(Time now, Address from, Upward upward);
  // What is due, if anything. `children` is how many daemons may still add to it.
  [[nodiscard]] std::optional<Upward> take(Time now, uint32_t children);
  [[nodiscard]] Time deadline() const { return due_; }

 private:
  void merge(Arrival arrival);
  void merge(Request request);

  Tickets& tickets_;
  Upward pending_;
  std::vector<Address> contributors_;
  Time due_ = kNever;
  Time sent_at_{};
};

}  // namespace pset
