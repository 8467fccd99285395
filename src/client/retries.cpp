#include "client/retries.hpp"

#include <algorithm>
#include <utility>

namespace pset {
namespace {

std::string key_of(const Submission::Action& action) { return encode(Request{.action = action}); }

bool is_superseded(const SetName& set, const View& view) {
  const Version last = view.last_version(set.name);
  return set.version < last || (set.version == last && !view.find(set.name));
}

}  // namespace

SubmissionPointer Retries::take_up(const Submission::Action& action, ProcessId caller) {
  SubmissionPointer& kept = kept_[key_of(action)];
  if (const auto* keep = std::get_if<Keep>(&action); keep && !kept) kept = revive(*keep);
  if (!kept || kept->is_void_for(caller)) kept = std::make_shared<Submission>(action);
  return kept;
}

SubmissionPointer Retries::revive(const Keep& keep) {
  const auto of_set = successes_.find(keep.set);
  if (of_set == successes_.end()) return nullptr;
  std::vector<Success>& successes = of_set->second;
  const auto found = std::ranges::lower_bound(successes, keep.value, {}, &Success::value);
  if (found == successes.end() || found->value != keep.value) return nullptr;
  auto submission = std::make_shared<Submission>(keep);
  submission->request.id = found->request;
  submission->outcome.emplace();
  submission->exposures = 1;
  successes.erase(found);
  return submission;
}

void Retries::put_down(const SubmissionPointer& submission, bool told, const View& view) {
  const auto found = kept_.find(key_of(submission->request.action));
  if (found == kept_.end() || found->second != submission) return;
  // An end can't be tried afresh, and its repeat must not say that another ended the job.
  const bool final = std::holds_alternative<End>(submission->request.action);
  const bool open = submission->may_take_effect() && (!told || final);
  if (!open && (told || submission->callers == 0)) kept_.erase(found);
  if (kept_.size() >= sweep_at_) sweep(view);
}

void Retries::sweep(const View& view) {
  std::erase_if(kept_, [&](const auto& item) {
    const Submission& submission = *item.second;
    const auto* keep = std::get_if<Keep>(&submission.request.action);
    if (!keep || submission.callers > 0) return false;
    if (!submission.outcome) return is_superseded(keep->set, view);
    if (submission.has_failed()) return true;
    std::vector<Success>& successes = successes_[keep->set];
    successes.insert(std::ranges::lower_bound(successes, keep->value, {}, &Success::value),
                     {keep->value, submission.request.id});
    return true;
  });
  sweep_at_ = std::max(kFirstSweep, 2 * kept_.size());
}

}  // namespace pset
