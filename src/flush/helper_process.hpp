// Runs one task in the program pset-flush. A call that hangs on a dead mount can't be interrupted,
// and so must not be made by a launcher, which could then never exit.
#pragma once

#include <filesystem>

#include "base/descriptor.hpp"
#include "flush/tasks.hpp"

namespace pset::flush {

class HelperProcess {
 public:
  // The process dies with the calling thread, and heeds no signal but SIGKILL.
  HelperProcess(const std::filesystem::path& program, const Order& order);
  HelperProcess(const HelperProcess&) = delete;
  HelperProcess& operator=(const HelperProcess&) = delete;
  // It kills the process, and does not wait for it.
  ~HelperProcess();

  [[nodiscard]] int descriptor() const { return output_.get(); }
  // Reads what has come, without waiting. True if the task has made progress.
  bool serve();
  [[nodiscard]] const std::optional<Result<Findings>>& outcome() const { return outcome_; }
  // Waits for the outcome, however long that takes.
  [[nodiscard]] Result<Findings> finish();

 private:
  [[nodiscard]] Result<> start(const std::filesystem::path& program, const Order& order);

  pid_t pid_ = 0;
  Descriptor output_;
  std::string report_;
  std::optional<Result<Findings>> outcome_;
};

}  // namespace pset::flush
