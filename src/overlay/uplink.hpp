// Merges the urgent things that this daemon and its children have for the coordinator, and says
// when to send them.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "overlay/tickets.hpp"
#include "overlay/window.hpp"

namespace pset {

// A child, or this daemon itself, that has members of the set and is none of `senders`.
using FindAwaited =
    std::function<std::optional<Address>(const SetName& set, std::span<const Address> senders)>;

class Uplink {
 public:
  // The least time between two messages that could have been one.
  static constexpr Duration kSpacing = std::chrono::milliseconds(1);

  explicit Uplink(Tickets& tickets) : tickets_(tickets) {}

  // `from` is a child, or this daemon itself.
  void add(Time now, Address from, Parcel parcel);
  // Asks again for all that the tickets hold.
  void repeat_asks(Time now) {
    if (tickets_.uncover(now)) due_ = std::min(due_, now + kSpacing);
  }
  // Drops all but the asks.
  void clear();
  // What is due, if anything. `children` is how many daemons may add to it; with none, all is due.
  [[nodiscard]] std::optional<Parcel> take(Time now, uint32_t children,
                                           const FindAwaited& find_awaited);
  // Due or not.
  [[nodiscard]] std::optional<Parcel> take_all(Time now);
  [[nodiscard]] Time deadline() const { return std::min(due_, gathered_at_); }

 private:
  // Who has sent arrivals for a set's newest meeting.
  struct Gathering {
    SetName set;
    uint64_t meeting = 0;
    std::vector<Address> senders;
    std::optional<Address> awaited;  // one who has yet to
  };

  void gather(Time now, Address from, const Arrival& arrival);
  void merge(Arrival arrival);
  void merge(Request request);
  [[nodiscard]] bool gathered(const FindAwaited& find_awaited);

  Tickets& tickets_;
  Upward pending_;
  std::vector<ParcelId> covers_;
  std::vector<Address> senders_;
  std::vector<Gathering> gatherings_;  // of the last few sets
  Time due_ = kNever;
  Time gathered_at_ = kNever;  // when to stop waiting for more arrivals
  Time sent_at_{};
  Index hurried_;  // the newest entry that has been asked for
};

}  // namespace pset
