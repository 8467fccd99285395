#include "proctrack/reaper.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include "fence/labelled_file.hpp"
#include "inject/common/elf_scan.hpp"
#include "os/procfs.hpp"
#include "proctrack/group_kill.hpp"
#include "proctrack/report_socket.hpp"
#include "wire/stream.hpp"

namespace pset::launch {
namespace {

constexpr std::string_view kFlag = "--warden";
constexpr int kPermitFile = 3;
constexpr Duration kKillInterval = std::chrono::milliseconds(20);
// For the groups of processes that lack the preloaded library.
constexpr Duration kTieInterval = std::chrono::seconds(1);

// An order is a file for each descriptor, labelled with its number, and then one with this.
constexpr uint32_t kOrderLabel = UINT32_MAX;
struct Order {
  std::vector<std::string> arguments;
  std::vector<std::string> settings;  // NAME=VALUE
  std::string folder;
  PSET_FIELDS(arguments, settings, folder)
};
constexpr uint32_t kReleaseLabel = kOrderLabel - 1;

void tell(const FromWarden& message) { write_all(STDIN_FILENO, Connection::frame(message)); }

// A rank's reports can overtake RankStarted, and what they mean depends on who its first process
// is.
void announce_first_process(const std::string& setting) {
  const auto position = static_cast<uint32_t>(std::strtoul(setting.c_str(), nullptr, 10));
  send_report(report_address(&setting[setting.rfind(':') + 1]),
              {.kind = Report::Kind::kLeadsGroup, .position = position});
}

Descriptor open_signals() {
  sigset_t heeded;
  sigemptyset(&heeded);
  sigaddset(&heeded, SIGCHLD);
  sigaddset(&heeded, SIGCONT);
  return Descriptor(signalfd(-1, &heeded, SFD_NONBLOCK | SFD_CLOEXEC));
}

void take_signals(const Descriptor& signals) {
  for (signalfd_siginfo info{}; read(signals.get(), &info, sizeof info) > 0;) continue;
}

void await_signals(const Descriptor& signals, Duration limit) {
  Poller poller;
  poller.add(signals.get(), [] {});
  poller.run(limit);
  take_signals(signals);
}

// Shows each child that has exited to `visit` first. False if no child is left.
template <class Visit>
bool reap(Visit visit) {
  while (true) {
    siginfo_t info{};
    if (waitid(P_ALL, 0, &info, WEXITED | WNOHANG | WNOWAIT | __WALL) != 0) return false;
    if (info.si_pid == 0) return true;
    visit(Exit::from(info));
    waitpid(info.si_pid, nullptr, __WALL);
  }
}

// Over and over, since a process may fork as it is being killed.
template <class Visit>
void kill_all_below(const Descriptor& signals, Visit visit) {
  while (reap(visit)) {
    signal_descendants(getpid(), SIGKILL);
    await_signals(signals, kKillInterval);
  }
}

void take_post(const char* name) {
  prctl(PR_SET_NAME, name);
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  prctl(PR_SET_PDEATHSIG, SIGCONT);  // it may have been stopped with its parent
}

void be_backstop(pid_t warden, LeaseGuard& guard) {
  const Descriptor signals = open_signals();
  bool released = false;
  const auto note = [&](const Exit& exit) {
    if (exit.pid != warden) return;
    warden = 0;
    released = exit.status == 0;
  };
  while (reap(note) && warden != 0) {
    await_signals(signals, std::chrono::hours(1));
    guard.tend(warden);
    kill(warden, SIGCONT);
  }
  if (!released) kill_all_below(signals, note);
}

// $PSET_KEEP leads through a descriptor of the launcher's, which ranks outlive for a moment. So
// they get a path through one of ours.
class KeptRoot {
 public:
  [[nodiscard]] std::string reroute(const std::string& path) {
    constexpr std::string_view kFolder = "/fd/";
    theirs_ = path.substr(0, path.find('/', path.find(kFolder) + kFolder.size()));
    follow();
    return ours_ ? path_of(ours_) + path.substr(theirs_.size()) : path;
  }

