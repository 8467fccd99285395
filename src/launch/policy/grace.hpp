// The time from a request to exit until SIGKILL, for one node's ranks of one attempt.
#pragma once

#include <optional>

#include "base/ids.hpp"

namespace pset::launch {

struct GraceLimits {
  Duration usual{};
  // For the ranks of a launcher that was itself signalled. A scheduler that signals also kills.
  Duration signalled{};
};

// What the rest of the world does meanwhile.
struct GraceFacts {
  bool is_saving = false;       // the ranks' last checkpoint is being written or copied
  bool do_others_wait = false;  // the grace is over on a node that stays in the job
};

class Grace {
 public:
  enum class Asker : uint8_t {
    kEnd,        // of the job or the world
    kOtherNode,  // whose launcher leaves
    kSignal      // to this launcher
  };

  explicit Grace(GraceLimits limits) : limits_(limits) {}

  // A later request starts the time again.
  void begin(Asker asker);
  void cancel() { asker_.reset(); }
  // Only time in which the launcher has run should be counted.
  void pass(Duration time) { elapsed_ += time; }
  void note_commit() { has_late_commit_ = is_overdue(); }

  // The ranks exit only for another node's sake, and their usual time is over.
  [[nodiscard]] bool is_overdue() const;
  // The ranks are to be killed.
  [[nodiscard]] bool is_over(GraceFacts facts) const;

 private:
  GraceLimits limits_;
  std::optional<Asker> asker_;
  Duration elapsed_{};
  bool has_late_commit_ = false;  // ranks that go on would always be saving another checkpoint
};

}  // namespace pset::launch
