#include "launch/warden.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <set>

#include "fence/parcel.hpp"
#include "launch/proc_files.hpp"
#include "wire/stream.hpp"

namespace pset::launch {
namespace {

constexpr std::string_view kFlag = "--warden";
constexpr Duration kKillInterval = std::chrono::milliseconds(20);

// An order is a parcel for each descriptor, labelled with its number, and then one with this.
constexpr uint32_t kOrderLabel = UINT32_MAX;
struct Order {
  std::vector<std::string> arguments;
  std::vector<std::string> settings;  // NAME=VALUE
  PSET_FIELDS(arguments, settings)
};

void tell(const FromWarden& message) { write_all(STDIN_FILENO, Connection::frame(message)); }

class Warden {
 public:
  explicit Warden(Duration lapse) : lapse_(lapse) {
    sigset_t heeded;
    sigemptyset(&heeded);
    sigaddset(&heeded, SIGCHLD);
    sigaddset(&heeded, SIGCONT);
    signals_ = Descriptor(signalfd(-1, &heeded, SFD_NONBLOCK | SFD_CLOEXEC));
  }

  void run() {
    while (!dismissed_) {
      Poller poller;
      poller.add(signals_.get(), [] {});
      poller.add(STDIN_FILENO, [this] { take_parcel(); });
      poller.run(std::min<Duration>(halt_at_ - current_time(), std::chrono::hours(1)));
      const Time now = current_time();
      take_signals();
      reap();
      if (now >= halt_at_) halt();
    }
    // Over and over, since a process may fork as it is being killed.
    while (reap()) {
      signal_descendants(getpid(), SIGKILL);
      Poller poller;
      poller.add(signals_.get(), [this] { take_signals(); });
      poller.run(kKillInterval);
    }
  }

 private:
  void take_signals() {
    for (signalfd_siginfo info{}; read(signals_.get(), &info, sizeof info) > 0;) {
      if (info.ssi_signo == SIGCONT && !ranks_.empty()) halt_at_ = current_time() + lapse_;
    }
  }

  void take_parcel() {
    Result<std::optional<fence::Parcel>> parcel = fence::receive_parcel(STDIN_FILENO);
    dismissed_ = !parcel;
    if (!parcel || !*parcel) return;
    if ((*parcel)->label != kOrderLabel) {
      files_[static_cast<int>((*parcel)->label)] = std::move((*parcel)->file);
      return;
    }
    const Result<pid_t> pid =
        fence::unwrap(**parcel).and_then(decode<Order>).and_then([&](const Order& order) {
          return start(order);
        });
    files_.clear();
    if (pid) ranks_.insert(*pid);
    halt_at_ = current_time() + lapse_;
    tell(pid ? RankStarted{*pid} : RankStarted{.error = pid.error().message});
  }

  [[nodiscard]] Result<pid_t> start(const Order& order) const {
    Command command{.arguments = order.arguments, .descriptors = {{0, -1}, {1, -1}, {2, -1}}};
    for (const std::string& setting : order.settings) add_setting(command.variables, setting);
    for (const auto& [number, file] : files_) command.descriptors[number] = file.get();
    return spawn(command);
  }

  // False if no child is left.
  bool reap() {
    while (true) {
      siginfo_t info{};
      if (waitid(P_ALL, 0, &info, WEXITED | WNOHANG | WNOWAIT | __WALL) != 0) return false;
      if (info.si_pid == 0) return true;
      const Exit exit = Exit::from(info);
      if (ranks_.erase(exit.pid) > 0) tell(RankEnded{exit.pid, exit.status, exit.killed});
      waitpid(exit.pid, nullptr, __WALL);
    }
  }

  void halt() {
    halt_at_ = kNever;
    signal_descendants(getpid(), SIGSTOP);
    tell(RanksHalted{});
  }

  Duration lapse_;
  Descriptor signals_;
  std::map<int, Descriptor> files_;  // of the next order
  std::set<pid_t> ranks_;
  Time halt_at_ = kNever;
  bool dismissed_ = false;
};

}  // namespace

Result<std::unique_ptr<Helper>> start_warden(int lifeline, Duration lapse) {
  // This name holds even if the program's file has been replaced.
  return Helper::start(
      {.arguments = {"/proc/self/exe", std::string(kFlag), std::to_string(lapse.count())},
       .descriptors = {{STDOUT_FILENO, lifeline}, {STDERR_FILENO, -1}},
       .outlives_us = true});
}

Result<> order_start(Helper& warden, const Command& command) {
  const int socket = warden.connection().descriptor();
  Result<> sent;
  for (const auto& [number, file] : command.descriptors) {
    if (file < 0 || !sent) continue;
    sent = fence::send_parcel(socket, number, Descriptor(fcntl(file, F_DUPFD_CLOEXEC, 0)));
  }
  const Order order{command.arguments, settings_of(command.variables)};
  return sent.and_then([&] { return fence::wrap(kOrderLabel, encode(order)); })
      .and_then([&](const fence::Parcel& parcel) {
        return fence::send_parcel(socket, parcel.label, parcel.file);
      });
}

void serve_if_warden(int argc, char** argv) {
  if (argc != 3 || argv[1] != kFlag) return;
  prctl(PR_SET_NAME, "pset-warden");
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  prctl(PR_SET_PDEATHSIG, SIGCONT);  // it may have been stopped with the launcher
  Warden(Duration(std::strtoll(argv[2], nullptr, 10))).run();
  std::_Exit(0);
}

}  // namespace pset::launch
