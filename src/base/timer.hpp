// A descriptor that is readable from a set time of the monotonic clock on.
#pragma once

#include "base/descriptor.hpp"
#include "base/ids.hpp"

namespace pset {

class Timer {
 public:
  [[nodiscard]] static Result<Timer> create();
  [[nodiscard]] int descriptor() const { return file_.get(); }

  // This takes back an earlier time, even one that has come. kNever sets none.
  void set(Time time) const;
  // Blocks until the time comes, and takes it back. It may return early.
  void wait() const;

 private:
  explicit Timer(Descriptor file) : file_(std::move(file)) {}
  Descriptor file_;
};

}  // namespace pset
