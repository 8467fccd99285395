#include "storage/holes.hpp"

namespace pset {
namespace {

constexpr size_t kBytesInAWrite = size_t{8} << 20;

size_t bytes_of(const Stretch& patch) {
  size_t bytes = 0;
  for (const IndexedEntry& kept : patch.entries) bytes += weight_of(*kept.entry);
  return bytes;
}

}  // namespace

void Holes::add(const StoredArchive::Block& block) {
  if (!contains(block)) lacking_.emplace(block.last, block.after);
}

std::vector<Index> Holes::ends() const {
  std::vector<Index> all;
  all.reserve(count());
  for (const auto& [last, after] : lacking_) all.push_back(last);
  for (const auto& [last, patch] : patches_) all.push_back(last);
  return all;
}

std::optional<Stretch> Holes::wanted() const {
  if (lacking_.empty() || patch_bytes_ >= kBytesInAWrite) return std::nullopt;
  return Stretch{lacking_.begin()->second, lacking_.begin()->first};
}

void Holes::supply(const Stretch& patch) {
  PSET_ASSERT(patch.valid() && lacking_.at(patch.through) == patch.after);
  lacking_.erase(patch.through);
  patch_bytes_ += bytes_of(patch);
  patches_[patch.through] = patch;
}

std::vector<Stretch> Holes::patches() const {
  std::vector<Stretch> all;
  all.reserve(patches_.size());
  for (const auto& [last, patch] : patches_) all.push_back(patch);
  return all;
}

void Holes::close(const std::vector<Stretch>& patches) {
  for (const Stretch& patch : patches) {
    patch_bytes_ -= bytes_of(patch);
    patches_.erase(patch.through);
  }
}

}  // namespace pset
