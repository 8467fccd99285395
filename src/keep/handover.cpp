#include "keep/handover.hpp"

#include "keep/deposits.hpp"
#include "keep/log_calls.hpp"

namespace pset::keep {
namespace {

using Fate = MemoryCheckpoint::Fate;

constexpr size_t kOthersAtOnce = 16;
constexpr Duration kRosterInterval = std::chrono::seconds(5);
// Before each round of deposits. The others' answers, or a new world, often make it needless.
constexpr Duration kDepositPause = std::chrono::milliseconds(300);

}  // namespace

void Handover::note_roster(Time now, bool at_once) {
  if (at_once) roster_due_ = now;
  if (now < roster_due_ || !threads_.reap()) return;
  roster_due_ = now + kRosterInterval;
  threads_.spawn([this] {
    auto status = read_log(settings_, {.roster = true});
    const std::lock_guard lock(mutex_);
    if (status) status_ = *std::move(status);
  });
}

bool Handover::is_awaited(Version left) {
  const auto status = read_log(settings_, {.roster = true});
  threads_.reap();
  const std::lock_guard lock(mutex_);
  if (status) status_ = *status;
  if (!status_) return status.error().status == PSET_TIMED_OUT;
  const std::vector<admin::Seat>& roster = status_->roster;
  const bool in_touch = status && status->in_touch;
  // Out of touch the roster may be old, and only the others can tell that they have left too.
  const auto stays = [&](const admin::Seat& seat) {
    return seat.launched && seat.keeper && seat.keeper != settings_.identity.address &&
           (in_touch || !gone_.contains(*seat.keeper));
  };
  if (status_->in_memory) store_.note_committed(status_->in_memory->id);
  if (is_over(*status_) || threads_.stop_descriptor() < 0) return false;
  // An old roster may lack a spare, which finds us through the log for as long as daemons run.
  if (std::ranges::none_of(roster, stays) && (in_touch || have_daemons_gone(*status_)))
    return false;
  const CheckpointId committed = store_.committed();
  const std::vector<Part> parts = unsafe_parts(committed);
  // A commit on another thread may just have dropped the parts that we looked for.
  if (parts.empty()) return store_.committed() > committed;
  for (const Part& part : parts) {
    for (const Address peer : store_.find(part).peers) start_asking(peer, parts);
  }
  // A spare may have had its copy from a third node, so the others are asked in turn.
  for (size_t count = 0; count < kOthersAtOnce; ++count) {
    const admin::Seat& seat = roster[next_seat_++ % roster.size()];
    if (stays(seat)) start_asking(*seat.keeper, parts);
  }
  // Only a later world fetches. The log shows ours as current until its end can be committed.
  left = std::max(left, parts.back().id.version);
  if (!in_touch || !status_->world.current || status_->world.set.version <= left) {
    std::vector<Address> stayers;
    for (const admin::Seat& seat : roster) {
      if (stays(seat)) stayers.push_back(*seat.keeper);
    }
    start_deposits(std::move(stayers), parts, left);
  }
  return true;
}

bool Handover::have_daemons_gone(const admin::Status& status) {
  if (!daemons_) {
    std::vector<Address> others;
    for (const admin::Seat& seat : status.roster) {
      if (!seat.retired && seat.host.address != status.host.address)
        others.push_back(seat.host.address);
    }
    daemons_.emplace(status.host.address, std::move(others));
  }
  return daemons_->finds_no_majority();
}

// A commit that is under way, or that we have not heard of, would outdate the last one. Only the
// end of its world rules that out.
bool Handover::is_needed(CheckpointId id, CheckpointId committed) const {
  const std::optional<MemoryCheckpoint>& last = status_->in_memory;
  if (id <= committed)
    return id == committed && !(last && last->id == id && last->fate == Fate::kLost);
  const WorldState& world = status_->world;
  return id.version >= std::max(world.set.version, started_) &&
         (world.current || id.version > world.set.version);
}

std::vector<Part> Handover::unsafe_parts(CheckpointId committed) const {
  std::vector<Part> parts;
  for (const auto& [part, checksum] : store_.holdings()) {
    if (checksum && !safe_.contains(part) && is_needed(part.id, committed)) parts.push_back(part);
  }
  return parts;
}

// The rank picks the first to be tried, so that two leavers give a part to the same launcher.
void Handover::start_deposits(std::vector<Address> stayers, const std::vector<Part>& parts,
                              Version left) {
  if (depositing_ > 0) return;
  const Time now = current_time();
  if (!deposits_due_) deposits_due_ = now + kDepositPause;
  if (now < *deposits_due_) return;
  deposits_due_.reset();
  // The log may not show yet who leaves. One that is silent would hold up the round for good.
  std::erase_if(stayers, [&](Address peer) {
    return gone_.contains(peer) || (asking_.contains(peer) && !heard_.contains(peer));
  });
  const size_t tried = kOthersAtOnce * deposit_rounds_++;
  const size_t streams = store_.streams().limit();
  depositing_ = streams;
  for (size_t stream = 0; stream < streams; ++stream) {
    threads_.spawn([=, this] {
      for (size_t at = stream; at < parts.size(); at += streams)
        deposit_with_one_of(stayers, parts[at].rank + tried, parts[at], left);
      --depositing_;
    });
  }
}

// The part is safe only once that launcher has been asked, and is not leaving itself.
void Handover::deposit_with_one_of(const std::vector<Address>& stayers, size_t first,
                                   const Part& part, Version left) {
  for (size_t count = 0; count < std::min(stayers.size(), kOthersAtOnce); ++count) {
    const Address peer = stayers[(first + count) % stayers.size()];
    const Deposit offered{part, store_.find(part).roles, store_.committed(), left};
    if (deposit(settings_.identity, peer, store_, offered, threads_.stop_descriptor()))
      return store_.note_peer(part, peer);
  }
}

// A launcher says that it is leaving before it asks, so no two count on each other.
void Handover::start_asking(Address peer, const std::vector<Part>& parts) {
  if (!asking_.insert(peer).second) return;
  std::map<CheckpointId, Runs> ranks;
  for (const Part& part : parts) append(ranks[part.id], part.rank);
  threads_.spawn([=, this] {
    for (const auto& [id, verify] : ranks) {
      const Result<Held> held =
          ask(settings_.identity, peer, store_.world(), {id, verify}, threads_.stop_descriptor());
      const std::lock_guard lock(mutex_);
      note_answer(peer, id, held);
    }
    const std::lock_guard lock(mutex_);
    asking_.erase(peer);
  });
}

void Handover::note_answer(Address peer, CheckpointId id, const Result<Held>& held) {
  if (held ? held->leaving : is_refusal(held.error())) gone_.insert(peer);
  if (!held) return;
  heard_.insert(peer);
  store_.note_committed(held->committed);
  started_ = std::max(started_, held->started);
  if (held->leaving) return;
  gone_.erase(peer);
  for_each_number(held->ranks, [&](uint32_t rank) { safe_.insert({id, rank}); });
}

}  // namespace pset::keep
