#include "directory/members.hpp"

#include <algorithm>

#include "base/hash.hpp"
#include "directory/rank_index.hpp"
#include "directory/splices.hpp"

namespace pset {
namespace {

// A list of fewer runs is scanned in under a microsecond, and never gets an index.
constexpr uint32_t kMinIndexedRuns = 512;
constexpr size_t kMaxNewcomers = 512;  // in runs

std::optional<uint32_t> scan(const RunTree& tree, Slot slot) {
  std::optional<uint32_t> found;
  tree.for_each_leaf([&](std::span<const Run> runs, uint32_t rank) {
    if (found) return;
    for (const Run& run : runs) {
      if (const std::optional<uint32_t> position = position_in(run, slot)) {
        found = rank + *position;
        return;
      }
      rank += run.count;
    }
  });
  return found;
}

bool keeps_ranks(std::span<const Splice> splices, size_t most_runs) {
  size_t runs = 0;
  for (const Splice& splice : splices) {
    if (splice.removed != length(splice.inserted)) return false;
    runs += splice.inserted.size();
  }
  return runs <= most_runs;
}

}  // namespace

// A repair moves nobody, so a list goes on using the index of the one that it came from. Building
// a new one would cost every process the whole list at every repair.
struct Members::Storage {
  RunTree tree;
  std::shared_ptr<const RankIndex> index;  // null if the list has few runs
  std::vector<PlacedRun> newcomers;        // since the indexed list

  void inherit_index(const Storage& before, std::span<const Splice> splices) {
    index = before.index;
    newcomers = before.newcomers;
    for (const Splice& splice : splices) {
      uint32_t rank = splice.rank;
      for (const Run& run : splice.inserted) {
        newcomers.push_back({run, rank});
        rank += run.count;
      }
    }
  }

  [[nodiscard]] std::optional<uint32_t> look_up(Slot slot) const {
    for (const PlacedRun& placed : newcomers) {
      if (const auto rank = placed.rank_of(slot); rank && tree.at(*rank) == slot) return rank;
    }
    const std::optional<uint32_t> rank = index->look_up(ProcessId(slot));
    return rank && tree.at(*rank) == slot ? rank : std::nullopt;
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
  return indexed ? storage_->look_up(process.value) : scan(tree(), process.value);
}

Runs Members::runs() const {
  Runs stored = slot_runs();
  if (vacancies() == 0) return stored;
  Runs shown;
  for (const Run& run : stored) {
    if (is_vacant(highest_of(run))) {
      for_each_number({&run, 1}, [&](Slot slot) { append(shown, holder(slot).value); });
    } else {
      append_run(shown, run);
    }
  }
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
