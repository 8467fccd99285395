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
  recent_ = {std::make_shared<SharedView>(view_)};
}

Result<> Replica::apply(const Change& change) {
  if (auto applied = view_.apply(index_.next(), change); !applied) return applied;
  if (change.sets.empty()) return {};
  const bool renewal =
      change.outcomes.empty() && change.departed.empty() && change.enlisted.empty();
  for (const SetChange& next : change.sets) {
    if (renewal) {
      renewed_from_.try_emplace(next.set.name, next.set.version.value - 1);
    } else {
      renewed_from_.erase(next.set.name);
    }
  }
  recent_.push_back(std::make_shared<SharedView>(view_));
  if (recent_.size() > kKeptViews) recent_.pop_front();
  return {};
}

ViewPointer Replica::first_from(Epoch epoch) const {
  if (epoch > view_.epoch()) return nullptr;
  const Epoch oldest = recent_.front()->epoch();
  return recent_[std::max(epoch, oldest).value - oldest.value];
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

}  // namespace pset
