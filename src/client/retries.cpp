#include "client/retries.hpp"

#include <utility>

namespace pset {
namespace {

std::string key_of(const Submission::Action& action) { return encode(Request{.action = action}); }

}  // namespace

SubmissionPointer Retries::take_up(const Submission::Action& action) {
  Kept& kept = kept_[key_of(action)];
  in_doubt_.erase(std::exchange(kept.put_down_as, 0));
  if (!kept.submission || kept.submission->has_failed()) {
    kept.submission = std::make_shared<Submission>(action);
  }
  return kept.submission;
}

void Retries::put_down(const SubmissionPointer& submission, bool told) {
  const auto found = kept_.find(key_of(submission->request.action));
  if (found == kept_.end() || found->second.submission != submission) return;
  // An end can't be tried afresh, and its repeat must not say that another ended the job.
  const bool final = std::holds_alternative<End>(submission->request.action);
  const bool open = submission->may_take_effect() && (!told || final);
  if (!open && (told || submission->callers == 0)) return void(kept_.erase(found));
  if (submission->callers > 0) return;
  in_doubt_[found->second.put_down_as = ++last_put_down_] = found;
  if (in_doubt_.size() > kMostInDoubt) kept_.erase(in_doubt_.extract(in_doubt_.begin()).mapped());
}

}  // namespace pset
