// Finds old versions in the log, where each names the entry that made the one before.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "directory/view.hpp"

namespace pset {

// Whether this version should be logged as a whole list of `run_count` runs. That bounds the
// entries read for an old version: to 32, or up to 1,024 for a list so irregular that it is costly
// to send.
[[nodiscard]] bool is_due_whole(Version version, size_t run_count);

class History {
 public:
  using ReadBatch = std::function<Result<Batch>(Index)>;

  // Call it for each new version, in order.
  void record(const SetName& set, Index index);
  // `view` has had the same versions applied.
  [[nodiscard]] Result<SetPointer> find(const SetName& set, const View& view,
                                        const ReadBatch& read) const;

 private:
  // The entries that made versions 32, 64, ... of each name.
  std::map<std::string, std::vector<Index>> marks_;
};

}  // namespace pset
