// An attachment's commits and ends, by their arguments, until their outcomes have been given. The
// same call again takes up the same request, and any other call is another request.
//
// A request is forgotten sooner only if it has had no effect and never can, since a new one then
// gives a true answer too. For a program that never asks again, a success is cut down to 16 bytes.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "client/submissions.hpp"

namespace pset {

class Retries {
 public:
  // The request that this call repeats, or else a new one.
  [[nodiscard]] SubmissionPointer take_up(const Submission::Action& action, ProcessId caller);
  // A call has stopped waiting for it; `told` if its answer was the outcome. All outcomes up to
  // `view` have been settled.
  void put_down(const SubmissionPointer& submission, bool told, const View& view);

  // Those that have not been cut down.
  [[nodiscard]] size_t size() const { return kept_.size(); }

 private:
  static constexpr size_t kFirstSweep = 64;

  struct Success {
    int64_t value;
    RequestId request;
  };

  [[nodiscard]] SubmissionPointer revive(const Keep& keep);
  void sweep(const View& view);

  std::map<std::string, SubmissionPointer> kept_;
  std::map<SetName, std::vector<Success>> successes_;  // by rising value
  size_t sweep_at_ = kFirstSweep;
};

}  // namespace pset
