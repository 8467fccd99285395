#include "keep/deposits.hpp"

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

Result<> deposit(const Identity& self, Address peer, const Store& store, const Part& part,
                 Version left, int stop) {
  const Store::Entry entry = store.find(part);
  if (!entry.checksum) return fail(PSET_NOT_FOUND, "there is no sound copy");
  const Deposit offered{part, entry.roles, store.committed(), left};
  return call(self, peer, offered, stop).and_then([&](Link link) {
    return link.receive_as<Demand>().and_then([&](Demand demand) -> Result<> {
      if (demand.held) return {};
      if (!demand.wanted) return fail(PSET_CONFLICT, "it has a world, or no room");
      return deliver_folder(link, store.path_of(part), entry.checksum).map([](Checksum) {});
    });
  });
}

void Deposits::set_world(std::optional<Version> world) {
  const std::lock_guard lock(mutex_);
  world_ = world;
}

// A world lists the store once, at its start, and would never find a part that came later. Nor
// would it free one. But its launcher may be the last to hear that it can't go on.
bool Deposits::is_open_to(const Deposit& offered) {
  const std::lock_guard lock(mutex_);
  return !world_ || world_ <= offered.left;
}

void Deposits::serve(Link& link, const Deposit& offered) {
  const std::lock_guard turn(turn_);
  const Part& part = offered.part;
  const Holdings holdings = store_.holdings();
  const bool held = holdings.contains(part) && holdings.at(part);
  const bool wanted = !held && is_open_to(offered) &&
                      (!holdings.contains(part) || discard(part, offered)) &&
                      make_room_for(offered);
  if (!link.send(encode(Demand{held, wanted})) || !wanted) return;
  const fs::path draft = store_.new_draft();
  const Result<> taken =
      receive_folder(link, draft, {part, store_.streams()}).and_then([&](Taken files) {
        return install(draft, offered,
                       {files.checksum, offered.roles, {link.peer()}, files.footprint});
      });
  remove_folder(draft);
  std::ignore = link.send(encode(Receipt{taken ? "" : taken.error().message}));
}

// A spare has no world that would free the deposits of earlier checkpoints.
bool Deposits::make_room_for(const Deposit& offered) {
  const CheckpointId id = offered.part.id;
  store_.note_committed(offered.committed);
  uint64_t bytes = limit_bytes_;
  for (const auto& [part, checksum] : store_.holdings()) {
    if (part.id < offered.committed && !discard(part, offered)) return false;
    if (part.id == id) bytes += store_.find(part).footprint;
  }
  return id >= store_.committed() && bytes <= std::max(kPartsPerSlot * slots_ * limit_bytes_,
                                                       room_in(store_.root()) / kShareOfRoom);
}

// False if a world has the store.
bool Deposits::discard(const Part& part, const Deposit& offered) {
  const fs::path draft = store_.new_draft();
  {
    const std::lock_guard lock(mutex_);
    if (!is_open_to(offered)) return false;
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
  if (::rename(draft.c_str(), store_.path_of(part).c_str()) != 0) return fail_errno("keep a copy");
  store_.add(part, std::move(entry));
  return {};
}

}  // namespace pset::keep
