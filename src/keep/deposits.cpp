#include "keep/deposits.hpp"

#include <sys/stat.h>

#include "keep/disk_tier.hpp"
#include "keep/folder.hpp"

namespace pset::keep {

namespace fs = std::filesystem;

Result<std::optional<Checksum>> deposit(Link& link, const Store& store, const Deposit& offered) {
  const std::optional<Checksum> known = store.find(offered.part).checksum;
  // Only the world that has just sealed a part can vouch for one that has no checksum.
  if (!known && !offered.is_running) return fail(PSET_NOT_FOUND, "there is no sound copy");
  return link.send(encode(Envelope{store.world(), offered}))
      .and_then([&] { return link.receive_as<Demand>(); })
      .and_then([&](Demand demand) -> Result<std::optional<Checksum>> {
        if (demand.held) return std::nullopt;
        if (!demand.wanted) return fail(PSET_CONFLICT, "it has a later attempt or checkpoint");
        return deliver_folder(link, store.path_of(offered.part), known);
      });
}

Result<std::optional<Checksum>> deposit(const Identity& self, Address peer, const Store& store,
                                        const Deposit& offered, int stop) {
  return Link::dial(self, peer, stop).and_then([&](Link link) {
    return deposit(link, store, offered);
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
  store_.note_committed(committed);  // first, or a part's owner would take it for lost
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
  store_.look_for_files(part);
  const bool held = store_.find(part).checksum.has_value();
  const bool wanted = !held && is_open_to(offered) && drop_outdated_by(offered);
  if (!link.send(encode(Demand{held, wanted})) || !wanted) return;
  // They are there already, unless /dev/shm has been emptied.
  for (const fs::path& folder : {store_.root().parent_path(), store_.root()})
    mkdir(folder.c_str(), 0700);
  const fs::path draft = store_.new_draft();
  const Intake intake{part, store_.streams(),
                      offered.has_buddies ? settings_.spares_guests : settings_.spares_ranks,
                      store_.world()};
  const Result<> taken = receive_folder(link, draft, intake).and_then([&](Taken files) {
    return install(draft, offered, {files.checksum, offered.roles, {link.peer()}, files.footprint});
  });
  remove_folder(draft);
  std::ignore = link.send(encode(Receipt{taken ? "" : taken.error().message}));
}

// A spare has no world that would free the deposits of earlier checkpoints.
bool Deposits::drop_outdated_by(const Deposit& offered) {
  const CheckpointId id = offered.part.id;
  store_.note_committed(offered.committed);
  for (const auto& [part, checksum] : store_.holdings()) {
    const bool is_dropped = offered.is_running && part.rank == offered.part.rank && part.id < id &&
                            part.id != offered.committed;
    if ((part.id < offered.committed || is_dropped) && !discard(part, offered)) return false;
  }
  return id >= store_.committed();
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
