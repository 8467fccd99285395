#include "directory/rank_index.hpp"

#include <algorithm>

namespace pset {
namespace {

constexpr uint32_t kScansInASort = 32;

}  // namespace

bool RankIndex::pays() const {
  const uint32_t price = is_irregular() ? list_.size() / list_.run_count() : kScansInASort;
  if (scans_.load(std::memory_order_relaxed) > price) return true;
  scans_.fetch_add(1, std::memory_order_relaxed);
  return false;
}

void RankIndex::add(const Run& run, uint32_t rank) const {
  // Any two slots make a pair, so pairs would bring in a step each.
  if (run.count == 2) {
    add({run.first, 1}, rank);
    add({run.at(1), 1}, rank + 1);
  } else if (lowest_of(run) <= kMaxProcessId) {
    entries_.push_back({key_of(lowest_of(run), step_of(run)), {run, rank}});
  }
}

void RankIndex::build() const {
  if (is_irregular()) {
    list_.for_each_slot([&](uint32_t rank, Slot slot) {
      if (slot <= kMaxProcessId) ranks_[ProcessId(slot)] = rank + 1;
    });
    return;
  }
  list_.for_each_leaf([&](std::span<const Run> runs, uint32_t rank) {
    for (const Run& run : runs) {
      add(run, rank);
      rank += run.count;
    }
  });
  std::ranges::stable_sort(entries_, {}, &Entry::key);
  for (const Entry& entry : entries_) {
    const uint32_t step = step_of(entry.placed.run);
    if (steps_.empty() || steps_.back() != step) steps_.push_back(step);
  }
}

std::optional<uint32_t> RankIndex::look_up(ProcessId process) const {
  std::call_once(built_, [this] { build(); });
  if (const uint32_t after = ranks_.get(process); after != 0) return after - 1;
  for (const uint32_t step : steps_) {
    const auto next =
        std::ranges::upper_bound(entries_, key_of(process.value, step), {}, &Entry::key);
    if (next == entries_.begin()) continue;
    if (const auto rank = std::prev(next)->placed.rank_of(process.value)) return rank;
  }
  return std::nullopt;
}

}  // namespace pset
