#include "node/upstream.hpp"

#include <algorithm>
#include <bit>

namespace pset {
namespace {

constexpr uint32_t kDetourHops = 8;  // by way of observers

}  // namespace

Upstream::Upstream(const Log& log, const Directory& directory, Tree& tree, Address self,
                   Outbox& outbox)
    : log_(log),
      directory_(directory),
      tree_(tree),
      self_(self),
      outbox_(outbox),
      tickets_(self, log.membership().incarnation(), outbox),
      uplink_(tickets_) {}

void Upstream::follow(Time now, Address parent, uint64_t route) {
  if (parent_ == parent && route_ == route) return;
  parent_ = parent;
  route_ = route;
  rerouted_ = true;
  if (asked_ > answered_) ask_at_ = now;
}

bool Upstream::lost(Address peer) {
  if (parent_ != peer) return false;
  parent_.reset();
  return true;
}

std::optional<Upward> Upstream::flush(Time now) {
  if (now >= ask_at_) {
    add(now, {.ask = Ask{log_.membership().incarnation(), asked_}});
    ask_at_ = now + 3 * log_.settings().beat_interval();
  }
  auto upward = uplink_.take(now, parent_ == self_ ? 0 : tree_.working_children(now),
                             std::bind_front(&Upstream::find_awaited, this, now));
  if (parent_ == self_) return upward;
  if (upward && parent_ && upward->hops++ < most_hops()) outbox_.send(*parent_, std::move(*upward));
  return std::nullopt;
}

std::optional<Address> Upstream::find_awaited(Time now, const SetName& name,
                                              std::span<const Address> senders) {
  const SetPointer set = directory_.view().find(name.name);
  if (!set || set->id != name) return std::nullopt;
  const auto has_members = [&](NodeId node) {
    return std::ranges::any_of(directory_.live_processes_on(node), [&](ProcessId process) {
      return !directory_.processes().is_spare(process) && set->members.rank_of(process);
    });
  };
  if (const auto child = tree_.find_child(now, senders, has_members)) return child;
  const auto seat = log_.membership().self();
  const bool own = seat && std::ranges::count(senders, self_) == 0 && has_members(*seat);
  return own ? std::optional(self_) : std::nullopt;
}

std::vector<Testimony> Upstream::pass_on(Testimonies testimonies) {
  if (parent_ == self_) return std::move(testimonies.given);
  if (!testimonies.given.empty() && parent_ && testimonies.hops++ < most_hops()) {
    outbox_.send(*parent_, std::move(testimonies));
  }
  return {};
}

// A daemon that restarts can be given a wave by its own child, and the two then follow each other
// until the next one. What has gone further than any tree is deep is going round in a circle.
uint32_t Upstream::most_hops() const {
  return kDetourHops + std::bit_width(log_.membership().latest().seats());
}

Ticket Upstream::ask(Time now) {
  ask_at_ = now;
  return asked_ = asked_.next();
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
    confirmed = unapplied_.front().ticket;
  }
  return confirmed;
}

}  // namespace pset
