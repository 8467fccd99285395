// Finds old versions in the log, where each names the entry that made the one before.
//
// The walk back must end somewhere. A list of few runs is logged whole every 32 versions. One of
// many would stall the repair that carried it, so each of its versions has a short excerpt instead.
// The excerpts sweep the list from end to end, and a sweep says as much as a whole list.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "directory/view.hpp"

namespace pset {

// Whether this version should be logged whole. `run_count` is that of the version before.
[[nodiscard]] bool is_due_whole(Version version, size_t run_count);
// What a version that is not logged whole should repeat of `after`, its list, if anything.
[[nodiscard]] std::optional<Excerpt> excerpt_for(const SetChange& change, const Members& before,
                                                 const Members& after);

class History {
 public:
  using ReadBatch = std::function<Result<Batch>(Index)>;

  // Call it for each new version, in order.
  void record(const SetName& set, Index index);
  // `view` has had the same versions applied.
  [[nodiscard]] Result<SetPointer> find(const SetName& set, const View& view,
                                        const ReadBatch& read) const;

 private:
  // An entry that made this version, or one that is not much later.
  [[nodiscard]] Index mark_for(const SetName& set, const View& view) const;

  // The entries that made versions 32, 64, ... of each name.
  std::map<std::string, std::vector<Index>> marks_;
  std::map<SetName, Index> marks_after_skips_;

 public:
  PSET_ALL_FIELDS(marks_, marks_after_skips_)
};

}  // namespace pset
