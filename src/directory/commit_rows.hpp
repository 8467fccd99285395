// Writes many commits as the rows of one change. In a busy job most of the log is commits, and a
// whole Change for each would cost every daemon and process most of its time to make and to free.
#pragma once

#include <algorithm>
#include <utility>

#include "directory/change.hpp"

namespace pset {

// Folds each run of changes that only commit a value. The entry means the same as before.
[[nodiscard]] Batch fold_commits(Batch batch);
// Undoes that, for readers that are in no hurry.
[[nodiscard]] Batch unfold_commits(Batch batch);

// Calls `visit(const Change&)` with the change that each of the rows stands for, in their order.
template <class Visit>
void for_each_commit(const Change& folded, Visit visit) {
  if (folded.commits.empty()) return;
  Change one{.outcomes = {Outcome()}};
  for (size_t row = 0; row < std::min(folded.commits.size(), folded.outcomes.size()); ++row) {
    one.kept = folded.commits[row].kept;
    one.author = folded.commits[row].author;
    one.origin = folded.commits[row].origin;
    one.outcomes[0].request = folded.outcomes[row].request;
    visit(std::as_const(one));
  }
}

}  // namespace pset
