#include "node/upstream.hpp"

#include <algorithm>
#include <bit>

#include "base/hash.hpp"
#include "planning/inbox.hpp"

namespace pset {
namespace {

constexpr uint32_t kDetourHops = 8;  // by way of observers

}  // namespace

// Parcels are numbered on from a random start, so that no receipt for an earlier daemon fits.
Upstream::Upstream(const Membership& membership, const Patience& patience,
                   const Directory& directory, Tree& tree, Address self, Outbox& outbox)
    : membership_(membership),
      patience_(patience),
      guest_nodes_(directory),
      tree_(tree),
      self_(self),
      outbox_(outbox),
      tickets_(self, membership.incarnation(), outbox),
      uplink_(tickets_),
      last_parcel_(hash_number(membership.incarnation().value) >> 16) {}

// A daemon that restarts can be given a wave by its own child, and the two then follow each other
// until the next one. What has gone further than any tree is deep is going round in a circle.
template <class Climber>
void Upstream::transmit(Climber climber) {
  const uint32_t most_hops = kDetourHops + std::bit_width(membership_.latest().seats());
  if (parent_ && climber.hops++ < most_hops) outbox_.send(*parent_, std::move(climber));
}

void Upstream::follow(Time now, Address parent, Term term) {
  if (term < term_) return;
  const bool new_term = std::exchange(term_, term) != term;
  if (new_term) {
    begin_spell();
    alarm_ = nullptr;
  }
  followed_ = true;
  if (std::exchange(parent_, parent) == parent && !(new_term && parent == self_)) return;
  // Bulk waits until it is overdue: a late daemon has another parent with nearly every wave.
  urgent_.rewind();
  uplink_.repeat_asks(now);
}

// Children miss the receipts for what is dropped here, and send it again if they still mean it.
void Upstream::begin_spell() {
  spell_ = spell_.next();
  uplink_.clear();
  urgent_ = {};
  bulk_ = {};
  receipts_.clear();
}

void Upstream::hear(std::shared_ptr<const Alarm> alarm) {
  if (!alarm_ || alarm->order() > alarm_->order()) alarm_ = std::move(alarm);
}

void Upstream::lost(Address peer) {
  if (parent_ == peer) parent_.reset();
}

bool Upstream::has_room_for(const Request& request) const {
  return urgency_of(request) == Urgency::kUrgent ||
         bulk_[lane_of(request)].backlog.own_bytes() < Window::kBytes;
}

void Upstream::add(Time now, Address from, Parcel parcel) {
  if (parcel.upward.is_bulk()) {
    Backlog& backlog = bulk_[lane_of(parcel.upward.requests.front())].backlog;
    return backlog.add(std::move(parcel));
  }
  uplink_.add(now, from, std::move(parcel));
}

void Upstream::receive(Time now, Address from, const Upward& upward) {
  if (upward.number == 0)
    return add(now, from, {{.ask = upward.ask, .hops = upward.hops, .hurry = upward.hurry}});
  // From here it would go to a coordinator that its sender knows to be gone.
  if (upward.term > term_) return;
  const ParcelId id{from, upward.number};
  const bool full = upward.is_bulk() && bulk_[lane_of(upward.requests.front())].backlog.full();
  if (receipts_.is_repeat(id) || full) return;
  receipts_.keep(id, upward.pressing);
  add(now, from, {upward, {id}});
}

void Upstream::receive(Time now, const Receipt& receipt) {
  for (Window* window : windows()) window->acknowledge(now, receipt, receipts_);
}

std::vector<Upward> Upstream::flush(Time now, size_t room) {
  if (now >= ask_at_) {
    add(now,
        {.ask = Ask{membership_.incarnation(), asked_, false, awaited_ > answered_ ? 1U : 0U}});
    ask_at_ = now + 3 * patience_.settings().beat_interval();
  }
  std::vector<Upward> delivered;
  if (parent_ != self_) {
    if (parent_) send_due(now);
    return delivered;
  }
  const auto deliver = [&](std::optional<Parcel> parcel) {
    if (!parcel) return;
    receipts_.deliver(now, parcel->covers);
    delivered.push_back(std::move(parcel->upward));
  };
  deliver(uplink_.take_all(now));
  deliver(bulk_[kAttaches].backlog.take(room));
  deliver(bulk_[kChanges].backlog.take(room - std::min(room, Inbox::kKeptForAttaches)));
  return delivered;
}

std::optional<Parcel> Upstream::take_urgent(Time now, uint32_t children) {
  return uplink_.take(now, children, [&](const SetName& set, std::span<const Address> senders) {
    return find_awaited(now, set, senders);
  });
}

void Upstream::send_due(Time now) {
  if (std::exchange(followed_, false)) {
    for (Window* window : windows()) {
      window->repeat_overdue(now, patience_.for_reply(),
                             [&](const Upward& upward) { transmit(upward); });
    }
  }
  const uint32_t children = tree_.working_children(now);
  if (auto parcel = urgent_.room() > 0 ? take_urgent(now, children) : std::nullopt) {
    send(now, urgent_, std::move(*parcel));
  }
  for (BulkLane& lane : bulk_) {
    auto parcel = lane.backlog.take(now >= lane.next_at ? lane.window.room() : 0);
    if (!parcel) continue;
    send(now, lane.window, std::move(*parcel));
    if (children > 0) lane.next_at = now + Uplink::kSpacing;
  }
}

// An ask needs no receipt. Its answer is one.
void Upstream::send(Time now, Window& window, Parcel parcel) {
  if (parcel.upward.weight() == 0 && parcel.covers.empty()) return transmit(parcel.upward);
  const std::optional<Ask> ask = std::exchange(parcel.upward.ask, std::nullopt);
  parcel.upward.number = ++last_parcel_;
  parcel.upward.term = term_;
  Upward upward = window.add(now, std::move(parcel));
  upward.ask = ask;
  transmit(std::move(upward));
}

void Upstream::hand_out_receipts(Time now) {
  receipts_.hand_out(outbox_, now - patience_.for_election());
}

Time Upstream::deadline() const {
  if (!parent_ || parent_ == self_) return ask_at_;
  Time due = std::min(ask_at_, urgent_.room() > 0 ? uplink_.deadline() : kNever);
  for (const BulkLane& lane : bulk_) {
    if (lane.window.room() > 0 && !lane.backlog.empty()) due = std::min(due, lane.next_at);
  }
  return due;
}

std::optional<Address> Upstream::find_awaited(Time now, const SetName& name,
                                              std::span<const Address> senders) {
  const std::function<bool(NodeId)> has_members = guest_nodes_.test_for(name, alarm());
  if (!has_members) return std::nullopt;
  if (const auto child = tree_.find_child(now, senders, has_members)) return child;
  const auto seat = membership_.self();
  const bool own = seat && std::ranges::count(senders, self_) == 0 && has_members(*seat);
  return own ? std::optional(self_) : std::nullopt;
}

std::vector<Testimony> Upstream::pass_on(Testimonies testimonies) {
  if (parent_ == self_) return std::move(testimonies.given);
  if (!testimonies.given.empty()) transmit(std::move(testimonies));
  return {};
}

Ticket Upstream::ask(Time now, bool patient) {
  ask_at_ = now;
  asked_ = asked_.next();
  if (!patient) awaited_ = asked_;
  return asked_;
}

void Upstream::answer(const AskAnswer& answer) {
  const auto own = tickets_.answer(answer);
  if (!own || *own <= answered_) return;
  answered_ = *own;
  if (answered_ == asked_) ask_at_ = kNever;
  unapplied_.push_back({*own, answer.index});
}

std::optional<Ticket> Upstream::take_confirmed(Index applied) {
  std::optional<Ticket> confirmed;
  for (; !unapplied_.empty() && unapplied_.front().index <= applied; unapplied_.pop_front()) {
    confirmed = confirmed_ = unapplied_.front().ticket;
  }
  return confirmed;
}

}  // namespace pset
