#include "flush/held_parts.hpp"

#include <fcntl.h>

namespace pset::flush {

namespace fs = std::filesystem;

void HeldParts::hold(const keep::Part& part, Time now) {
  const std::lock_guard lock(mutex_);
  keep::Store::Entry entry = store_.find(part);
  if (!entry.checksum || held_.contains(part)) return;
  const fs::path from = store_.path_of(part);
  fs::path to = fs::path(from).replace_filename(fmt::format("held.{}", ++count_));
  if (::rename(from.c_str(), to.c_str()) == 0) held_[part] = {std::move(to), std::move(entry), now};
}

bool HeldParts::is_empty() const {
  const std::lock_guard lock(mutex_);
  return held_.empty();
}

std::vector<fs::path> HeldParts::release(const FlushState& log, CheckpointId logged, Time read_at) {
  const bool is_log_behind = logged < store_.committed();
  const std::lock_guard lock(mutex_);
  std::vector<fs::path> folders;
  std::erase_if(held_, [&](const auto& one) {
    const auto& [part, held] = one;
    const bool is_needed =
        held.since > read_at || (is_log_behind && part.id >= logged) ||
        (log.unflushed && log.unflushed->id == part.id) ||
        (log.open && log.open->commit.id == part.id && !log.open->written.contains(part.rank));
    if (!is_needed) folders.push_back(held.folder);
    return !is_needed;
  });
  return folders;
}

std::set<CheckpointId> HeldParts::checkpoints() const {
  const std::lock_guard lock(mutex_);
  std::set<CheckpointId> ids;
  for (const auto& [part, checksum] : store_.holdings()) {
    if (checksum) ids.insert(part.id);
  }
  for (const auto& [part, held] : held_) ids.insert(part.id);
  return ids;
}

std::vector<uint32_t> HeldParts::ranks_of(CheckpointId id) const {
  const std::lock_guard lock(mutex_);
  std::set<uint32_t> ranks;
  for_each_number(store_.ranks_of(id), [&](uint32_t rank) { ranks.insert(rank); });
  for (const auto& [part, held] : held_) {
    if (part.id == id) ranks.insert(part.rank);
  }
  return {ranks.begin(), ranks.end()};
}

Result<HeldParts::Opened> HeldParts::open(const keep::Part& part) const {
  const std::lock_guard lock(mutex_);
  const auto found = held_.find(part);
  const Held held =
      found != held_.end() ? found->second : Held{store_.path_of(part), store_.find(part)};
  Descriptor folder(::open(held.folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (folder && held.entry.checksum) return Opened{std::move(folder), held.entry};
  return fail(PSET_SYSTEM_ERROR, "rank {}'s files are no longer in memory", part.rank);
}

}  // namespace pset::flush
