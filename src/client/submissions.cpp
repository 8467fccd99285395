#include "client/submissions.hpp"

#include <algorithm>
#include <utility>

#include "base/hash.hpp"

namespace pset {

void Submissions::pursue(const SubmissionPointer& submission, Duration timeout) {
  if (submission->request.id == RequestId() ||
      (submission->has_failed() && submission->callers == 0)) {
    const ProcessId author = submission->author.value_or(ProcessId());
    *submission = Submission(std::move(submission->request.action));
    submission->author = submission->request.author = author;
    const auto* attach = std::get_if<Attach>(&submission->request.action);
    ++minted_;
    submission->request.id =
        attach ? attach_ids_.next(attach->label.rank) : RequestId(hash_number(minted_, seed_));
    // Holders may drop submissions that never settled. Sweeping now and then keeps this cheap.
    if (minted_ % 1024 == 0) {
      std::erase_if(unsettled_, [](const auto& item) { return item.second.expired(); });
    }
    unsettled_[submission->request.id] = submission;
  }
  ++submission->callers;
  submission->timeout = timeout;
  submission->refused = false;
  submission->underway &= submission->at_desk;  // the desk says it once for each attempt
  const auto is_this = [&](const auto& unsent) { return unsent.lock() == submission; };
  const bool queued = submission->callers > 1 && std::ranges::any_of(unsent_, is_this);
  if (!submission->outcome && !queued) unsent_.push_back(submission);
}

void Submissions::abandon(Submission& submission) {
  if (--submission.callers != 0) return;
  if (std::exchange(submission.at_desk, false)) withdrawn_.push_back(submission.request.id);
  std::erase_if(unsent_, [&](const auto& unsent) { return unsent.lock().get() == &submission; });
}

bool Submissions::renumber(RequestId request, RequestId id) {
  const SubmissionPointer submission = find_unsettled(request);
  if (!submission || submission->attempt != 0) return false;
  unsettled_.erase(std::exchange(submission->request.id, id));
  unsettled_[id] = submission;
  return true;
}

void Submissions::settle(RequestId request, const Result<>& outcome, const Replica* replica) {
  const auto found = unsettled_.extract(request);
  if (const SubmissionPointer submission = found ? found.mapped().lock() : nullptr) {
    submission->outcome = outcome;
    submission->at_desk = false;
    if (outcome && replica && std::holds_alternative<Publish>(submission->request.action))
      submission->view = replica->current();
  }
}

SubmissionPointer Submissions::find_unsettled(RequestId request) const {
  const auto found = unsettled_.find(request);
  return found != unsettled_.end() ? found->second.lock() : nullptr;
}

void Submissions::refuse(const Refused& refused) {
  const SubmissionPointer submission = find_unsettled(refused.request);
  if (!submission || submission->attempt != refused.attempt) return;
  submission->refused = std::exchange(submission->at_desk, false);
  submission->busy = refused.busy;
  if (!refused.sent) --submission->exposures;
}

void Submissions::reassure(RequestId request) {
  if (const SubmissionPointer submission = find_unsettled(request)) submission->underway = true;
}

void Submissions::disconnected() {
  withdrawn_.clear();
  for (const auto& [id, held] : unsettled_) {
    const SubmissionPointer submission = held.lock();
    if (submission && std::exchange(submission->at_desk, false)) unsent_.push_back(submission);
  }
}

void Submissions::flush(Index index, std::vector<ToDesk>& out) {
  for (const RequestId request : withdrawn_) out.emplace_back(Withdraw{request});
  withdrawn_.clear();
  for (const auto& unsent : unsent_) {
    const SubmissionPointer submission = unsent.lock();
    if (!submission || submission->outcome || std::exchange(submission->at_desk, true)) continue;
    submission->request.base = index;
    out.emplace_back(Submit{submission->request, ++submission->attempt, submission->exposures++ > 0,
                            submission->timeout});
  }
  unsent_.clear();
}

}  // namespace pset