  // The launcher makes the folder again if /dev/shm is emptied.
  void follow() {
    struct stat facts {};
    if (theirs_.empty() || (fstat(ours_.get(), &facts) == 0 && facts.st_nlink > 0)) return;
    Descriptor root(open(theirs_.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    if (root && ours_) dup3(root.get(), ours_.get(), O_CLOEXEC);
    if (!ours_) ours_ = std::move(root);
  }

 private:
  std::string theirs_;
  Descriptor ours_;
};

class Warden {
 public:
  Warden(pid_t backstop, const Permit& permit, Reports reports, std::vector<Wire> wires)
      : backstop_(backstop),
        permit_(permit),
        reports_(std::move(reports)),
        ties_(std::move(wires)) {}

  void run() {
    const auto note = [](const Exit& exit) {
      tell(ProcessEnded{exit.pid, exit.status, exit.killed,
                        exit.status == 0 && state_of(exit.pid).has_reaped});
    };
    while (!dismissed_ && getppid() == backstop_) {
      Poller poller;
      poller.add(signals_.get(), [] {});
      poller.add(STDIN_FILENO, [this] { take_parcel(); });
      poller.add(reports_.descriptor(), [] {});
      poller.run(kTieInterval);
      take_signals(signals_);
      tie_groups();
      if (!dismissed_) kept_.follow();
      if (!reap(note) && std::exchange(owes_none_left_, false)) tell(NoneLeft{});
    }
    kill_all_below(signals_, note);
  }

 private:
  void tie_groups() {
    for (const Reports::Received& leads : reports_.take()) ties_.tie_group_of(leads.sender);
    if (current_time() < sweep_at_) return;
    ties_.sweep();
    sweep_at_ = current_time() + kTieInterval;
  }

  void take_parcel() {
    Result<std::optional<fence::LabelledFile>> labelled =
        fence::receive_labelled_file(STDIN_FILENO);
    dismissed_ = !labelled;
    if (!labelled || !*labelled) return;
    if ((*labelled)->label == kReleaseLabel) {
      ties_.untie_all();
      signal_descendants(getpid(), SIGCONT);
      std::_Exit(0);
    }
    if ((*labelled)->label != kOrderLabel) {
      files_[static_cast<int>((*labelled)->label)] = std::move((*labelled)->file);
      return;
    }
    const Result<RankStarted> started =
        fence::unwrap(**labelled).and_then(decode<Order>).and_then([&](const Order& order) {
          return start(order);
        });
    files_.clear();
    owes_none_left_ = true;
    tell(started ? *started
                 : RankStarted{.error = started.error().message,
                               .is_commands_fault = started.error().status == PSET_BAD_ARGUMENT});
  }

  [[nodiscard]] Result<RankStarted> start(const Order& order) {
    // The child would wait for a permit that an ousted node never gets, and hold up the next world.
    if (permit_.are_starts_cancelled()) return fail(PSET_SUPERSEDED, "the world is over");
    Command command{.arguments = order.arguments,
                    .descriptors = {{0, -1}, {1, -1}, {2, -1}},
                    .shares_session = true,
                    .folder = order.folder};
    for (const std::string& setting : order.settings) add_setting(command.variables, setting);
    for (const auto& [number, file] : files_) command.descriptors[number] = file.get();
    if (const auto keep = command.variables.find("PSET_KEEP"); keep != command.variables.end())
      keep->second = kept_.reroute(keep->second);
    std::string& setting = command.variables[kLauncherVariable];
    reports_.name_as_warden(setting);
    return ties_.make().and_then([&](GroupTie&& tie) {
      // The child looks at the permit itself. If it holds then, the guard will find the child.
      command.before_exec = [&] {
        announce_first_process(setting);
        permit_.await();
        errno = ECANCELED;
        return !permit_.are_starts_cancelled() && tie.bind(getpid());
      };
      return spawn(command).map([&](pid_t pid) {
        ties_.keep(pid, std::move(tie));
        const auto [known, is_new] = linkages_.try_emplace(order.arguments[0]);
        if (is_new) known->second = mpi_in_command(known->first.c_str());
        return RankStarted{pid, is_static(known->second)};
      });
    });
  }

  pid_t backstop_;
  const Permit& permit_;
  Reports reports_;
  Descriptor signals_ = open_signals();
  std::map<int, Descriptor> files_;  // of the next order
  std::map<std::string, Linkage> linkages_;
  GroupTies ties_;
  KeptRoot kept_;
  Time sweep_at_;
  bool dismissed_ = false;
  bool owes_none_left_ = false;
};

}  // namespace

Result<std::unique_ptr<Helper>> start_warden(const std::vector<std::string>& remains,
                                             const Permit& permit) {
  // This name holds even if the program's file has been replaced.
  Command command{
      .arguments = {"/proc/self/exe", std::string(kFlag), std::to_string(getpid())},
      .descriptors = {{STDOUT_FILENO, -1}, {STDERR_FILENO, -1}, {kPermitFile, permit.file()}},
      .outlives_us = true};
  command.arguments.insert(command.arguments.end(), remains.begin(), remains.end());
  return Helper::start(std::move(command));
}

Result<> order_start(Helper& warden, const Command& command) {
  const int socket = warden.connection().descriptor();
  Result<> sent;
  for (const auto& [number, file] : command.descriptors) {
    if (file < 0 || !sent) continue;
    sent = fence::send_labelled_file(socket, number, Descriptor(fcntl(file, F_DUPFD_CLOEXEC, 0)));
  }
  const Order order{command.arguments, settings_of(command.variables), command.folder};
  return sent.and_then([&] { return fence::wrap(kOrderLabel, encode(order)); })
      .and_then([&](const fence::LabelledFile& labelled) {
        return fence::send_labelled_file(socket, labelled.label, labelled.file);
      });
}

void order_release(Helper& warden) {
  std::ignore = fence::wrap(kReleaseLabel, "").and_then([&](const fence::LabelledFile& order) {
    return fence::send_labelled_file(warden.connection().descriptor(), order.label, order.file);
  });
}

void serve_if_warden(int argc, char** argv, RemoveRemains remove_remains) {
  if (argc < 3 || argv[1] != kFlag) return;
  // A batch script ignores these so as to outlive them, and a rank's shell could then not trap
  // them.
  for (const int signal : kWarnings) std::signal(signal, SIG_DFL);
  for (const int signal : {SIGTERM, SIGINT}) std::signal(signal, SIG_DFL);
  const pid_t backstop = getpid();
  take_post("pset-backstop");
  const pid_t launcher = std::stoi(argv[2]);
  fcntl(kPermitFile, F_SETFD, FD_CLOEXEC);
  const Result<std::unique_ptr<Permit>> permit = Permit::open(Descriptor(kPermitFile));
  Result<LeaseGuard> guard =
      permit.and_then([&](const auto& opened) { return LeaseGuard::open(*opened, launcher); });
  if (!guard) std::_Exit(1);
  const pid_t warden = fork();
  if (warden == 0) {
    take_post("pset-warden");
    raise_file_limit();  // for the ties
    if (Result<Reports> reports = Reports::open())
      Warden(backstop, **permit, *std::move(reports), guard->take_wires()).run();
    std::_Exit(1);
  }
  if (warden > 0) be_backstop(warden, *guard);
  // A process closes its files before its children get another parent.
  if (state_of(launcher).dying || getppid() != launcher) remove_remains({argv + 3, argv + argc});
  std::_Exit(0);
}

}  // namespace pset::launch
