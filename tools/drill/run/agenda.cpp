#include "run/agenda.hpp"

#include "rig/gate.hpp"
#include "rig/sandbox.hpp"
#include "rig/system.hpp"

namespace pset::drill {
namespace {

constexpr Nanos kLookEvery = std::chrono::milliseconds(10);

}  // namespace

Agenda::Agenda(Work on_signal) : on_signal_(std::move(on_signal)), signals_(stop_signals()) {
  sigaddset(&signals_, SIGCHLD);
  sigaddset(&signals_, kDoorbell);
  sigprocmask(SIG_BLOCK, &signals_, nullptr);
}

void Agenda::wait(Nanos deadline) {
  const timespec left = time_until(deadline);
  const int signal = sigtimedwait(&signals_, nullptr, &left);
  if (signal == SIGCHLD || signal == kDoorbell) {
    on_signal_();
  } else if (signal > 0) {
    throw Interrupted{};
  }
}

void Agenda::run_until(Nanos time) {
  while (true) {
    const Nanos next = work_.empty() ? kForever : work_.begin()->first;
    wait(std::min(next, time));
    if (!work_.empty() && work_.begin()->first <= std::min(now(), time)) {
      work_.extract(work_.begin()).mapped()();
    } else if (now() >= time) {
      return;
    }
  }
}

bool Agenda::run_until(const std::function<bool()>& done, Nanos deadline) {
  while (!done()) {
    if (now() >= deadline) return false;
    run_until(now() + kLookEvery);
  }
  return true;
}

}  // namespace pset::drill
