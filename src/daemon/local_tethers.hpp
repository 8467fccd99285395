// The daemon's TetherBook, kept on a thread of its own. A disk that is full, slow or gone costs
// only the quick news of deaths that a restart has hidden.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <set>

#include "daemon/worker.hpp"
#include "local/messages.hpp"

namespace pset {

class LocalTethers {
 public:
  // `on_gone` is called on the loop when is_gone() has a new answer.
  LocalTethers(uv_loop_t* loop, std::filesystem::path directory, std::function<void()> on_gone);

  void tie(RequestId attachment, TetherId tether);
  // As far as is known. If not, it has another look.
  [[nodiscard]] bool is_gone(RequestId attachment);
  // Now and then, makes the ties outlive a power cut.
  void tick(Time now);
  // For other looks at the directory.
  [[nodiscard]] Worker& worker() { return worker_; }

 private:
  class Shelf;

  std::shared_ptr<Shelf> shelf_;  // only the worker uses it
  std::function<void()> on_gone_;
  std::set<RequestId> sought_;
  std::set<RequestId> gone_;
  bool unsynced_ = false;
  Time next_sync_;
  Worker worker_;
};

}  // namespace pset
