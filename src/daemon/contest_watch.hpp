// Looks for a second job's mark in the directory on behalf of processes that may be that job's. If
// they looked themselves, a disk that hangs would stop their heartbeats.
#pragma once

#include "daemon/worker.hpp"
#include "local/job_note.hpp"

namespace pset {

class ContestWatch {
 public:
  ContestWatch(Worker& worker, std::filesystem::path directory)
      : directory_(std::move(directory)), worker_(worker) {}

  void note_attach() { looks_left_ = 2 * kHandoverTime / kInterval; }
  // The daemon wakes often enough for this while it has processes.
  void tick(Time now) {
    if (now < due_) return;
    const Duration interval = --looks_left_ > 0 ? kInterval : kSlowInterval;
    due_ = kNever;
    const auto look = [directory = directory_] {
      std::error_code missing;
      return std::pair(is_contested(directory),
                       std::filesystem::exists(directory / kRefusedName, missing) &&
                           std::filesystem::remove(directory / kRefusedName, missing));
    };
    worker_.ask(look, [this, now, interval](std::pair<bool, bool> marks) {
      contested_ = marks.first;
      if (marks.second) ++refusals_;
      due_ = now + interval;
    });
  }
  [[nodiscard]] bool contested() const { return contested_; }
  // Of daemons with this job's name and hosts.
  [[nodiscard]] uint32_t refusals() const { return refusals_; }

 private:
  static constexpr Duration kInterval = std::chrono::milliseconds(200);
  static constexpr Duration kSlowInterval = std::chrono::seconds(1);

  std::filesystem::path directory_;
  int64_t looks_left_ = 0;  // at the short interval
  Time due_;
  bool contested_ = false;
  uint32_t refusals_ = 0;
  Worker& worker_;
};

}  // namespace pset
