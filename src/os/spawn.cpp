#include "os/spawn.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <cstring>
#include <filesystem>
#include <sstream>

#include "base/exec_arrays.hpp"
#include "base/runs.hpp"
#include "os/cpu_mask.hpp"

namespace pset::launch {
namespace {

std::optional<rlimit> users_file_limit;  // once ours is another

int copy_above(const std::map<int, int>& descriptors, int source) {
  return fcntl(source, F_DUPFD_CLOEXEC, descriptors.rbegin()->first + 1);
}

// By way of higher numbers, since one's target may be another's source.
bool renumber(std::map<int, int>& descriptors) {
  for (auto& [target, source] : descriptors) {
    if (source < 0) source = open("/dev/null", O_RDWR | O_CLOEXEC);
    source = copy_above(descriptors, source);
  }
  return std::ranges::all_of(descriptors,
                             [](const auto& pair) { return dup2(pair.second, pair.first) >= 0; });
}

// Runs between vfork and exec, so it must not allocate. Returns only on failure, with errno set.
void become(const Command& command, pid_t parent, std::map<int, int>& descriptors, char** arguments,
            char** environment) {
  sigset_t blocked;
  (command.blocks_signals ? sigfillset : sigemptyset)(&blocked);
  command.shares_session ? setpgid(0, 0) : setsid();
  sigprocmask(SIG_SETMASK, &blocked, nullptr);
  if (!command.outlives_us && (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent))
    return;
  if (!command.folder.empty() && chdir(command.folder.c_str()) != 0) return;
  if (command.before_exec && !command.before_exec()) return;
  if (!renumber(descriptors)) return;
  if (users_file_limit) setrlimit(RLIMIT_NOFILE, &*users_file_limit);
  execvpe(arguments[0], arguments, environment);
}

// The child borrows our memory until it execs, which spares both a copy of the page tables and the
// faults that follow. `child` returns only on failure, and then its errno is put in `error`.
[[gnu::noinline]] pid_t start_child(const std::function<void()>& child, volatile int& error) {
  const pid_t pid = vfork();  // NOLINT(*-vfork): no process of pset's has a signal handler
  if (pid < 0) error = errno;
  if (pid != 0) return pid;
  child();  // NOLINT(clang-analyzer-unix.Vfork)
  error = errno;
  _exit(kNotFound);
}

std::optional<CpuMask> cpus_of(const Command& command) {
  const auto list = command.variables.find(kCpusVariable);
  if (list == command.variables.end()) return std::nullopt;
  return CpuMask(expand(parse_ranges(list->second).value()));
}

tl::unexpected<Error> cannot_run(const std::string& program, int error) {
  constexpr std::array kOfTheCommand{ENOENT, EACCES,  EPERM,  ENOEXEC, E2BIG,       ETXTBSY,
                                     ELOOP,  ENOTDIR, EISDIR, ELIBBAD, ENAMETOOLONG};
  return fail(std::ranges::count(kOfTheCommand, error) > 0 ? PSET_BAD_ARGUMENT : PSET_SYSTEM_ERROR,
              "cannot run {}: {}", program, std::strerror(error));
}

}  // namespace

std::vector<std::string> settings_of(const Variables& variables) {
  std::vector<std::string> settings;
  settings.reserve(variables.size());
  for (const auto& [name, value] : variables) settings.push_back(fmt::format("{}={}", name, value));
  return settings;
}

void add_setting(Variables& variables, const std::string& setting) {
  const size_t mark = setting.find('=');
  variables[setting.substr(0, mark)] = setting.substr(mark + 1);
}

// sigabbrev_np would need glibc 2.32.
const char* name_of_signal(int signal) {
  static const std::map<int, const char*> kNames{
      {SIGHUP, "HUP"},   {SIGINT, "INT"},   {SIGQUIT, "QUIT"},     {SIGILL, "ILL"},
      {SIGTRAP, "TRAP"}, {SIGABRT, "ABRT"}, {SIGBUS, "BUS"},       {SIGFPE, "FPE"},
      {SIGKILL, "KILL"}, {SIGUSR1, "USR1"}, {SIGSEGV, "SEGV"},     {SIGUSR2, "USR2"},
      {SIGPIPE, "PIPE"}, {SIGALRM, "ALRM"}, {SIGTERM, "TERM"},     {SIGSTKFLT, "STKFLT"},
      {SIGXCPU, "XCPU"}, {SIGXFSZ, "XFSZ"}, {SIGVTALRM, "VTALRM"}, {SIGPROF, "PROF"},
      {SIGPOLL, "POLL"}, {SIGPWR, "PWR"},   {SIGSYS, "SYS"},       {SIGURG, "URG"}};
  const auto found = kNames.find(signal);
  return found == kNames.end() ? nullptr : found->second;
}

Exit Exit::from(const siginfo_t& info) {
  const bool killed = info.si_code != CLD_EXITED;
  return {info.si_pid, killed ? status_for(info.si_status) : info.si_status, killed};
}

Exit Exit::from_wait(pid_t pid, int wait_status) {
  const bool killed = WIFSIGNALED(wait_status);
  return {pid, killed ? status_for(WTERMSIG(wait_status)) : WEXITSTATUS(wait_status), killed};
}

std::string Exit::describe() const {
  if (!killed) return fmt::format("exited with status {}", status);
  const int signal = status - status_for(0);
  const char* name = name_of_signal(signal);
  return name ? fmt::format("was killed by SIG{}", name)
              : fmt::format("was killed by signal {}", signal);
}

// posix_spawn can't ask for a signal on the parent's death.
Result<pid_t> spawn(const Command& command) {
  const std::vector<std::string> variables = with_our_environment(settings_of(command.variables));
  std::vector<char*> arguments = pointers_to(command.arguments);
  std::vector<char*> environment = pointers_to(variables);
  std::map<int, int> descriptors = command.descriptors;
  const std::optional<CpuMask> cpus = cpus_of(command);
  const pid_t parent = getpid();
  int error = 0;
  const auto child = [&] {
    if (cpus) cpus->bind_this_thread();
    become(command, parent, descriptors, arguments.data(), environment.data());
  };
  const pid_t pid = start_child(child, error);
  if (error == 0) return pid;
  if (pid > 0) waitpid(pid, nullptr, 0);
  if (!command.folder.empty() && access(command.folder.c_str(), X_OK) != 0)
    return cannot_run(command.arguments[0] + " in " + command.folder, errno);
  if (error == ENOENT && find_program(command.arguments[0])) {
    return fail(PSET_BAD_ARGUMENT,
                "cannot run {}: its interpreter is missing; see to its #! line, which must not end "
                "in CRLF",
                command.arguments[0]);
  }
  return cannot_run(command.arguments[0], error);
}

void raise_file_limit() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  if (!users_file_limit) users_file_limit = files;
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
}

