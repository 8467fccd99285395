// An OS process's copy of the sets: the current view and the last few before it.
//
// A copy of the view makes the next change copy part of its table, and most processes look at few
// epochs. So a view is made only when it is asked for, by undoing the later changes.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "directory/view.hpp"

namespace pset {

// A view that any number of threads may read.
class SharedView : public View {
 public:
  explicit SharedView(const View& view) : View(view) {}
  // As sets(), but listed only once.
  [[nodiscard]] const std::vector<SetPointer>& listed() const;

 private:
  mutable std::once_flag listing_;
  mutable std::vector<SetPointer> listed_;
};
using ViewPointer = std::shared_ptr<const SharedView>;

class Replica {
 public:
  static constexpr size_t kKeptViews = 128;

  Replica() { reset(Index(), View()); }
  void reset(Index index, View view);
  // Applies one change of the entry after index().
  [[nodiscard]] Result<> apply(const Change& change);
  void finish_entry() { index_ = index_.next(); }
  // The entries up to this one hold nothing that a process needs.
  void skip_through(Index index) { index_ = std::max(index_, index); }

  [[nodiscard]] Index index() const { return index_; }
  // Unlike current(), it also counts the meetings since its epoch began.
  [[nodiscard]] const View& view() const { return view_; }
  [[nodiscard]] const ViewPointer& current() const { return make_view(recent_.size() - 1); }
  // The oldest view still kept from `epoch` on; null if that epoch is yet to come.
  [[nodiscard]] ViewPointer first_from(Epoch epoch) const;
  // Null unless this is the set's current version.
  [[nodiscard]] SetPointer find(std::string_view name, Version version) const;
  // Whether anything but a renewal has superseded this version: a repair or a publish.
  [[nodiscard]] bool is_overtaken(const SetName& set) const;
  // Whether the last value that it has seen agreed or committed on that name is less than this one.
  [[nodiscard]] bool is_undercut(const Keep& keep) const;

 private:
  // An epoch. One that has ended has a view or an undo.
  struct Kept {
    ViewPointer view;
    View::Undo undo;  // of the next epoch's change
  };

  const ViewPointer& make_view(size_t position) const;

  // For each name whose current version is a renewal's: the version that was first renewed.
  std::map<std::string, Version, std::less<>> renewed_from_;
  std::map<std::string, int64_t> values_;  // as Directory::kept_value()
  Index index_;
  View view_;
  mutable std::deque<Kept> recent_;  // of consecutive epochs
};

}  // namespace pset
