// This daemon's way to the coordinator, and its own asks for 'latest'.
#pragma once

#include <deque>
#include <optional>

#include "agreement/coordinator.hpp"
#include "directory/directory.hpp"
#include "overlay/tree.hpp"
#include "overlay/uplink.hpp"

namespace pset {

class Upstream {
 public:
  Upstream(const Log& log, const Directory& directory, Tree& tree, Address self, Outbox& outbox);

  // The way up is the way by which the coordinator's newest wave came down.
  void follow(Time now, Address parent, uint64_t route);
  // True if `peer` is the parent.
  bool lost(Address peer);
  [[nodiscard]] bool take_rerouted() { return std::exchange(rerouted_, false); }

  void add(Time now, Address from, Upward upward) { uplink_.add(now, from, std::move(upward)); }
  void add(Time now, Upward upward) { add(now, self_, std::move(upward)); }
  // Sends what is due. At the coordinator, returns it instead.
  [[nodiscard]] std::optional<Upward> flush(Time now);

  // Sends them on at once. At the coordinator, returns them instead.
  [[nodiscard]] std::vector<Testimony> pass_on(Testimonies testimonies);

  [[nodiscard]] Ticket ask(Time now);
  void answer(const AskAnswer& answer);
  // The newest answered ask whose index has been applied, once.
  [[nodiscard]] std::optional<Ticket> take_confirmed(Index applied);

  [[nodiscard]] Time deadline() const { return std::min(uplink_.deadline(), ask_at_); }

 private:
  [[nodiscard]] uint32_t most_hops() const;
  [[nodiscard]] std::optional<Address> find_awaited(Time now, const SetName& name,
                                                    std::span<const Address> senders);

  const Log& log_;
  const Directory& directory_;
  Tree& tree_;
  Address self_;
  Outbox& outbox_;
  Tickets tickets_;
  Uplink uplink_;
  std::optional<Address> parent_;
  uint64_t route_ = 0;
  bool rerouted_ = false;
  Ticket asked_;
  Ticket answered_;
  Time ask_at_ = kNever;
  std::deque<Confirmation> unapplied_;
};

}  // namespace pset
