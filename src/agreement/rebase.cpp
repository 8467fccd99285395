#include "agreement/rebase.hpp"

namespace pset {

std::optional<Index> Rebase::wanted_after() const {
  return target_ && !next_ ? std::optional(archived_) : std::nullopt;
}

void Rebase::aim_at(SnapshotParts snapshot) {
  if (snapshot.front().index <= std::max(base_, target())) return;
  target_ = std::make_shared<const SnapshotParts>(std::move(snapshot));
}

bool Rebase::add(Stretch stretch) {
  if (stretch.after != wanted_after() || stretch.through > target()) return false;
  next_ = std::make_shared<const Stretch>(std::move(stretch));
  return true;
}

void Rebase::fill(Write& write) const {
  write.archive = next_;
  if (next_ && next_->through == target()) write.snapshot = target_;
}

void Rebase::write_begun(const Write& write) {
  handed_next_ = write.archive != nullptr;
  handed_base_ = write.snapshot != nullptr;
}

void Rebase::write_finished() {
  if (!std::exchange(handed_next_, false)) return;
  archived_ = std::exchange(next_, nullptr)->through;
  if (handed_base_) base_ = archived_;
  if (target() == base_) target_ = nullptr;
}

// A disk that has the entries needs no snapshot of them, and may have failed for want of its room.
void Rebase::write_failed(Index durable) {
  if (durable < base_) base_ = Index();
  archived_ = base_;
  next_ = nullptr;
  handed_next_ = false;
  if (target() <= durable) target_ = nullptr;
}

}  // namespace pset