Result<std::string> find_program(const std::string& program) {
  const char* path = std::getenv("PATH");
  const bool searched = program.find('/') == std::string::npos;
  std::istringstream folders(!searched ? "." : path ? path : "/bin:/usr/bin");
  int error = ENOENT;
  for (std::string folder; std::getline(folders, folder, ':');) {
    const std::filesystem::path file = std::filesystem::path(folder) / program;
    if (access(file.c_str(), F_OK) != 0) continue;
    if (access(file.c_str(), X_OK) == 0 && !is_directory(file)) return file;
    error = EACCES;
  }
  return cannot_run(program, error);
}

// Debian's /bin/sh drops exported functions, such as `module`, and variables with a dot or dash.
std::string users_shell() { return find_program("/bin/bash").value_or("/bin/sh"); }

sigset_t block_signals(std::initializer_list<int> signals) {
  std::signal(SIGCHLD, SIG_DFL);
  sigset_t blocked;
  sigemptyset(&blocked);
  sigaddset(&blocked, SIGCHLD);
  for (const int warning : kWarnings) sigaddset(&blocked, warning);
  for (const int signal : signals) {
    struct sigaction action {};
    sigaction(signal, nullptr, &action);
    const bool under_nohup = signal == SIGHUP && action.sa_handler == SIG_IGN;
    if (!under_nohup) sigaddset(&blocked, signal);
  }
  sigprocmask(SIG_BLOCK, &blocked, nullptr);
  return blocked;
}

void suspend_self() {
  sigset_t stop;
  sigemptyset(&stop);
  sigaddset(&stop, SIGTSTP);
  raise(SIGTSTP);
  pthread_sigmask(SIG_UNBLOCK, &stop, nullptr);
  pthread_sigmask(SIG_BLOCK, &stop, nullptr);
}

std::string path_of(const Descriptor& file) {
  return fmt::format("/proc/{}/fd/{}", getpid(), file.get());
}

}  // namespace pset::launch
