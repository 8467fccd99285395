// Hands freight to the kernel no faster than it leaves. A kernel would take megabytes for each
// link, and whatever came next would wait behind them: beats on the same link, and in this node's
// own queue, or that of its switch's port, even its answers to probes.
#pragma once

#include <list>

#include "wire/freight.hpp"
#include "wire/link.hpp"

namespace pset {

class Pacer {
 public:
  // Shorter messages are not worth a wait.
  static constexpr size_t kLeastPieceBytes = size_t{8} << 10;

  // Message numbers go on from here. They must not repeat an earlier daemon's.
  explicit Pacer(uint64_t first_message) : next_message_(first_message) {}

  // `link` is the open link to the peer, or null.
  void add(Time now, Address peer, Link* link, uint64_t topic, std::string_view body);
  // Null if nothing is on its way there.
  [[nodiscard]] const Freight* find(Address peer) const;
  // Call it whenever the peer's link changes.
  void move(Address peer, Link* link);
  void drop(Address peer);
  // See Freight::withdraw().
  void withdraw(Address peer, uint64_t first, uint64_t last);

  // Links may end meanwhile, and move() may be called.
  void flush(Time now);
  [[nodiscard]] Time deadline() const { return due_; }
  [[nodiscard]] bool drained() const;

 private:
  struct Route {
    Address peer;
    Link* link = nullptr;
    Freight freight;
    size_t piece_bytes = 2 * kLeastPieceBytes;
    Time written_at{};
    Link::Outflow outflow;  // at the last look

    [[nodiscard]] bool has_work() const { return link != nullptr && freight.unsent_bytes() > 0; }
    [[nodiscard]] size_t bytes_on_the_way() const {
      return outflow.unacknowledged - std::min(outflow.unacknowledged, outflow.delayable);
    }
  };

  void look_at(Route& route);
  void forget_arrivals(Time now);
  // Whether more is on its way than the network has lately delivered in a short time.
  [[nodiscard]] bool is_network_full(Time now) const;
  // Whether this node's own queue has room.
  [[nodiscard]] bool has_room(Time now) const;
  // False if the route must wait.
  bool send_piece(Time now, Route& route);

  std::list<Route> routes_;  // whose turn is next comes first
  uint64_t next_message_;
  Time due_ = kNever;
  Duration pause_{};
  double arrived_bytes_ = 0;  // lately, over all links
  Time forgotten_at_{};
};

}  // namespace pset
