#include "keep/deposits.hpp"

#include "keep/folder.hpp"

namespace pset::keep {
namespace {

namespace fs = std::filesystem;

// What a running world may keep for each slot: two ranks' parts of two checkpoints.
constexpr uint64_t kPartsPerSlot = 4;

uint64_t bytes_in(const fs::path& folder) {
  uint64_t bytes = 0;
  std::error_code error;
  for (fs::recursive_directory_iterator at(folder, error), end; at != end; at.increment(error)) {
    const uint64_t size = at->file_size(error);
    if (!error) bytes += size;
  }
  return bytes;
}

}  // namespace

Result<> deposit(const Identity& self, Address peer, const Store& store, const Part& part,
                 int stop) {
  const Store::Entry entry = store.find(part);
  if (!entry.checksum) return fail(PSET_NOT_FOUND, "there is no sound copy");
  return call(self, peer, Deposit{part, entry.roles}, stop).and_then([&](Link link) {
    return link.receive_as<Demand>().and_then([&](Demand demand) -> Result<> {
      if (demand.held) return {};
      if (!demand.wanted) return fail(PSET_CONFLICT, "it has a world, or no room");
      return deliver_folder(link, store.path_of(part), entry.checksum).map([](Checksum) {});
    });
  });
}

void Deposits::set_open(bool is_open) {
  const std::lock_guard lock(mutex_);
  is_open_ = is_open;
}

void Deposits::serve(Link& link, const Deposit& offered) {
  const std::lock_guard turn(turn_);
  const Part& part = offered.part;
  const bool held = store_.find(part).checksum.has_value();
  const bool wanted = !held && discard(part) && make_room_for(part.id);
  if (!link.send(encode(Demand{held, wanted})) || !wanted) return;
  const fs::path draft = store_.new_draft();
  const Result<> taken = receive_folder(link, draft).and_then([&](Checksum checksum) {
    return install(draft, part, {checksum, offered.roles, {link.peer()}});
  });
  remove_folder(draft);
  std::ignore = link.send(encode(Receipt{taken ? "" : taken.error().message}));
}

// A spare has no world that would free the deposits of earlier checkpoints.
bool Deposits::make_room_for(CheckpointId id) {
  store_.note_committed(id);
  uint64_t bytes = limit_bytes_;
  for (const auto& [part, checksum] : store_.holdings()) {
    if (part.id < id && !discard(part)) return false;
    if (part.id == id) bytes += bytes_in(store_.path_of(part));
  }
  return id == store_.committed() && bytes <= kPartsPerSlot * slots_ * limit_bytes_;
}

// False if a world has the store.
bool Deposits::discard(const Part& part) {
  const fs::path draft = store_.new_draft();
  {
    const std::lock_guard lock(mutex_);
    if (!is_open_) return false;
    store_.forget(part);
    std::ignore = ::rename(store_.path_of(part).c_str(), draft.c_str());
  }
  remove_folder(draft);
  return true;
}

Result<> Deposits::install(const fs::path& draft, const Part& part, Store::Entry entry) {
  const std::lock_guard lock(mutex_);
  if (!is_open_) return fail(PSET_SUPERSEDED, "a world has begun");
  if (::rename(draft.c_str(), store_.path_of(part).c_str()) != 0) return fail_errno("keep a copy");
  store_.add(part, std::move(entry));
  return {};
}

}  // namespace pset::keep
