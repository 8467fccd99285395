// An attachment's commits and ends, by their arguments, until their outcomes have been given. The
// same call again takes up the same request, and any other call is another request.
#pragma once

#include <map>
#include <string>

#include "client/submissions.hpp"

namespace pset {

class Retries {
 public:
  // Of those that no call waits for. A program that never asks again must not grow for ever.
  static constexpr size_t kMostInDoubt = 4096;

  // The request that this call repeats, or else a new one.
  [[nodiscard]] SubmissionPointer take_up(const Submission::Action& action);
  // A call has stopped waiting for it; `told` if its answer was the outcome.
  void put_down(const SubmissionPointer& submission, bool told);

 private:
  struct Kept {
    SubmissionPointer submission;
    uint64_t put_down_as = 0;  // its key in in_doubt_; 0 while a call waits for it
  };
  using ByArguments = std::map<std::string, Kept>;

  ByArguments kept_;
  std::map<uint64_t, ByArguments::iterator> in_doubt_;  // oldest first
  uint64_t last_put_down_ = 0;
};

}  // namespace pset
