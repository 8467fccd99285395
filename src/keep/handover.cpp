#include "keep/handover.hpp"

#include "keep/deposits.hpp"
#include "keep/transfer.hpp"
#include "local/admin.hpp"

namespace pset::keep {
namespace {

constexpr size_t kOthersAtOnce = 16;
constexpr Duration kRosterInterval = std::chrono::seconds(5);
// Before each round of deposits. The others' answers, or a new world, often make it needless.
constexpr Duration kDepositPause = std::chrono::milliseconds(300);

bool is_refusal(const Error& error) {
  return error.message.ends_with(std::make_error_code(std::errc::connection_refused).message());
}

}  // namespace

void Handover::note_roster(Time now, bool at_once) {
  if (at_once) roster_due_ = now;
  if (now < roster_due_ || !threads_.reap()) return;
  roster_due_ = now + kRosterInterval;
  threads_.spawn([this] {
    auto status = admin::call(settings_.dir, admin::GetStatus{.roster = true}, kCallLimit);
    const std::lock_guard lock(mutex_);
    if (status) status_ = *std::move(status);
  });
}

bool Handover::is_awaited() {
  const auto status = admin::call(settings_.dir, admin::GetStatus{.roster = true}, kCallLimit);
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
  const std::optional<MemoryCheckpoint>& last = status_->in_memory;
  if (last) store_.note_committed(last->id);
  const CheckpointId id = checkpoint_to_keep(in_touch);
  const bool is_lost = last && last->id == id && last->fate == MemoryCheckpoint::Fate::kLost;
  if (is_lost || status_->ended || status_->ending || threads_.stop_descriptor() < 0) return false;
  // An old roster may lack a spare, which finds us through the log for as long as daemons run.
  if (std::ranges::none_of(roster, stays) && (in_touch || have_daemons_gone(*status_)))
    return false;
  bool awaited = false;
  for_each_number(store_.ranks_of(id), [&](uint32_t rank) {
    if (safe_.contains({id, rank})) return;
    awaited = true;
    for (const Address peer : store_.find({id, rank}).peers) start_asking(peer, id);
  });
  // A spare may have had its copy from a third node, so the others are asked in turn.
  for (size_t count = 0; awaited && count < kOthersAtOnce; ++count) {
    const admin::Seat& seat = roster[next_seat_++ % roster.size()];
    if (seat.keeper && stays(seat)) start_asking(*seat.keeper, id);
  }
  if (awaited && in_touch && !status_->world.current) {
    std::vector<Address> stayers;
    for (const admin::Seat& seat : roster) {
      if (seat.keeper && stays(seat)) stayers.push_back(*seat.keeper);
    }
    start_deposits(stayers, id);
  }
  // A commit on another thread may just have dropped the parts that we looked for.
  return awaited || store_.committed() > id;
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

// Out of touch, the first checkpoint that we hold may have been committed without our hearing.
CheckpointId Handover::checkpoint_to_keep(bool in_touch) const {
  const Holdings holdings = store_.holdings();
  if (in_touch || holdings.empty()) return store_.committed();
  return std::max(store_.committed(), holdings.begin()->first.id);
}

Runs Handover::unsafe_ranks(CheckpointId id) const {
  Runs ranks;
  for_each_number(store_.ranks_of(id), [&](uint32_t rank) {
    if (!safe_.contains({id, rank})) append(ranks, rank);
  });
  return ranks;
}

// The rank picks the first to be tried, so that two leavers give a part to the same launcher.
void Handover::start_deposits(const std::vector<Address>& stayers, CheckpointId id) {
  if (depositing_ > 0) return;
  if (!deposits_due_) deposits_due_ = current_time() + kDepositPause;
  if (current_time() < *deposits_due_) return;
  deposits_due_.reset();
  const std::vector<uint32_t> ranks = expand(unsafe_ranks(id));
  const size_t tried = kOthersAtOnce * deposit_rounds_++;
  depositing_ = kStreams;
  for (size_t stream = 0; stream < kStreams; ++stream) {
    threads_.spawn([=, this] {
      for (size_t at = stream; at < ranks.size(); at += kStreams)
        deposit_with_one_of(stayers, ranks[at] + tried, {id, ranks[at]});
      --depositing_;
    });
  }
}

// The part is safe only once that launcher has been asked, and is not leaving itself.
void Handover::deposit_with_one_of(const std::vector<Address>& stayers, size_t first,
                                   const Part& part) {
  for (size_t count = 0; count < std::min(stayers.size(), kOthersAtOnce); ++count) {
    const Address peer = stayers[(first + count) % stayers.size()];
    if (deposit(settings_.identity, peer, store_, part, threads_.stop_descriptor()))
      return store_.note_peer(part, peer);
  }
}

// A launcher says that it is leaving before it asks, so no two count on each other.
void Handover::start_asking(Address peer, CheckpointId id) {
  if (!asking_.insert(peer).second) return;
  const List list{id, unsafe_ranks(id)};
  threads_.spawn([=, this] {
    const Result<Held> held = ask(settings_.identity, peer, list, threads_.stop_descriptor());
    const std::lock_guard lock(mutex_);
    asking_.erase(peer);
    if (held ? held->leaving : is_refusal(held.error())) gone_.insert(peer);
    if (held) store_.note_committed(held->committed);
    if (held && !held->leaving)
      for_each_number(held->ranks, [&](uint32_t rank) { safe_.insert({id, rank}); });
  });
}

}  // namespace pset::keep
