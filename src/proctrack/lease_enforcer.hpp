// Lets a world's processes run only under the node's lease, whatever becomes of the launcher.
#pragma once

#include <sys/types.h>

#include <ctime>
#include <memory>
#include <set>

#include "base/ids.hpp"
#include "local/mapping.hpp"
#include "proctrack/deadline_stop.hpp"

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

  // Asks the guard for SIGCONT, even for what others have stopped. A launcher that sent that itself
  // might stall just before, and so send it after the lease's end.
  void ask_to_continue();
  [[nodiscard]] bool take_ask();

 private:
  Permit(Descriptor file, Mapping memory) : file_(std::move(file)), memory_(std::move(memory)) {}

  Descriptor file_;
  Mapping memory_;
};

// Signals this process at a time, and then every so often.
class SignalTimer {
 public:
  [[nodiscard]] static Result<SignalTimer> open(int signal);
  void set(Time time);

 private:
  timer_t timer_{};
};

// Keeps all below a warden stopped while a permit does not hold, and then continues those that it
// has stopped. Its process must be the launcher's child, and must never block.
//
// Its timer sends SIGCONT, so the kernel wakes it in time even if somebody has stopped it. If it
// can't run, or can't see the processes, its Fuse stops them.
class LeaseGuard {
 public:
  // `permit` must outlive it.
  [[nodiscard]] static Result<LeaseGuard> open(Permit& permit, pid_t launcher);

  // For the warden, once it has been forked.
  [[nodiscard]] std::vector<Wire> take_wires() { return fuse_.take_wires(); }
  // Call it after each SIGCHLD and SIGCONT. The launcher sends one when it has changed the permit.
  void tend(pid_t warden);

 private:
  LeaseGuard(Permit& permit, pid_t launcher, SignalTimer timer, Fuse fuse)
      : permit_(permit), launcher_(launcher), timer_(timer), fuse_(std::move(fuse)) {}
  void note_stop(pid_t warden);
  void stop(pid_t warden);
  void resume(pid_t warden);

  Permit& permit_;
  pid_t launcher_;
  SignalTimer timer_;
  Fuse fuse_;
  bool stopped_ = false;
  // Those that were stopped before we stopped any, and how often each had given up its core.
  std::map<pid_t, uint64_t> stopped_by_others_;
  // Those that have taken every SIGSTOP of ours, so that one which is pending is somebody else's.
  std::set<pid_t> settled_;
};

}  // namespace pset::launch
