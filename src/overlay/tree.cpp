#include "overlay/tree.hpp"

#include <algorithm>

#include "base/stride.hpp"

namespace pset {
namespace {

constexpr uint32_t kPingsAtOnce = 3;
constexpr uint32_t kQuickPings = 12;
constexpr int kSearchInPatiences = 8;
constexpr int kForgetInPatiences = 200;
// Not the fan-out: a daemon with no log knows no settings, and must still relay.
constexpr uint32_t kBlockSeats = 16;
static_assert(kMaxNodes / kBlockSeats <= 1U << 16, "a key has 16 bits for the block");

// Neighbours in the host list share a rack, so a block of them stays together under its middle
// seat, and most links never leave the rack. Reversing the bits of a block's number fills all arcs
// evenly, however many blocks there are; the shift then draws the arcs' first blocks from all over
// the list.
constexpr uint32_t ring_key(NodeId node) {
  uint32_t reversed = node.value / kBlockSeats;
  for (const auto& [shift, mask] :
       {std::pair(1, 0x5555U), {2, 0x3333U}, {4, 0x0f0fU}, {8, 0xffU}}) {
    reversed = (reversed & mask) << shift | (reversed >> shift & mask);
  }
  return (reversed ^ reversed >> 4) << 16 | (node.value + kBlockSeats / 2) % kBlockSeats;
}

}  // namespace

std::span<const NodeId> Tree::members(Arc arc) {
  if (audience_ != membership_.audience()) {
    audience_ = membership_.audience();
    std::vector<std::pair<uint32_t, NodeId>> keyed;
    audience_.for_each([&](NodeId node) { keyed.emplace_back(ring_key(node), node); });
    std::ranges::sort(keyed, {}, [](const auto& seat) { return seat.first; });
    ring_.clear();
    for (const auto& [key, node] : keyed) ring_.push_back(node);
  }
  return {std::ranges::lower_bound(ring_, arc.begin, std::less<>(), ring_key),
          std::ranges::lower_bound(ring_, arc.end, std::less<>(), ring_key)};
}

bool Tree::holds_any(Arc arc, const Bitmap& seats) {
  return std::ranges::any_of(members(arc), [&](NodeId seat) { return seats.test(seat); });
}

Address Tree::address_of(NodeId node) const {
  const Membership& membership = membership_;
  return membership.audience().test(node) ? membership.latest().host(node).address : Address();
}

std::vector<Child> Tree::children(Time now, Arc arc, NodeId origin) {
  std::vector<Child> children;
  if (arc.end - arc.begin > 1) split(now, arc, origin, children);
  return children;
}

void Tree::split(Time now, Arc arc, NodeId origin, std::vector<Child>& children) {
  const auto self = membership_.self();
  const uint32_t fanout = patience_.settings().fanout;
  const auto seats = members(arc);
  if (seats.size() <= fanout + fanout / 2) {
    for (const NodeId leaf : seats) {
      if (leaf != self) delegate(now, {ring_key(leaf), ring_key(leaf) + 1ULL}, origin, children);
    }
    return;
  }
  const auto boundary = [&](uint32_t part) {
    return arc.begin + (arc.end - arc.begin) * part / fanout;
  };
  std::optional<Arc> own;
  for (uint32_t part = 0; part < fanout; ++part) {
    const Arc piece{boundary(part), boundary(part + 1)};
    // The origin hands over its own part too, so that the links below it outlive it.
    if (self && *self != origin && piece.holds(ring_key(*self))) {
      own = piece;
    } else {
      delegate(now, piece, origin, children);
    }
  }
  if (own) split(now, *own, origin, children);  // last, since the others have further to go
}

void Tree::delegate(Time now, Arc arc, NodeId origin, std::vector<Child>& children) {
  auto branch = std::ranges::find(branches_, arc, &Branch::arc);
  const bool known = branch != branches_.end();
  // The last origin was passed over for its own wave only. It has shown itself, and the relay has
  // not.
  if (known && branch->origin != origin && (branch->late || !branch->proven) &&
      std::ranges::count(members(arc), branch->origin) != 0) {
    *branch = {.arc = arc,
               .relay = branch->origin,
               .address = address_of(branch->origin),
               .pinged = branch->pinged};
  }
  if (!known || branch->relay == origin || branch->address != address_of(branch->relay)) {
    std::optional<NodeId> choice;
    for (const NodeId member : members(arc)) {
      if (member == origin) continue;
      if (!choice || !avoided_.test(member)) choice = member;
      if (!avoided_.test(member)) break;
    }
    if (!choice) return;
    if (!known) branch = branches_.emplace(branches_.end());
    *branch = {arc, *choice, address_of(*choice)};
  }
  branch->origin = origin;
  branch->used_at = now;
  if (branch->late && branch->due == kNever && arc.end - arc.begin > 1) branch->due = now;
  children.push_back({arc, branch->address});
}

void Tree::await(Time now, Arc arc, bool beat) {
  const auto branch = std::ranges::find(branches_, arc, &Branch::arc);
  if (branch == branches_.end()) return;
  if (!branch->late) branch->due = std::min(branch->due, now + patience_.for_path());
  if (!beat || branch->doubt_at != kNever) return;
  // A leaf waits for no children, so a short ride-through need not give it as long as a relay.
  const Settings& settings = patience_.settings();
  const Duration longest = arc.end - arc.begin > 1 ? Duration::max() : settings.ride_through() / 20;
  // A far child would otherwise be probed after every beat.
  branch->doubt_at =
      now + std::max(std::min(settings.doubt_delay(), longest), 2 * branch->round_trip);
}

std::vector<NodeId> Tree::take_doubts(Time now) {
  std::vector<NodeId> doubts;
  for (Branch& branch : branches_) {
    if (now < branch.doubt_at) continue;
    branch.doubt_at = kNever;
    doubts.push_back(branch.relay);
  }
  return doubts;
}

void Tree::note_round_trip(Address peer, Duration time, bool full) {
  const Duration most_growth = full ? time : patience_.settings().beat_interval() / 50;
  for (Branch& branch : branches_) {
    if (branch.address == peer) branch.round_trip = std::min(time, branch.round_trip + most_growth);
  }
}

void Tree::heard(Address peer) {
  for (Branch& branch : branches_) {
    if (branch.address != peer) continue;
    branch.doubt_at = kNever;
    if (branch.stuck) continue;
    branch.late = false;
    branch.proven = true;
    branch.due = kNever;
    branch.pinged = 0;
  }
}

void Tree::note_stuck(Time now, Address peer, bool stuck) {
  for (Branch& branch : branches_) {
    if (branch.address == peer) branch.stuck = stuck && branch.arc.end - branch.arc.begin > 1;
    if (branch.address == peer && branch.stuck && !branch.late) branch.due = now;
  }
}

void Tree::lost(Time now, Address peer) {
  for (Branch& branch : branches_) {
    if (branch.address == peer && !branch.late) branch.due = now;
  }
}

std::vector<Child> Tree::adopt(Address peer) {
  std::vector<Child> adopted;
  for (Branch& branch : branches_) {
    if (!branch.late) continue;
    for (const NodeId member : members(branch.arc)) {
      if (member == branch.origin || address_of(member) != peer) continue;
      branch = {branch.arc, member, peer, branch.origin, branch.used_at};
      branch.proven = true;
      adopted.push_back({branch.arc, peer});
    }
  }
  return adopted;
}

bool Tree::late(Arc arc) const {
  const auto branch = std::ranges::find(branches_, arc, &Branch::arc);
  return branch == branches_.end() || branch->late;
}

uint32_t Tree::working_children(Time now) const {
  return std::ranges::count_if(branches_,
                               [&](const Branch& branch) { return is_working(now, branch); });
}

std::vector<NodeId> Tree::working_relays(Time now) const {
  std::vector<NodeId> relays;
  for (const Branch& branch : branches_) {
    if (is_working(now, branch)) relays.push_back(branch.relay);
  }
  return relays;
}

std::optional<Address> Tree::find_child(Time now, std::span<const Address> except,
                                        const std::function<bool(NodeId)>& wanted) {
  for (const Branch& branch : branches_) {
    if (!is_working(now, branch) || std::ranges::count(except, branch.address) != 0) continue;
    const auto served = [&](NodeId seat) { return seat != branch.origin && wanted(seat); };
    if (std::ranges::any_of(members(branch.arc), served)) return branch.address;
  }
  return std::nullopt;
}

void Tree::tick(Time now) {
  std::erase_if(branches_, [&](const Branch& branch) {
    return now >= branch.used_at + kForgetInPatiences * patience();
  });
  for (Branch& branch : branches_) {
    if (now < branch.due) continue;
    branch.late = true;
    look_for_relay(now, branch);
  }
}

void Tree::look_for_relay(Time now, Branch& branch) {
  branch.due = kNever;
  const auto seats = members(branch.arc);
  if (seats.size() < 2 || now >= branch.used_at + kSearchInPatiences * patience()) return;
  // Each ping may open a link, which an overloaded machine can't afford at full rate for long.
  // But a bare majority may need the one live seat of a block.
  const size_t quick =
      seats.size() <= 2 * kBlockSeats ? std::max<size_t>(seats.size(), kQuickPings) : kQuickPings;
  branch.due = now + patience_.for_path() * (branch.pinged < quick ? 1 : 3);
  // Successive roots try the same members first, and so tend to find the links already open.
  const bool picky = branch.pinged < seats.size();
  const uint64_t stride = scattering_stride(seats.size());
  uint32_t sent = 0;
  for (size_t tried = 0; tried < seats.size() && sent < kPingsAtOnce; ++tried) {
    const NodeId member = seats[++branch.pinged * stride % seats.size()];
    if (member == branch.relay || member == branch.origin) continue;
    if (picky && avoided_.test(member)) continue;
    outbox_.send(address_of(member), Ping{});
    ++sent;
  }
}

Time Tree::deadline() const {
  Time earliest = kNever;
  for (const Branch& branch : branches_)
    earliest = std::min({earliest, branch.due, branch.doubt_at});
  return earliest;
}

}  // namespace pset
