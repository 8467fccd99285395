#include "directory/members.hpp"

#include <algorithm>
#include <atomic>
#include <mutex>

#include "base/hash.hpp"
#include "directory/id_table.hpp"
#include "directory/splices.hpp"

namespace pset {
namespace {

// A list of fewer runs is scanned in under a microsecond, and never gets an index.
constexpr uint32_t kMinIndexedRuns = 512;
constexpr size_t kMaxNewcomers = 512;
constexpr uint32_t kNoRank = UINT32_MAX;

struct Placed {
  Slot slot = 0;
  uint32_t rank = 0;
};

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

// Each rank plus one, so that an id that is not there gives kNoRank.
IdTable<uint32_t> ranks_by_id(const RunTree& tree) {
  IdTable<uint32_t> ranks;
  tree.for_each_slot([&](uint32_t rank, Slot slot) {
    if (slot <= kMaxProcessId) ranks[ProcessId(slot)] = rank + 1;
  });
  return ranks;
}

// Where each process is in one list. It is built once scans have cost about as much as that will.
class RankIndex {
 public:
  explicit RankIndex(RunTree list) : list_(std::move(list)) {}

  [[nodiscard]] bool pays() const {
    if (scans_.load(std::memory_order_relaxed) > list_.size() / list_.run_count()) return true;
    scans_.fetch_add(1, std::memory_order_relaxed);
    return false;
  }

  [[nodiscard]] uint32_t look_up(Slot slot) const {
    std::call_once(built_, [this] { ranks_ = ranks_by_id(list_); });
    return ranks_.get(ProcessId(slot)) - 1;
  }

 private:
  RunTree list_;
  mutable std::atomic<uint32_t> scans_ = 0;
  mutable std::once_flag built_;
  mutable IdTable<uint32_t> ranks_;
};

bool keeps_ranks(std::span<const Splice> splices, size_t most_replaced) {
  uint64_t replaced = 0;
  for (const Splice& splice : splices) {
    if (splice.removed != length(splice.inserted)) return false;
    replaced += splice.removed;
  }
  return replaced <= most_replaced;
}

}  // namespace

// A repair moves nobody, so a list goes on using the index of the one that it came from. Building
// a new one would cost every process the whole list at every repair.
struct Members::Storage {
  RunTree tree;
  std::shared_ptr<const RankIndex> index;  // null if the list has few runs
  std::vector<Placed> newcomers;           // since the indexed list

  void inherit_index(const Storage& before, std::span<const Splice> splices) {
    index = before.index;
    newcomers = before.newcomers;
    for (const Splice& splice : splices) {
      uint32_t rank = splice.rank;
      for_each_number(splice.inserted, [&](Slot slot) { newcomers.push_back({slot, rank++}); });
    }
  }

  [[nodiscard]] uint32_t look_up(Slot slot) const {
    for (const Placed& placed : newcomers) {
      if (placed.slot == slot && tree.at(placed.rank) == slot) return placed.rank;
    }
    const uint32_t rank = index->look_up(slot);
    return rank != kNoRank && tree.at(rank) == slot ? rank : kNoRank;
  }
};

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
  const bool indexed = process.value <= kMaxProcessId && storage_->index && storage_->index->pays();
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

Runs Members::slot_runs() const { return runs_of(tree()); }

Slots Members::slots() const {
  Slots all(size());
  tree().for_each_leaf([&](std::span<const Run> runs, uint32_t rank) {
    Slot* next = &all[rank];
    for (const Run run : runs) {
      // Irregular lists are all ones and pairs, and a loop's end would be mispredicted for each.
      next[0] = run.first;
      next[run.count > 1] = run.at(run.count > 1);
      for (uint32_t position = 2; position < run.count; ++position)
        next[position] = run.at(position);
      next += run.count;
    }
  });
  return all;
}

Result<Members> Members::spliced(std::span<const Splice> splices) const {
  if (splices.empty()) return *this;
  Result<RunTree> list = apply_splices(tree(), splices);
  if (!list) return tl::unexpected(list.error());
  auto next = std::make_shared<Storage>(Storage{*std::move(list)});
  if (storage_ && storage_->index &&
      keeps_ranks(splices, kMaxNewcomers - storage_->newcomers.size())) {
    next->inherit_index(*storage_, splices);
  } else if (next->tree.run_count() >= kMinIndexedRuns) {
    next->index = std::make_shared<RankIndex>(next->tree);
  }
  return Members(std::move(next));
}

uint64_t digest_of(Slots slots) {
  for (Slot& slot : slots) slot = holder(slot).value;
  return hash_bytes({reinterpret_cast<const char*>(slots.data()), slots.size() * sizeof(Slot)});
}

uint64_t digest_after(uint64_t digest, std::span<const Splice> splices) {
  static_assert(std::has_unique_object_representations_v<Run>);
  for (const auto& [rank, removed, inserted] : splices) {
    digest =
        hash_bytes({reinterpret_cast<const char*>(inserted.data()), inserted.size() * sizeof(Run)},
                   hash_number(uint64_t{rank} << 32 | removed, digest));
  }
  return digest;
}

}  // namespace pset
