#include "keep/deposits.hpp"

#include "keep/disk_tier.hpp"
#include "keep/folder.hpp"
#include "keep/room.hpp"

namespace pset::keep {
namespace {

namespace fs = std::filesystem;

// What a running world may keep for each slot: two ranks' parts of two checkpoints.
constexpr uint64_t kPartsPerSlot = 4;
// Between worlds the ranks' memory is free, and a quarter of what is free is better spent on the
// only copies of some files.
constexpr uint64_t kShareOfRoom = 4;

}  // namespace

Result<std::optional<Checksum>> deposit(const Identity& self, Address peer, const Store& store,
                                        const Deposit& offered, int stop) {
  const std::optional<Checksum> known = store.find(offered.part).checksum;
  // Only the world that has just sealed a part can vouch for one that has no checksum.
  if (!known && !offered.is_running) return fail(PSET_NOT_FOUND, "there is no sound copy");
  return call(self, peer, {store.world(), offered}, stop).and_then([&](Link link) {
    return link.receive_as<Demand>().and_then(
        [&](Demand demand) -> Result<std::optional<Checksum>> {
          if (demand.held) return std::nullopt;
          if (!demand.wanted) return fail(PSET_CONFLICT, "it has a world, or no room");
          return deliver_folder(link, store.path_of(offered.part), known);
        });
  });
}

void Deposits::set_world(std::optional<Version> world) {
  const std::lock_guard lock(mutex_);
  world_ = world;
}

bool Deposits::has_world() {
  const std::lock_guard lock(mutex_);
  return world_.has_value();
}

void Deposits::drop_before(CheckpointId committed) {
  for (const auto& [part, checksum] : store_.holdings()) {
    if (part.id < committed && !discard(part, {})) return;
  }
}

// A world lists the store once, at its start, and would never find a part that came later. Nor
// would it free one. But its launcher may be the last to hear that it can't go on.
bool Deposits::is_open_to(const Deposit& offered) {
  const std::lock_guard lock(mutex_);
  return !world_ || world_ <= offered.left;
}

void Deposits::serve(Link& link, const Deposit& offered) {
  const Part& part = offered.part;
  const bool held = store_.find(part).checksum.has_value();
  const bool wanted = !held && is_open_to(offered) && make_room_for(offered);
  if (!link.send(encode(Demand{held, wanted})) || !wanted) return;
  const fs::path draft = store_.new_draft();
  Intake intake{part, store_.streams(), {}, store_.world()};
  // Other worlds' ranks may run here. The only copies of some files come before their next ones.
  if (offered.is_running) intake.spares_ranks = settings_.spares_ranks;
  const Result<> taken = receive_folder(link, draft, intake).and_then([&](Taken files) {
    return install(draft, offered, {files.checksum, offered.roles, {link.peer()}, files.footprint});
  });
  remove_folder(draft);
  std::ignore = link.send(encode(Receipt{taken ? "" : taken.error().message}));
}

// A spare has no world that would free the deposits of earlier checkpoints.
bool Deposits::make_room_for(const Deposit& offered) {
  const CheckpointId id = offered.part.id;
  store_.note_committed(offered.committed);
  const uint64_t limit = std::max(offered.limit_bytes, settings_.limit_bytes);
  uint64_t bytes = limit + settings_.deposited_beside(store_.world());
  for (const auto& [part, checksum] : store_.holdings()) {
    const bool is_dropped = offered.is_running && part.rank == offered.part.rank && part.id < id &&
                            part.id != offered.committed;
    if ((part.id < offered.committed || is_dropped) && !discard(part, offered)) return false;
    if (part.id == id) bytes += store_.find(part).footprint;
  }
  return id >= store_.committed() &&
         bytes <= std::max(kPartsPerSlot * slots_ * limit, room_in(store_.root()) / kShareOfRoom);
}

// False if a world has the store.
bool Deposits::discard(const Part& part, const Deposit& offered) {
  const fs::path draft = store_.new_draft();
  {
    const std::lock_guard lock(mutex_);
    if (!is_open_to(offered)) return false;
    if (settings_.disk) settings_.disk->hold(part);
    store_.forget(part);
    std::ignore = ::rename(store_.path_of(part).c_str(), draft.c_str());
  }
  remove_folder(draft);
  return true;
}

Result<> Deposits::install(const fs::path& draft, const Deposit& offered, Store::Entry entry) {
  const Part& part = offered.part;
  const std::lock_guard lock(mutex_);
  if (!is_open_to(offered)) return fail(PSET_SUPERSEDED, "a world has begun");
  if (store_.find(part).checksum) return {};  // two launchers have given it at once
  std::ignore = discard(part, offered);       // a damaged copy, if there is one
  if (::rename(draft.c_str(), store_.path_of(part).c_str()) != 0) return fail_errno("keep a copy");
  store_.add(part, std::move(entry));
  return {};
}

}  // namespace pset::keep
