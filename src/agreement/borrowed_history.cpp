#include "agreement/borrowed_history.hpp"

#include <algorithm>

namespace pset {
namespace {

constexpr size_t kMostBytes = size_t{8} << 20;
constexpr size_t kLeastBytes = size_t{4} << 10;  // so that there are few enough to search

}  // namespace

std::list<BorrowedHistory::Loan>::iterator BorrowedHistory::covering(Index after) {
  const auto found = std::find_if(borrowed_.rbegin(), borrowed_.rend(), [&](const Loan& loan) {
    return loan.stretch.after <= after && after < loan.stretch.through;
  });
  return found == borrowed_.rend() ? borrowed_.end() : std::prev(found.base());
}

Result<IndexedEntry> BorrowedHistory::find(Want range) {
  while (range.after < range.through) {
    const auto loan = covering(range.after);
    if (loan == borrowed_.end()) {
      wants_[range.after] = std::max(wants_[range.after], range.through);
      return fail(PSET_PENDING, "entry {} is on its way from a peer", range.after.next().value);
    }
    loan->in_use = true;
    borrowed_.splice(borrowed_.end(), borrowed_, loan);
    const std::vector<IndexedEntry>& entries = loan->stretch.entries;
    const auto next = std::ranges::upper_bound(entries, range.after, {}, &IndexedEntry::index);
    if (next != entries.end() && next->index <= range.through) return *next;
    range.after = loan->stretch.through;
  }
  return fail(PSET_NOT_FOUND, "entry {} was compacted", range.through.value);
}

std::optional<BorrowedHistory::Want> BorrowedHistory::take_want() {
  if (wants_.empty()) return std::nullopt;
  const auto next = wants_.upper_bound(taken_);
  const auto [after, through] = next == wants_.end() ? *wants_.begin() : *next;
  taken_ = after;
  wants_.clear();
  return Want{after, through};
}

// The reader of an old version starts afresh at each try, and needs all of its entries at once. So
// what is in use stays, even beyond the limit.
bool BorrowedHistory::add(Stretch stretch) {
  if (covering(stretch.after) != borrowed_.end()) return false;
  for (; bytes_ > kMostBytes && !borrowed_.front().in_use; borrowed_.pop_front()) {
    bytes_ -= borrowed_.front().bytes;
  }
  for (Loan& loan : borrowed_) loan.in_use = false;
  size_t bytes = kLeastBytes;
  for (const IndexedEntry& kept : stretch.entries) bytes += weight_of(*kept.entry);
  bytes_ += bytes;
  borrowed_.push_back({std::move(stretch), bytes});
  wants_.clear();
  return true;
}

}  // namespace pset
