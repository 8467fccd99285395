#include "keep/handover.hpp"

#include "keep/transfer.hpp"
#include "local/admin.hpp"

namespace pset::keep {

constexpr size_t kOthersAtOnce = 16;

bool Handover::is_awaited() {
  const auto status = admin::call(settings_.dir, admin::GetStatus{.roster = true}, kCallLimit);
  if (!status) return status.error().status == PSET_TIMED_OUT;
  const auto stays = [&](const admin::Seat& seat) {
    return seat.launched && seat.keeper != settings_.identity.address;
  };
  const std::optional<MemoryCheckpoint>& last = status->in_memory;
  if (!last || last->fate == MemoryCheckpoint::Fate::kLost || status->ended || status->ending ||
      !status->in_touch || std::ranges::none_of(status->roster, stays) ||
      threads_.stop_descriptor() < 0) {
    return false;
  }
  const CheckpointId id = last->id;
  threads_.reap();
  const std::lock_guard lock(mutex_);
  bool awaited = false;
  for_each_number(store_.ranks_of(id), [&](uint32_t rank) {
    if (safe_.contains({id, rank})) return;
    awaited = true;
    for (const Address peer : store_.find({id, rank}).peers) start_asking(peer, id);
  });
  // A spare may have had its copy from a third node, so the others are asked in turn.
  for (size_t count = 0; awaited && count < kOthersAtOnce; ++count) {
    const admin::Seat& seat = status->roster[next_seat_++ % status->roster.size()];
    if (seat.keeper && stays(seat)) start_asking(*seat.keeper, id);
  }
  return awaited;
}

// A launcher says that it is leaving before it asks, so no two count on each other.
void Handover::start_asking(Address peer, CheckpointId id) {
  if (!asking_.insert(peer).second) return;
  threads_.spawn([=, this] {
    const Result<Held> held = ask(settings_.identity, peer, id, threads_.stop_descriptor());
    const std::lock_guard lock(mutex_);
    asking_.erase(peer);
    if (held && !held->leaving)
      for_each_number(held->ranks, [&](uint32_t rank) { safe_.insert({id, rank}); });
  });
}

}  // namespace pset::keep
