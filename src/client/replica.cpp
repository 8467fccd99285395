#include "client/replica.hpp"

#include <algorithm>

namespace pset {

const std::vector<SetPointer>& SharedView::listed() const {
  std::call_once(listing_, [this] { listed_ = sets(); });
  return listed_;
}

void Replica::reset(Index index, View view) {
  index_ = index;
  view_ = std::move(view);
  renewed_from_.clear();
  recent_ = {Kept()};
}

Result<> Replica::apply(const Change& change) {
  for (const Met& met : change.met) values_[met.set.name] = met.value;
  if (change.kept) values_[change.kept->set.name] = change.kept->value;
  for (const CommitRow& row : change.commits) values_[row.kept.set.name] = row.kept.value;
  if (change.sets.empty() && change.met.empty() && !change.skip) return {};
  if (auto undo = recent_.back().view ? std::nullopt : view_.undo_of(change)) {
    recent_.back().undo = std::move(*undo);
  } else {
    make_view(recent_.size() - 1);
  }
  const bool renewal =
      change.outcomes.empty() && change.departed.empty() && change.enlisted.empty();
  for (const SetChange& next : change.sets) {
    if (renewal) {
      renewed_from_.try_emplace(next.set.name, view_.last_version(next.set.name));
    } else {
      renewed_from_.erase(next.set.name);
    }
  }
  if (auto applied = view_.apply(index_.next(), change); !applied) return applied;
  if (change.sets.empty()) return {};
  recent_.emplace_back();
  if (recent_.size() > kKeptViews) recent_.pop_front();
  return {};
}

ViewPointer Replica::first_from(Epoch epoch) const {
  if (epoch > view_.epoch()) return nullptr;
  const size_t newest = recent_.size() - 1;
  return make_view(newest - std::min<uint64_t>(newest, view_.epoch().value - epoch.value));
}

// It keeps the views on its way, since a waiter asks for them next.
const ViewPointer& Replica::make_view(size_t position) const {
  size_t made = position;
  while (!recent_[made].view && made + 1 < recent_.size()) ++made;
  if (!recent_[made].view) recent_[made].view = std::make_shared<SharedView>(view_);
  for (; made > position; --made) {
    auto earlier = std::make_shared<SharedView>(static_cast<const View&>(*recent_[made].view));
    earlier->revert(recent_[made - 1].undo);
    recent_[made - 1] = {std::move(earlier)};
  }
  return recent_[position].view;
}

SetPointer Replica::find(std::string_view name, Version version) const {
  SetPointer set = view_.find(name);
  return set && set->id.version == version ? set : nullptr;
}

bool Replica::is_overtaken(const SetName& set) const {
  if (find(set.name, set.version)) return false;
  const auto first = renewed_from_.find(set.name);
  return first == renewed_from_.end() || first->second > set.version;
}

bool Replica::is_undercut(const Keep& keep) const {
  const auto last = values_.find(keep.set.name);
  return last != values_.end() && last->second < keep.value;
}

}  // namespace pset
