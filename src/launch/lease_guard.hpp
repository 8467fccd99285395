// Lets a world's processes run only under the node's lease, whatever becomes of the launcher.
#pragma once

#include <sys/types.h>

#include <ctime>
#include <memory>

#include "base/ids.hpp"
#include "local/mapping.hpp"

namespace pset::launch {

// Shared memory in which the launcher says until when ranks may run. At first they may not.
class Permit {
 public:
  [[nodiscard]] static Result<std::unique_ptr<Permit>> create();
  [[nodiscard]] static Result<std::unique_ptr<Permit>> open(Descriptor file);
  [[nodiscard]] int file() const { return file_.get(); }

  void set(Time until);
  [[nodiscard]] Time until() const;
  [[nodiscard]] bool holds() const;
  // Returns once it holds. It is safe between fork and exec.
  void await() const;

  // No further rank may start, though the warden may still have orders.
  void cancel_starts();
  [[nodiscard]] bool are_starts_cancelled() const;

  // Asks the guard for SIGCONT, even if it has stopped nothing. A launcher that sent that itself
  // might stall just before, and so send it after the lease's end.
  void ask_to_continue();
  [[nodiscard]] bool take_ask();

 private:
  Permit(Descriptor file, Mapping memory) : file_(std::move(file)), memory_(std::move(memory)) {}

  Descriptor file_;
  Mapping memory_;
};

// Keeps all below a warden stopped while a permit does not hold. Its process must be the launcher's
// child, and must never block.
//
// Its timer sends SIGCONT, so the kernel wakes it in time even if somebody has stopped it.
class LeaseGuard {
 public:
  // `permit` must outlive it.
  [[nodiscard]] static Result<LeaseGuard> open(Permit& permit, pid_t launcher);

  // Call it after each SIGCONT. The launcher sends one whenever it has changed the permit.
  void tend(pid_t warden);

 private:
  LeaseGuard(Permit& permit, pid_t launcher) : permit_(permit), launcher_(launcher) {}
  void wake_at(Time time);

  Permit& permit_;
  pid_t launcher_;
  timer_t timer_{};
  bool stopped_ = false;
};

}  // namespace pset::launch
