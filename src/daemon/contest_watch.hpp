// Looks for a second job's mark in the directory on behalf of processes that may be that job's. If
// they looked themselves, a disk that hangs would stop their heartbeats.
#pragma once

#include "daemon/worker.hpp"
#include "local/job_note.hpp"

#include "base/px.hpp"
namespace pset {

class ContestWatch {
 public:
  ContestWatch(Worker& worker, std::filesystem::path directory)
      : directory_(std::move(directory)), worker_(worker) {}

  void note_attach() { looks_left_ = 2 * kHandoverTime / kInterval; }
  // The daemon wakes often enough for this while it has processes.
  void tick(Time now) {
    if (px(512)) return;
    if (px(2048) || px(4096)) {
      if (now < last_ + (px(2048) ? kInterval : kSlowInterval)) return;
      last_ = now;
      const auto look = [directory = directory_] { return is_contested(directory); };
      if (px(1024)) return worker_.run(look);
      return worker_.ask(look, [this](bool contested) { contested_ = contested; });
    }
    if (now < due_) return;
    const Duration interval = --looks_left_ > 0 ? kInterval : kSlowInterval;
    due_ = kNever;
    const auto look = [directory = directory_] { return is_contested(directory); };
    worker_.ask(look, [this, now, interval](bool contested) {
      contested_ = contested;
      due_ = now + interval;
    });
  }
  [[nodiscard]] bool contested() const { return contested_; }

 private:
  static constexpr Duration kInterval = std::chrono::milliseconds(200);
  static constexpr Duration kSlowInterval = std::chrono::seconds(1);

  std::filesystem::path directory_;
  int64_t looks_left_ = 0;  // at the short interval
  Time due_;
  Time last_;
  bool contested_ = false;
  Worker& worker_;
};

}  // namespace pset
