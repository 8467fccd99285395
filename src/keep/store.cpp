#include "keep/store.hpp"

#include "keep/folder.hpp"

namespace pset::keep {

std::filesystem::path Store::path_of(const Part& part) const {
  return root_ / fmt::format("part.{}.{}.{}", part.id.version.value, part.id.number, part.rank);
}

std::filesystem::path Store::new_draft() { return root_ / fmt::format("draft.{}", ++drafts_); }

void Store::look_for_files(const Part& part) {
  const Entry entry = find(part);
  if (!entry.checksum) return;
  const Result<Listing> listing = list_folder(path_of(part));
  if (listing ? listing->footprint() != entry.footprint : is_damage(listing.error()))
    set_checksum(part, std::nullopt);
}

void Store::add(const Part& part, Entry entry) {
  const std::lock_guard lock(mutex_);
  entries_[part] = std::move(entry);
}

void Store::forget(const Part& part) {
  const std::lock_guard lock(mutex_);
  entries_.erase(part);
}

void Store::set_checksum(const Part& part, std::optional<Checksum> checksum) {
  const std::lock_guard lock(mutex_);
  if (entries_.contains(part)) entries_[part].checksum = checksum;
}

void Store::note_peer(const Part& part, Address peer) {
  const std::lock_guard lock(mutex_);
  if (entries_.contains(part)) entries_[part].peers.insert(peer);
}

void Store::note_lent(const Part& part) {
  const std::lock_guard lock(mutex_);
  if (entries_.contains(part)) entries_[part].was_ours = true;
}

Store::Entry Store::find(const Part& part) const {
  const std::lock_guard lock(mutex_);
  return entries_.contains(part) ? entries_.at(part) : Entry();
}

Holdings Store::holdings() const {
  const std::lock_guard lock(mutex_);
  Holdings holdings;
  for (const auto& [part, entry] : entries_) holdings[part] = entry.checksum;
  return holdings;
}

Runs Store::ranks_of(CheckpointId id) const {
  Runs ranks;
  for (const auto& [part, checksum] : holdings()) {
    if (part.id == id && checksum) append(ranks, part.rank);
  }
  return ranks;
}

void Store::note_committed(CheckpointId id) {
  const std::lock_guard lock(mutex_);
  committed_ = std::max(committed_, id);
}

CheckpointId Store::committed() const {
  const std::lock_guard lock(mutex_);
  return committed_;
}

}  // namespace pset::keep
