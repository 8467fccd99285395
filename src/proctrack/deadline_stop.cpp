#include "proctrack/deadline_stop.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "proctrack/lease_enforcer.hpp"
#include "wire/stream.hpp"

namespace pset::launch {
namespace {

// The part of the lease's margin that promise 7 leaves for stopping the ranks is 50 ms.
constexpr Duration kDelay = std::chrono::milliseconds(25);
constexpr Duration kRenewalInterval = std::chrono::milliseconds(100);

// A permit that is running out may be renewed at the last moment.
Duration time_to_next_look(Time until) {
  return std::clamp((until - current_time()) / 2, kDelay / 5, kRenewalInterval);
}

[[noreturn]] void burn(const Permit& permit, pid_t parent) {
  prctl(PR_SET_NAME, "pset-fuse");
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  close(STDIN_FILENO);  // the launcher waits for that socket's end
  Result<SignalTimer> timer = SignalTimer::open(SIGKILL);
  for (Time until = current_time(); timer && getppid() == parent;
       std::this_thread::sleep_for(time_to_next_look(until))) {
    if (const Time next = permit.until(); next > current_time()) until = next;
    timer->set(std::min(until, current_time() + std::chrono::years(1)) + kDelay);
  }
  std::_Exit(0);
}

}  // namespace

Result<Fuse> Fuse::open(const Permit& permit) {
  Fuse fuse(permit);
  const auto lay = [](Wire& wire, int signal, Descriptor& write_end) {
    std::array<int, 2> ends{};
    if (pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return false;
    wire = {Descriptor(ends[0]), signal};
    write_end = Descriptor(ends[1]);
    return true;
  };
  if (!lay(fuse.stop_, SIGSTOP, fuse.kept_end_) ||
      !lay(fuse.continue_, SIGCONT, fuse.continue_end_))
    return fail_errno("make a pipe");
  return fuse;
}

std::vector<Wire> Fuse::take_wires() {
  kept_end_ = {};  // the other stays open, or the parent's death would continue the groups
  std::vector<Wire> wires;
  wires.push_back(std::move(stop_));
  wires.push_back(std::move(continue_));
  return wires;
}

bool Fuse::light() {
  if (process_ > 0) return true;
  if (!kept_end_) kept_end_ = stop_.open_again(O_WRONLY);
  if (!kept_end_) return false;
  const pid_t parent = getpid();
  process_ = fork();
  if (process_ == 0) burn(*permit_, parent);
  if (process_ < 0) return false;
  setpgid(process_, 0);  // the child that shares our group is the warden
  kept_end_ = {};
  return true;
}

void Fuse::blow() {
  // One that has blown may have been reaped, and its id may be another's.
  if (const pid_t process = std::exchange(process_, 0); process > 0 && !is_blown())
    kill(process, SIGKILL);
  kept_end_ = {};
}

bool Fuse::put_out() {
  if (is_blown()) process_ = 0;
  Descriptor end = kept_end_ ? std::exchange(kept_end_, {}) : stop_.open_again(O_WRONLY);
  blow();
  kept_end_ = std::move(end);
  return static_cast<bool>(kept_end_);
}

void Fuse::continue_groups() const {
  char pulse = 0;
  if (write(continue_end_.get(), &pulse, 1) == 1)
    std::ignore = read(continue_.read_end.get(), &pulse, 1);
}

}  // namespace pset::launch
