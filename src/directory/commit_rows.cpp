#include "directory/commit_rows.hpp"

#include "directory/scope.hpp"

namespace pset {
namespace {

// The change must be confined.
bool is_only_a_commit(const Change& change) {
  return change.kept && change.outcomes.size() == 1 && change.departed.empty() &&
         change.sets.empty() && change.met.empty() && !change.delay;
}

void add_row(Change& folded, Change& commit) {
  folded.commits.push_back({std::move(commit.kept).value_or(Keep()), commit.author, commit.origin});
  folded.outcomes.push_back(std::move(commit.outcomes.front()));
}

}  // namespace

Batch fold_commits(Batch batch) {
  // Processes get only the first fields of an entry that has attaches or enlists many spares.
  const auto is_plain = [](const Change& change) {
    return is_confined(change) && change.enlisted.empty();
  };
  if (batch.changes.size() < 2 || !std::ranges::all_of(batch.changes, is_plain)) return batch;
  Batch folded;
  for (auto first = batch.changes.begin(); first != batch.changes.end();) {
    const auto end = std::find_if_not(first, batch.changes.end(), is_only_a_commit);
    if (end - first < 2) {
      folded.changes.push_back(std::move(*first++));
      continue;
    }
    Change& rows = folded.changes.emplace_back();
    for (; first != end; ++first) add_row(rows, *first);
  }
  return folded;
}

Batch unfold_commits(Batch batch) {
  const auto has_rows = [](const Change& change) { return !change.commits.empty(); };
  if (std::ranges::none_of(batch.changes, has_rows)) return batch;
  Batch unfolded;
  for (Change& change : batch.changes) {
    for_each_commit(change, [&](const Change& one) { unfolded.changes.push_back(one); });
    if (!has_rows(change)) unfolded.changes.push_back(std::move(change));
  }
  return unfolded;
}

}  // namespace pset
