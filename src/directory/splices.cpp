#include "directory/splices.hpp"

#include <algorithm>

#include "directory/run_math.hpp"

namespace pset {
namespace {

// One splice in place costs about as much as copying so many runs.
constexpr size_t kRunsInASplice = 64;

Result<> check(std::span<const Splice> splices, uint64_t size) {
  for (const auto& [rank, removed, inserted] : splices) {
    if (uint64_t{rank} + removed > size) {
      return fail(PSET_BAD_ARGUMENT, "can't take {} members from rank {} of a list of {}", removed,
                  rank, size);
    }
    size = size - removed + length(inserted);
    if (!std::ranges::all_of(inserted, &Run::valid) || size > kMaxProcesses) {
      return fail(PSET_BAD_ARGUMENT, "a list holds valid runs of {} members at most",
                  kMaxProcesses);
    }
  }
  return {};
}

// Whether each begins after all that the one before has put in.
bool are_rising(std::span<const Splice> splices) {
  return std::ranges::adjacent_find(splices, [](const Splice& first, const Splice& second) {
           return second.rank < first.rank + length(first.inserted);
         }) == splices.end();
}

// Copies a list from its beginning on, and can leave parts out or put others in.
class Copier {
 public:
  Copier(Runs old, size_t more) : old_(std::move(old)), next_(old_.begin()) {
    copy_.reserve(old_.size() + more);
  }

  void put(std::span<const Run> runs) {
    if (runs.empty()) return;
    if (!copy_.empty() && lengthen(copy_.back(), runs.front())) runs = runs.subspan(1);
    copy_.insert(copy_.end(), runs.begin(), runs.end());
  }
  void pass(uint32_t ranks, bool keep) {
    const auto first = next_;
    for (; ranks > 0 && ranks >= next_->count; ++next_) ranks -= next_->count;
    if (keep) put({first, next_});
    if (ranks == 0) return;
    const Run head{next_->first, ranks, next_->stride};
    if (keep) put({&head, 1});
    *next_ = {next_->at(ranks), next_->count - ranks, next_->stride};
  }
  [[nodiscard]] Runs finish() && {
    put({next_, old_.end()});
    return std::move(copy_);
  }

 private:
  Runs old_;
  Runs::iterator next_;
  Runs copy_;
};

}  // namespace

Result<RunTree> apply_splices(RunTree list, std::span<const Splice> splices) {
  if (Result<> fit = check(splices, list.size()); !fit) return tl::unexpected(fit.error());
  if (splices.size() <= 1 + list.run_count() / kRunsInASplice || !are_rising(splices)) {
    for (const auto& [rank, removed, inserted] : splices) list.splice(rank, removed, inserted);
    return list;
  }
  Copier copier(runs_of(list), 2 * splices.size());
  uint32_t copied = 0;
  for (const auto& [rank, removed, inserted] : splices) {
    copier.pass(rank - copied, true);
    copier.pass(removed, false);
    copier.put(inserted);
    copied = rank + length(inserted);
  }
  RunTree fresh;
  fresh.splice(0, 0, std::move(copier).finish());
  return fresh;
}

Runs runs_of(const RunTree& list) {
  Runs all;
  all.reserve(list.run_count());
  list.for_each_leaf([&](std::span<const Run> runs, uint32_t /*first_rank*/) {
    all.insert(all.end(), runs.begin(), runs.end());
  });
  return all;
}

}  // namespace pset
