// This daemon's way to the coordinator, and its own asks for 'latest'.
//
// Whatever is given to it reaches the coordinator, unless the spell ends first. Urgent things,
// attaches and users' changes have a window each, so that a flood holds up only its own kind.
#pragma once

#include <array>
#include <deque>
#include <optional>

#include "agreement/replicator.hpp"
#include "directory/guest_nodes.hpp"
#include "overlay/backlog.hpp"
#include "overlay/tree.hpp"
#include "overlay/uplink.hpp"

namespace pset {

class Upstream {
 public:
  Upstream(const Membership& membership, const Patience& patience, const Directory& directory,
           Tree& tree, Address self, Outbox& outbox);

  // The way up is the way by which the coordinator's newest wave came down. A wave is also the cue
  // to repeat what it should have brought a receipt for, so no timer is needed.
  void follow(Time now, Address parent, Term term);
  // Forgets all that it holds. After a long time out of touch, its senders may no longer mean it.
  void begin_spell();
  void lost(Address peer);
  // An alarm tells whose arrivals to expect at the meetings on versions that are yet to come.
  void hear(std::shared_ptr<const Alarm> alarm);
  // The newest; null if there has been none.
  [[nodiscard]] const Alarm* alarm() const { return alarm_.get(); }
  [[nodiscard]] Spell spell() const { return spell_; }
  [[nodiscard]] Term term() const { return term_; }

  // Whether this daemon may add the request. It may add anything else at any time.
  [[nodiscard]] bool has_room_for(const Request& request) const;
  void add(Time now, Upward upward) { add(now, self_, {std::move(upward)}); }
  void receive(Time now, Address from, const Upward& upward);
  void receive(Time now, const Receipt& receipt);
  // Sends what is due. At the coordinator, returns it instead, as far as its Inbox has `room`.
  [[nodiscard]] std::vector<Upward> flush(Time now, size_t room);
  // Once the outbox has all of its waves.
  void hand_out_receipts(Time now);

  // Sends them on at once. At the coordinator, returns them instead.
  [[nodiscard]] std::vector<Testimony> pass_on(Testimonies testimonies);

  // A `patient` ask starts no wave of its own.
  [[nodiscard]] Ticket ask(Time now, bool patient = false);
  void answer(const AskAnswer& answer);
  // The newest answered ask whose index has been applied, once.
  [[nodiscard]] std::optional<Ticket> take_confirmed(Index applied);
  // The last that has been taken so.
  [[nodiscard]] Ticket confirmed() const { return confirmed_; }

  [[nodiscard]] Time deadline() const;

 private:
  static constexpr size_t kAttaches = 0;  // and leaves
  static constexpr size_t kChanges = 1;
  struct BulkLane {
    Backlog backlog;
    Window window;
    Time next_at{};  // when another parcel may go
  };

  [[nodiscard]] static size_t lane_of(const Request& request) {
    return urgency_of(request) == Urgency::kChange ? kChanges : kAttaches;
  }
  [[nodiscard]] std::array<Window*, 3> windows() {
    return {&urgent_, &bulk_[kAttaches].window, &bulk_[kChanges].window};
  }
  void add(Time now, Address from, Parcel parcel);
  [[nodiscard]] std::optional<Parcel> take_urgent(Time now, uint32_t children);
  void send_due(Time now);
  void send(Time now, Window& window, Parcel parcel);
  template <class Climber>
  void transmit(Climber climber);
  [[nodiscard]] std::optional<Address> find_awaited(Time now, const SetName& name,
                                                    std::span<const Address> senders);

  const Membership& membership_;
  const Patience& patience_;
  GuestNodes guest_nodes_;
  Tree& tree_;
  Address self_;
  Outbox& outbox_;
  std::shared_ptr<const Alarm> alarm_;
  std::optional<Address> parent_;
  Term term_;
  Spell spell_;
  bool followed_ = false;  // since the last flush

  Tickets tickets_;
  Uplink uplink_;
  Window urgent_;
  std::array<BulkLane, 2> bulk_;
  Receipts receipts_;
  uint64_t last_parcel_;

  Ticket asked_;
  Ticket awaited_;  // the last that was not patient
  Ticket confirmed_;
  Ticket answered_;
  Time ask_at_ = kNever;
  std::deque<Confirmation> unapplied_;
};

}  // namespace pset
