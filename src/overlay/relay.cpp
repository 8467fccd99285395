#include "overlay/relay.hpp"

#include <algorithm>

#include "base/lists.hpp"
#include "overlay/observers.hpp"

namespace pset {
namespace {

constexpr size_t kRememberedOfAKind = 6;
constexpr size_t kMaxParents = 8;
constexpr size_t kMaxWards = 48;  // from then on it takes no more in
constexpr Duration kPartialWait = std::chrono::milliseconds(20);

// Enough to make a majority with some to spare.
constexpr size_t most_of(size_t seats) { return (seats * 5 + 7) / 8; }

}  // namespace

Relay::Passage* Relay::find(WaveId id) {
  const auto found = std::find_if(passages_.rbegin(), passages_.rend(),
                                  [&](const Passage& passage) { return passage.wave->id == id; });
  return found == passages_.rend() ? nullptr : &*found;
}

Relay::Passage& Relay::remember(Time now, WavePointer wave) {
  const auto same_kind = [&](const Passage& passage) {
    return passage.wave->kind() == wave->kind();
  };
  if (static_cast<size_t>(std::ranges::count_if(passages_, same_kind)) == kRememberedOfAKind) {
    passages_.erase(std::ranges::find_if(passages_, same_kind));
  }
  Passage& passage = passages_.emplace_back(Passage{std::move(wave), now});
  // First, so that a roster change in the wave already shapes its way down.
  consult_voter(now, passage);
  return passage;
}

const Wave& Relay::start(Time now, NewWave started) {
  const Membership& membership = log_.membership();
  Wave wave{{membership.incarnation(), ++launched_},
            log_.genesis().job,
            membership.self().value_or(NodeId(kMaxNodes - 1)),
            now.time_since_epoch(),
            std::move(started.question),
            started.stalled,
            started.date};
  Passage& passage = remember(now, std::make_shared<const Wave>(std::move(wave)));
  spread(now, passage, kWholeRing, started.reach);
  if (passage.wave->segment()) {
    tend_wards(now, passage, false);
  } else {
    // A candidate may need the seats that its log adds, and a relay can't pull what is uncommitted.
    const Roster& roster = membership.latest();
    for (NodeId seat(membership.committed().seats()); seat.value < roster.seats();
         seat = seat.next()) {
      if (seat != membership.self()) outbox_.send(roster.host(seat).address, Down{passage.wave});
    }
  }
  return *passage.wave;
}

bool Relay::receive(Time now, Address from, const Down& down) {
  const Wave& wave = *down.wave;
  Passage* passage = find(wave.id);
  if (wave.id.origin == log_.membership().incarnation()) {
    // While waves of several origins are about, one of them can be made a relay of its own.
    if (passage) spread(now, *passage, down.arc, Reach::kEveryone);
    return false;
  }
  const bool fresh =
      !passage && (wave.id.origin != forgotten_.origin || wave.id.number > forgotten_.number);
  if (!passage) passage = &remember(now, down.wave);

  if (passage->parents.size() < kMaxParents) add_once(passage->parents, from);
  passage->news = true;
  passage->partial_at = std::min(passage->partial_at, now + kPartialWait);
  if (!voter_.worth_relaying(now, wave)) return fresh;
  const bool by_tree = wave.segment() && down.arc != Arc();
  if (by_tree) in_tree_at_ = now;
  // One that gets no entries would keep them from all below it. Its parent finds another relay.
  if (!wave.segment() || !voter_.is_stuck()) spread(now, *passage, down.arc, Reach::kEveryone);
  if (fresh && wave.segment()) tend_wards(now, *passage, by_tree);
  return fresh;
}

void Relay::spread(Time now, Passage& passage, Arc arc, Reach reach) {
  if (arc.end - arc.begin <= 1 || passage.served.size() == kMaxParents) return;
  if (!add_once(passage.served, arc)) return;
  std::vector<Child> children = tree_.children(now, arc, passage.wave->origin);
  if (const auto* decision = std::get_if<Decision>(&passage.wave->question);
      decision && decision->audience) {
    std::erase_if(children, [&](const Child& child) {
      return !tree_.holds_any(child.arc, *decision->audience);
    });
  }
  if (reach == Reach::kMajority) {
    std::stable_partition(children.begin(), children.end(),
                          [&](const Child& child) { return !tree_.late(child.arc); });
    const size_t enough = most_of(tree_.seats_in(arc));
    auto end = children.begin();
    for (size_t seats = 0; end != children.end() && seats < enough; ++end) {
      seats += tree_.seats_in(end->arc);
    }
    children.erase(end, children.end());
  }
  // If relays told only of whole arcs, a commit would wait for the slowest disks, which a majority
  // can do without.
  if (std::holds_alternative<Append>(passage.wave->question)) {
    passage.quota += most_of(tree_.seats_in(arc));
  }
  for (const Child& child : children) {
    if (std::ranges::count(passage.branches, child.arc) != 0) continue;
    passage.branches.push_back(child.arc);
    send_down(now, passage, child);
  }
}

bool Relay::is_unwanted(Time now, const Wave& wave, Address to) const {
  const auto pulling = pulling_until_.find(to);
  return pulling != pulling_until_.end() && now < pulling->second && wave.segment() &&
         !wave.segment()->entries.empty();
}

void Relay::send_down(Time now, Passage& passage, const Child& child) {
  if (is_unwanted(now, *passage.wave, child.address)) return;
  outbox_.send(child.address, Down{passage.wave, child.arc, {}, now < log_.expected_until()});
  if (!passage.wave->wants_reply()) return;
  tree_.await(now, child.arc, std::holds_alternative<Beat>(passage.wave->question));
  std::erase_if(passage.awaited, [&](const Child& other) { return other.arc == child.arc; });
  passage.awaited.push_back(child);
}

void Relay::observe(Time now, const Passage& passage) {
  const Membership& membership = log_.membership();
  const auto* beat = std::get_if<Beat>(&passage.wave->question);
  if (const auto self = membership.self(); beat && self) {
    std::erase_if(wards_,
                  [&](const Ward& ward) { return std::max(ward.until, ward.called_until) <= now; });
    for (const NodeId node :
         observed_by(membership.latest(), beat->bulletin, passage.wave->origin, *self)) {
      const Address address = membership.latest().host(node).address;
      if (std::ranges::count(wards_, address, &Ward::address) == 0)
        wards_.push_back({address, now});
    }
  }
}

void Relay::take_in(Time now, Address orphan) {
  std::erase_if(wards_, [&](const Ward& ward) {
    return ward.called_until != Time() && std::max(ward.until, ward.called_until) <= now;
  });
  auto ward = std::ranges::find(wards_, orphan, &Ward::address);
  if (ward == wards_.end() && wards_.size() >= kMaxWards) return;
  if (ward == wards_.end()) ward = wards_.insert(wards_.end(), {orphan, now});
  ward->called_until = now + patience_.for_election();
}

// Those who have called are served by the coordinator too, and by a daemon that is an orphan
// itself.
void Relay::tend_wards(Time now, const Passage& passage, bool observing) {
  // Daemons can be each other's wards, in a ring. No wave may go round that, however many others
  // have pushed it out of `passages_`.
  const Wave& wave = *passage.wave;
  const Term term = wave.segment()->term;
  if (term < tended_term_) return;
  if (std::exchange(tended_term_, term) != term) tended_.clear();
  uint64_t& newest = tended_[{wave.id.origin, wave.kind()}];
  if (wave.id.number <= newest) return;
  newest = wave.id.number;
  if (observing) observe(now, passage);
  // Entries go only to orphans. One that is merely slow would be slowed further by more copies.
  const bool light = wave.segment()->entries.empty();
  for (const Ward& ward : wards_) {
    const bool called = now < ward.called_until;
    if (called && std::ranges::count(passage.awaited, ward.address, &Child::address) != 0) continue;
    if ((observing || called) && (light || now < ward.until) &&
        !is_unwanted(now, wave, ward.address))
      outbox_.send(ward.address, Down{passage.wave});
  }
}

void Relay::receive(Time now, Address from, const Up& up) {
  std::erase_if(pulling_until_, [&](const auto& pulling) {
    return pulling.first == from || now >= pulling.second;
  });
  if (up.pulls_from != Index()) pulling_until_[from] = now + patience_.for_election();
  const auto ward = std::ranges::find(wards_, from, &Ward::address);
  if (up.orphan && ward != wards_.end()) {
    ward->until = now + patience_.for_election();
    if (now < ward->called_until) ward->called_until = ward->until;
  }
  Passage* passage = find(up.wave);
  if (!passage || up.filling) pass_on_life(now, from, up);
  if (!passage) return;
  if (std::holds_alternative<Beat>(passage->wave->question))
    tree_.note_round_trip(from, now - passage->arrived, up.pulls_from != Index());
  add(now, *passage, up.tally);
  if (up.complete) {
    std::erase_if(passage->awaited, [&](const Child& child) { return child.address == from; });
  }
}

// A daemon that is starved of CPU answers every wave after it has been forgotten. That is no vote,
// but neither is it silence. It speaks for its sender alone: the rest of it may be of any age. Nor
// is one silent that waits for its first snapshot, though only others can tell its seat.
void Relay::pass_on_life(Time now, Address from, const Up& up) {
  const auto sender = log_.membership().latest().seat_at(from);
  if (!sender || !(up.filling || up.tally.alive.test(*sender))) return;
  const auto newest = std::find_if(
      passages_.rbegin(), passages_.rend(),
      [](const Passage& passage) { return std::holds_alternative<Beat>(passage.wave->question); });
  if (newest == passages_.rend()) return;
  Tally life;
  life.alive.set(*sender);
  // Nor does it show that its sender has the job's end.
  if (std::get<Beat>(newest->wave->question).bulletin.ended_by != Index()) life.ailing = life.alive;
  add(now, *newest, life);
}

void Relay::receive_pong(Time now, Address from) {
  for (const Child& child : tree_.adopt(from)) {
    // The newest wave of each kind says all that the older ones did.
    std::vector<Passage*> newest;
    for (Passage& passage : passages_) {
      // Nothing repeats a pre-vote, and it may need the last seat that a search comes to.
      const int timeouts = std::holds_alternative<PreVote>(passage.wave->question) ? 4 : 2;
      const bool recent = now < passage.arrived + timeouts * patience_.for_election();
      if (!recent || std::ranges::count(passage.branches, child.arc) == 0) continue;
      std::erase_if(newest, [&](const Passage* other) {
        return other->wave->kind() == passage.wave->kind();
      });
      newest.push_back(&passage);
    }
    for (Passage* passage : newest) send_down(now, *passage, child);
  }
}

void Relay::consult_voter(Time now, Passage& passage) {
  const Reply reply = voter_.consider(now, *passage.wave);
  passage.settled = reply.settled;
  add(now, passage, reply.tally);
}

void Relay::add(Time now, Passage& passage, const Tally& tally) {
  if (!passage.tally.merge(tally)) return;
  passage.news = true;
  passage.partial_at = std::min(passage.partial_at, now + kPartialWait);
  if (passage.quota == 0 || passage.tally.yes.count() < passage.quota) return;
  passage.quota = 0;
  passage.partial_at = now;
}

void Relay::flush(Time now) {
  for (Passage& passage : passages_) {
    if (!passage.settled) consult_voter(now, passage);
    if (passage.news || !passage.complete) report(now, passage);
  }
  // A leaf that has answered has no more use for a wave, and most daemons are leaves.
  if (!wards_.empty()) return;
  std::erase_if(passages_, [&](const Passage& passage) {
    if (!passage.settled || !passage.served.empty() || passage.parents.empty()) return false;
    const WaveId id = passage.wave->id;
    if (id.origin != forgotten_.origin || id.number > forgotten_.number) forgotten_ = id;
    return true;
  });
}

void Relay::report(Time now, Passage& passage) {
  const bool reporting = !passage.parents.empty() && passage.wave->wants_reply();
  // A leaf that waits for its disk says nothing meanwhile, as most rounds need no assent. One that
  // is repeated may. And there are no beats to tell a candidate a slow disk from a dead daemon.
  const Segment* segment = passage.wave->segment();
  const bool wants_assent = std::holds_alternative<Vote>(passage.wave->question) ||
                            std::holds_alternative<Census>(passage.wave->question) ||
                            (segment && segment->entries.empty());
  const bool leaf = passage.served.empty() && !wants_assent;
  if (!reporting || leaf) passage.partial_at = kNever;
  if (!reporting) return;

  const bool complete =
      passage.settled && std::ranges::all_of(passage.awaited, [&](const Child& child) {
        return tree_.late(child.arc);
      });
  if (!complete && now < passage.partial_at) return;
  const bool orphan = now >= in_tree_at_ + 3 * patience_.for_reply() / 2;
  const bool filling = has_processes_ && log_.empty() && now < log_.expected_until();
  for (const Address parent : passage.parents) {
    outbox_.send(parent, Up{passage.wave->id, passage.tally, complete, orphan, voter_.is_stuck(),
                            filling, log_.commit(), pulls_from_});
  }
  passage.news = false;
  passage.complete = complete;
  passage.partial_at = kNever;
}

void Relay::collect(const std::function<void(const Wave&, const Tally&, const Tally&)>& visit) {
  for (Passage& passage : passages_) {
    if (!passage.parents.empty() || !std::exchange(passage.news, false)) continue;
    if (!passage.wave->wants_reply()) continue;
    const Tally& tally = passage.tally;
    const Tally before =
        std::exchange(passage.collected, {.alive = tally.alive, .standing = tally.standing});
    visit(*passage.wave, tally,
          {.alive = tally.alive - before.alive,
           .standing = tally.standing - before.standing,
           .ailing = tally.ailing});
  }
}

Time Relay::deadline() const {
  Time earliest = kNever;
  for (const Passage& passage : passages_) {
    if (!passage.parents.empty()) earliest = std::min(earliest, passage.partial_at);
  }
  return earliest;
}

}  // namespace pset
