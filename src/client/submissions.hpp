// Requests that a client has made of the coordinator, and what it knows of their fates.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "client/replica.hpp"
#include "local/attach_ids.hpp"
#include "local/messages.hpp"

namespace pset {

// One request, across all attempts. Whoever holds it can try again without doing the thing twice.
// Only its Client changes it.
struct Submission {
  using Action = decltype(Request::action);
  explicit Submission(Action action) : request{.action = std::move(action)} {}

  [[nodiscard]] bool has_failed() const { return outcome && !*outcome; }
  [[nodiscard]] bool has_succeeded() const { return outcome && *outcome; }
  [[nodiscard]] bool is_in_doubt() const { return !outcome && (callers > 0 || exposures > 0); }
  // Or has done so.
  [[nodiscard]] bool may_take_effect() const { return exposures > 0 && !has_failed(); }
  // Whether it has had no effect, and can have none for a call of this process.
  [[nodiscard]] bool is_void_for(ProcessId caller) const {
    return !has_succeeded() && !may_take_effect() && (!is_in_doubt() || author != caller);
  }

  Request request;
  std::optional<ProcessId> author;    // who made the first call; it stays, even after a failure
  std::optional<Result<>> outcome;    // as the log shows it
  ViewPointer view;                   // that a publish has made
  Duration timeout{};                 // of the last call; 0 if it has none
  std::shared_ptr<Submission> again;  // of a commit whose value was lowered after it took effect
  uint32_t callers = 0;
  uint32_t attempt = 0;
  uint32_t exposures = 0;  // attempts that may have reached a coordinator
  bool at_desk = false;
  bool refused = false;   // the last attempt found no majority
  bool busy = false;      // or rather, too many changes before it
  bool underway = false;  // a majority has answered since the last call began
};
using SubmissionPointer = std::shared_ptr<Submission>;

class Submissions {
 public:
  explicit Submissions(uint64_t seed) : seed_(seed), attach_ids_(seed) {}

  // A call begins to wait for the outcome. A submission that failed for certain starts afresh.
  void pursue(const SubmissionPointer& submission, Duration timeout = {});
  void abandon(Submission& submission);
  // Gives a request another id, unless a desk has ever been sent it.
  [[nodiscard]] bool renumber(RequestId request, RequestId id);

  // `replica` is at that point of the log.
  void settle(RequestId request, const Result<>& outcome, const Replica* replica = nullptr);
  void refuse(const Refused& refused);
  void reassure(RequestId request);
  void disconnected();

  // The client has applied the log through `index`, and has a desk to talk to.
  void flush(Index index, std::vector<ToDesk>& out);

 private:
  [[nodiscard]] SubmissionPointer find_unsettled(RequestId request) const;

  uint64_t seed_;
  AttachIds attach_ids_;
  uint64_t minted_ = 0;
  std::map<RequestId, std::weak_ptr<Submission>> unsettled_;
  std::vector<std::weak_ptr<Submission>> unsent_;
  std::vector<RequestId> withdrawn_;
};

}  // namespace pset
