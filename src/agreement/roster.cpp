#include "agreement/roster.hpp"

#include <algorithm>

#include "base/hash.hpp"

#include "base/host_name.hpp"

namespace pset {
namespace {

uint64_t share_of_digest(NodeId seat, Incarnation incarnation) {
  return hash_number(incarnation.value, seat.value);
}

}  // namespace

Roster Roster::changed(const RosterChange& change) const {
  Roster next = *this;
  next.add(change.added);
  if (seats() > 0) next.balance_ += next.seats() - seats();
  next.remove(change);
  next.absent_.merge(change.absent);
  next.absent_ = (next.absent_ - change.returned) & next.voters_;
  next.admit(change.admitted);
  return next;
}

void Roster::add(const std::vector<NewSeat>& added) {
  if (added.empty()) return;
  const uint32_t before = seats();
  const size_t after = std::min<size_t>(before + added.size(), kMaxNodes);
  const auto extend = [&](auto& copy, const auto& original) {
    copy.reserve(after);
    copy.assign(original.begin(), original.end());
  };
  auto hosts = std::make_shared<Hosts>();
  auto incarnations = std::make_shared<std::vector<Incarnation>>();
  extend(hosts->by_seat, hosts_->by_seat);
  extend(hosts->by_address, hosts_->by_address);
  extend(*incarnations, *incarnations_);
  for (NodeId seat(before); seat.value < after; seat = seat.next()) {
    const auto& [host, incarnation] = added[seat.value - before];
    voters_.set(seat);
    if (incarnation == Incarnation()) absent_.set(seat);
    digest_.value ^= share_of_digest(seat, incarnation);
    incarnations->push_back(incarnation);
    hosts->by_seat.push_back(host);
    hosts->by_address.emplace_back(host.address, seat);
  }
  const auto fresh = hosts->by_address.begin() + before;
  std::sort(fresh, hosts->by_address.end());
  std::ranges::inplace_merge(hosts->by_address, fresh);
  hosts_ = std::move(hosts);
  incarnations_ = std::move(incarnations);
}

void Roster::remove(const RosterChange& change) {
  if (change.expired.empty() && change.retired.empty()) return;
  const uint32_t before = voters_.count();
  expired_.merge(change.expired & voters_);
  voters_ = voters_ - change.expired;
  for (const NodeId node : change.retired) {
    voters_.clear(node);
    expired_.clear(node);
  }
  const uint32_t gone = before - voters_.count();
  balance_ -= change.on_credit ? gone : std::min(surplus(), gone);
}

void Roster::admit(const std::vector<Admission>& admitted) {
  if (admitted.empty()) return;
  auto incarnations = std::make_shared<std::vector<Incarnation>>(*incarnations_);
  for (const auto& [seat, incarnation] : admitted) {
    if (!voters_.test(seat)) continue;
    const Incarnation replaced = std::exchange((*incarnations)[seat.value], incarnation);
    digest_.value ^= share_of_digest(seat, replaced) ^ share_of_digest(seat, incarnation);
    absent_.clear(seat);
  }
  incarnations_ = std::move(incarnations);
}

std::optional<NodeId> Roster::seat_at(Address address) const {
  const auto& seats = hosts_->by_address;
  const auto after = std::ranges::upper_bound(seats, std::pair(address, NodeId(kMaxNodes)));
  if (after == seats.begin() || std::prev(after)->first != address) return std::nullopt;
  return std::prev(after)->second;
}

std::optional<NodeId> Roster::seat_named(const std::string& name) const {
  for (NodeId seat(seats()); seat != NodeId();) {
    seat = seat.previous();
    if (is_same_host(host(seat).name, name)) return seat;
  }
  return std::nullopt;
}

bool Roster::Encoded::valid() const {
  bool known = seats.size() <= kMaxNodes && (absent - voters).empty();
  for (const Bitmap* some : {&voters, &expired}) {
    some->for_each([&](NodeId seat) { known = known && seat.value < seats.size(); });
  }
  return known;
}

Roster::Encoded Roster::encoded() const {
  Encoded encoded{{},       voters_,   absent_,
                  expired_, surplus(), static_cast<uint32_t>(surplus() - balance_)};
  encoded.seats.reserve(seats());
  for (NodeId seat; seat.value < seats(); seat = seat.next()) {
    encoded.seats.push_back({host(seat), incarnation(seat)});
  }
  return encoded;
}

Roster Roster::decoded(Encoded encoded) {
  Roster roster;
  roster.add(encoded.seats);
  roster.voters_ = std::move(encoded.voters);
  roster.absent_ = std::move(encoded.absent);
  roster.expired_ = std::move(encoded.expired);
  roster.balance_ = int64_t{encoded.surplus} - encoded.deficit;
  return roster;
}

}  // namespace pset
