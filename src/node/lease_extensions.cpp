#include "node/lease_extensions.hpp"

#include <algorithm>

#include "base/lists.hpp"
#include "node/lease_lengths.hpp"
#include "overlay/observers.hpp"

namespace pset {
namespace {

// All are asked in the second half of a short lease, with time left for the last one's answer.
constexpr size_t kPeers = 9;
constexpr int kTurnsInALease = 24;

}  // namespace

void LeaseExtensions::receive(Time real, Address from, const Extension& extension) {
  if (extension.length == Duration()) return answer(real, from, extension);
  if (extension.asker != log_.membership().incarnation()) return;
  lease_.extend(extension);
}

bool LeaseExtensions::may_extend(Address asker) const {
  const Membership& membership = log_.membership();
  const auto self = membership.self();
  // Before its own admission it may lack an ousting that an earlier daemon here has cleared.
  if (!self || !membership.admitted() || applier_.index() < membership.committed_index())
    return false;
  // Coordinators rely on this, so that a node which was lost long ago costs no later wait.
  if (membership.committed().absent().test(*self) || membership.latest().absent().test(*self))
    return false;
  const Roster& roster = membership.latest();
  bool is_barred = false;
  barred_.for_each([&](NodeId seat) {
    is_barred = is_barred || seat.value >= roster.seats() || roster.host(seat).address == asker;
  });
  return !is_barred;
}

void LeaseExtensions::bar(const Question& question) {
  const auto* beat = std::get_if<Beat>(&question);
  if (!beat || beat->bulletin.barred.empty()) return;
  barred_.merge(beat->bulletin.barred);
  tell_voter_of_bars();
}

// A coordinator that relies on a bar names those seats until it has applied their ousting, and a
// later one grants nothing before that entry's fate is settled. So a beat with grants either
// repeats the bar, or names an entry from which extensions take over. That also tells a daemon that
// has restarted, since it extends nothing before its first grant.
void LeaseExtensions::follow(Address parent, const Bulletin& bulletin) {
  parent_ = parent;
  if (barred_.empty() || bulletin.grants.empty() || applier_.index() < bulletin.upheaval) return;
  barred_ = bulletin.barred;
  tell_voter_of_bars();
}

void LeaseExtensions::tell_voter_of_bars() {
  const Roster& roster = log_.membership().latest();
  Bitmap unextended;
  barred_.for_each([&](NodeId seat) {
    const bool is_known = knows_all_given_ && seat.value < roster.seats();
    if (is_known && !given_at_.contains(roster.host(seat).address)) unextended.set(seat);
  });
  voter_.bar(std::move(unextended));
}

void LeaseExtensions::answer(Time real, Address asker, Extension extension) {
  if (!may_extend(asker)) return;
  const Duration left = lease_.ceiling() - real;
  const Duration narrow_left = left - (settings().lease() - narrow_ceiling(settings()));
  extension.length = std::min(short_lease(settings()), left);
  extension.narrow = std::max(std::min(extension.length, narrow_left), Duration());
  extension.giver = log_.membership().self().value_or(NodeId());
  extension.needs = last_ousting_;
  if (extension.length <= Duration()) return;
  given_at_[asker] = real;
  outbox_.send(asker, extension);
}

void LeaseExtensions::flush(Time real, const Effects& effects) {
  if (effects.restored) note_ousting(effects.restored->index, nullptr);
  for (const Applied& applied : effects.applied) {
    for (const Change& change : applied.batch.changes) {
      if (change.ousted) note_ousting(applied.index, &change.ousted->nodes);
    }
  }
  const Time long_ago = real - short_lease(settings()) - lease_margin(settings());
  std::erase_if(given_at_, [&](const auto& given) { return given.second <= long_ago; });
  knows_all_given_ = started_ <= long_ago;
  if (last_for_ousted_ <= long_ago) voter_.clear_through(applier_.index());

  if (real < running_out_at()) asks_ = 0;
  if (real >= deadline()) ask(real);
}

void LeaseExtensions::note_ousting(Index entry, const Bitmap* nodes) {
  last_ousting_ = entry;
  const Roster& roster = log_.membership().committed();
  for (const auto& given : given_at_) {
    bool ousted = nodes == nullptr;
    if (nodes != nullptr) {
      nodes->for_each([&](NodeId seat) {
        ousted = ousted || seat.value >= roster.seats() || roster.host(seat).address == given.first;
      });
    }
    if (ousted) last_for_ousted_ = std::max(last_for_ousted_, given.second);
  }
}

void LeaseExtensions::ask(Time real) {
  const std::vector<Address> candidates = peers();
  if (candidates.empty()) {
    ask_at_ = real + short_lease(settings()) / 2;
    return;
  }
  const Duration turn = short_lease(settings()) / kTurnsInALease;
  // The parent gets two turns, or a job that is only slow would open a link from every daemon.
  ask_at_ = real + turn * (asks_ == 0 ? 2 : 1);
  outbox_.send(candidates[asks_++ % candidates.size()],
               Extension{log_.membership().incarnation(), real.time_since_epoch()});
}

// None in a job without launchers, where nothing reads a lease.
std::vector<Address> LeaseExtensions::peers() const {
  const auto self = log_.membership().self();
  const Directory& directory = applier_.directory();
  if (!self) return {};
  if (directory.live_count_of(family_) == 0 && directory.blocks().numbers_on(*self).empty())
    return {};
  const Roster& roster = log_.membership().latest();
  std::vector<Address> peers;
  if (parent_ != roster.host(*self).address) peers.push_back(parent_);
  for (const NodeId seat : acquaintances_of(roster, *self)) {
    if (peers.size() < kPeers && !roster.absent().test(seat))
      add_once(peers, roster.host(seat).address);
  }
  return peers;
}

Time LeaseExtensions::running_out_at() const {
  return lease_.until() - short_lease(settings()) / 2;
}

Time LeaseExtensions::deadline() const {
  const Time due = std::max(running_out_at(), ask_at_);
  // Peers' ceilings differ from this one's by a little, which is not worth asking for.
  const bool can_gain = lease_.until() + settings().doubt_delay() < lease_.ceiling();
  return can_gain && due < lease_.ceiling() ? due : kNever;
}

}  // namespace pset
