// The newest of everything that one attachment has been given. It is never given anything older.
#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "client/replica.hpp"

namespace pset {

class Marks {
 public:
  // The attachment's first wait gives it the view of this epoch.
  void begin_at(Epoch epoch) { expected_ = std::max(expected_, epoch); }
  // As begin_at(), but the epochs before it count as skipped.
  void skip_to(Epoch epoch) { skipped_to_ = std::max(skipped_to_, epoch); }

  // `view` must be no older than anything given before.
  void give(ViewPointer view) {
    PSET_ASSERT(view->epoch() >= floor_);
    floor_ = view->epoch();
    expected_ = floor_.next();
    view_ = std::move(view);
    looked_up_.clear();
  }
  // Its version must be no older than newest().
  void give(const Set& set) {
    floor_ = std::max(floor_, set.epoch);
    if (!view_ || set.epoch > view_->epoch()) looked_up_[set.id.name] = set.id.version;
  }

  [[nodiscard]] Version newest(std::string_view name) const {
    if (const auto found = looked_up_.find(name); found != looked_up_.end()) return found->second;
    return view_ ? view_->last_version(name) : Version();
  }
  // The epoch of the newest thing given, or skipped to.
  [[nodiscard]] Epoch floor() const { return std::max(floor_, skipped_to_); }
  // Up to this epoch, it has been given every change of the sets that meet. A lookup shows only
  // one.
  [[nodiscard]] Epoch seen(const View& current) const {
    bool all = true;
    current.for_each([&](const SetPointer& set) {
      all &= current.all_meetings(set->id.name) == 0 || newest(set->id.name) == set->id.version;
    });
    if (all) return floor_;
    return view_ ? view_->epoch() : Epoch();
  }
  // The epoch that follows the last view given.
  [[nodiscard]] Epoch expected() const { return expected_; }
  // The oldest epoch that a wait may give.
  [[nodiscard]] Epoch next() const { return std::max(expected_, floor()); }

 private:
  ViewPointer view_;
  std::map<std::string, Version, std::less<>> looked_up_;  // versions newer than view_'s
  Epoch floor_;  // an older view would hold an older version of something given
  Epoch skipped_to_;
  Epoch expected_{1};
};

}  // namespace pset
