#include "keep/handover.hpp"

#include "keep/transfer.hpp"
#include "local/admin.hpp"

namespace pset::keep {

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
  const std::lock_guard lock(mutex_);
  bool awaited = false;
  for_each_number(store_.ranks_of(id), [&](uint32_t rank) {
    if (safe_.contains({id, rank})) return;
    awaited = true;
    for (const Address peer : store_.find({id, rank}).peers) {
      if (asked_.emplace(peer, id).second) threads_.spawn([=, this] { keep_asking(peer, id); });
    }
  });
  return awaited;
}

// A launcher says that it is leaving before it asks, so no two count on each other.
void Handover::keep_asking(Address peer, CheckpointId id) {
  do {
    const Result<Held> held = ask(settings_.identity, peer, id, threads_.stop_descriptor());
    if (!held || held->leaving) continue;
    const std::lock_guard lock(mutex_);
    for_each_number(held->ranks, [&](uint32_t rank) { safe_.insert({id, rank}); });
  } while (threads_.pause());
}

}  // namespace pset::keep
