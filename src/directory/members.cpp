#include "directory/members.hpp"

#include <algorithm>
#include <atomic>
#include <mutex>

#include "base/hash.hpp"

namespace pset {
namespace {

// A list of fewer runs is scanned in under a microsecond, and never gets an index.
constexpr uint32_t kMinIndexedRuns = 512;
constexpr uint32_t kNoRank = UINT32_MAX;

uint32_t position_in(const Run& run, Slot slot) {
  if (slot == run.first) return 0;
  // Irregular lists are all pairs, which need no division.
  if (run.count <= 2) return run.count == 2 && slot == run.at(1) ? 1 : kNoRank;
  const int64_t offset = int64_t{slot} - run.first;
  if (run.stride == 0 || offset % run.stride != 0) return kNoRank;
  const int64_t position = offset / run.stride;
  return position > 0 && position < run.count ? position : kNoRank;
}

uint32_t scan(const RunTree& tree, Slot slot) {
  uint32_t found = kNoRank;
  tree.for_each_leaf([&](std::span<const Run> runs, uint32_t rank) {
    if (found != kNoRank) return;
    for (const Run& run : runs) {
      if (const uint32_t position = position_in(run, slot); position != kNoRank) {
        found = rank + position;
        return;
      }
      rank += run.count;
    }
  });
  return found;
}

std::vector<uint32_t> ranks_by_id(const RunTree& tree) {
  std::vector<uint32_t> ranks(tree.size() + 1, kNoRank);
  tree.for_each_slot([&](uint32_t rank, Slot slot) {
    if (slot > kMaxProcesses) return;
    if (slot >= ranks.size()) ranks.resize(slot + slot / 4 + 1, kNoRank);
    ranks[slot] = rank;
  });
  return ranks;
}

}  // namespace

struct Members::Storage {
  explicit Storage(RunTree list) : tree(std::move(list)) {}

  // Scans until they have cost about as much as the index will.
  [[nodiscard]] bool index_pays() const {
    if (tree.run_count() < kMinIndexedRuns) return false;
    if (scans.load(std::memory_order_relaxed) > tree.size() / tree.run_count()) return true;
    scans.fetch_add(1, std::memory_order_relaxed);
    return false;
  }

  [[nodiscard]] uint32_t look_up(Slot slot) const {
    std::call_once(indexed, [this] { ranks = ranks_by_id(tree); });
    return slot < ranks.size() ? ranks[slot] : kNoRank;
  }

  RunTree tree;
  mutable std::atomic<uint32_t> scans = 0;
  mutable std::once_flag indexed;
  mutable std::vector<uint32_t> ranks;
};

Members::Members(RunTree tree) : storage_(std::make_shared<Storage>(std::move(tree))) {}

Members::Members(const Runs& runs) {
  const Splice everything{0, 0, runs};
  Result<Members> members = spliced({&everything, 1});
  PSET_ASSERT(members.has_value());
  *this = *std::move(members);
}

const RunTree& Members::tree() const {
  static const RunTree kEmpty;
  return storage_ ? storage_->tree : kEmpty;
}

uint32_t Members::size() const { return tree().size(); }

uint32_t Members::vacancies() const { return tree().vacancies(); }

ProcessId Members::at(uint32_t rank) const {
  return rank < size() ? holder(tree().at(rank)) : ProcessId();
}

std::optional<uint32_t> Members::rank_of(ProcessId process) const {
  if (!storage_ || is_vacant(process.value)) return std::nullopt;
  const bool indexed = process.value <= kMaxProcesses && storage_->index_pays();
  const uint32_t rank = indexed ? storage_->look_up(process.value) : scan(tree(), process.value);
  return rank == kNoRank ? std::nullopt : std::optional(rank);
}

Runs Members::runs() const {
  Runs stored = slot_runs();
  if (vacancies() == 0) return stored;
  Runs shown;
  for_each_number(stored, [&](Slot slot) { append(shown, holder(slot).value); });
  return shown;
}

Runs Members::slot_runs() const {
  Runs all;
  all.reserve(tree().run_count());
  tree().for_each_leaf([&](std::span<const Run> runs, uint32_t /*first_rank*/) {
    all.insert(all.end(), runs.begin(), runs.end());
  });
  return all;
}

Slots Members::slots() const {
  Slots all(size());
  tree().for_each_slot([&](uint32_t rank, Slot slot) { all[rank] = slot; });
  return all;
}

Result<Members> Members::spliced(std::span<const Splice> splices) const {
  if (splices.empty()) return *this;
  RunTree list = tree();
  for (const auto& [rank, removed, inserted] : splices) {
    if (uint64_t{rank} + removed > list.size()) {
      return fail(PSET_BAD_ARGUMENT, "can't take {} members from rank {} of a list of {}", removed,
                  rank, list.size());
    }
    if (!std::ranges::all_of(inserted, &Run::valid) ||
        list.size() - removed + length(inserted) > kMaxProcesses) {
      return fail(PSET_BAD_ARGUMENT, "a list holds valid runs of {} members at most",
                  kMaxProcesses);
    }
    list.splice(rank, removed, inserted);
  }
  return Members(std::move(list));
}

uint64_t digest_of(Slots slots) {
  for (Slot& slot : slots) slot = holder(slot).value;
  return hash_bytes({reinterpret_cast<const char*>(slots.data()), slots.size() * sizeof(Slot)});
}

}  // namespace pset
