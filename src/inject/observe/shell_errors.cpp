#include "inject/observe/shell_errors.hpp"

#include <sys/wait.h>

#include <climits>
#include <cstdio>
#include <cstdlib>
#include <string_view>
#include <utility>

#include "inject/common/report.hpp"

namespace pset::mend {
namespace {

PSET_NEXT(chdir);
PSET_NEXT(write);
PSET_NEXT(strerror);
PSET_NEXT(setenv);  // Bash has one of its own, which does not work before its main()

constexpr const char* kProbeMark = "PSET_PROBE";

bool is_wrapper = false;  // this process, and it is a shell
pid_t failed_to_exec = 0;

// Bash exports these variables. In any other shell they are null.
struct {
  const int* is_login;
  const int* open_sources;
  const int* has_begun_script;
  const int* mode;  // it is 2 once the command of -c has begun
} bash{};
pid_t shell_pid = 0;
std::array<char, 160> probe_setting{};

bool is_shell(std::string_view name) {
  constexpr std::array<std::string_view, 9> kShells{"sh",    "bash", "dash", "ash", "ksh",
                                                    "ksh93", "zsh",  "csh",  "tcsh"};
  return std::ranges::count(kShells, name) > 0;
}

bool has_shell_for_parent() {
  std::array<char, 32> link{};
  std::array<char, PATH_MAX> file{};
  std::snprintf(link.data(), link.size(), "/proc/%d/exe", ::getppid());
  return ::readlink(link.data(), file.data(), file.size() - 1) > 0 &&
         is_shell(::basename(file.data()));
}

// So it is for timeout, flock, strace and whatever else only passes a command on.
bool is_word_of_parent(std::string_view command) {
  std::array<char, 32> path{};
  std::snprintf(path.data(), path.size(), "/proc/%d/cmdline", ::getppid());
  FILE* const words = std::fopen(path.data(), "re");
  if (words == nullptr) return false;
  char* word = nullptr;
  size_t room = 0;
  bool found = false;
  while (!found && ::getdelim(&word, &room, '\0', words) > 0) found = word == command;
  std::free(word);
  std::fclose(words);
  return found;
}

// Programs probe for tools with `sh -c`, as system() does. Such a shell is no wrapper, and nor is
// any below it. The mark names the rank, since a probe may start a job of its own.
[[gnu::constructor]] void find_role(int count, char** words) {
  if (launcher().setting[0] == '\0' || !is_shell(program_invocation_short_name)) return;
  const char* const rank = launcher().setting.data();
  const char* const mark = std::getenv(kProbeMark);
  if (mark != nullptr && std::strcmp(mark, rank) == 0) return;
  is_wrapper = count < 3 || words[1] != std::string_view("-c") || ::getpgrp() == ::getpid() ||
               has_shell_for_parent() || is_word_of_parent(words[2]);
  if (!is_wrapper) next_setenv()(kProbeMark, rank, 1);
  if (program_invocation_short_name != std::string_view("bash")) return;
  const auto find = [](const char* name) { return static_cast<int*>(::dlsym(RTLD_DEFAULT, name)); };
  bash = {find("login_shell"), find("sourcelevel"), find("shell_initialized"),
          find("startup_state")};
  shell_pid = ::getpid();
  std::snprintf(probe_setting.data(), probe_setting.size(), "%s=%s", kProbeMark, rank);
}

bool never_ran(int status) { return status == 126 || status == 127; }

bool is_in_function(const void* code, std::string_view name) {
  Dl_info found{};
  return ::dladdr(code, &found) != 0 && found.dli_sname != nullptr && found.dli_sname == name;
}

// Some shells start no process for a command that they can't run, so their words are the only sign.
// 0 for other words.
int status_in(std::string_view complaint) {
  const auto has = [&](std::string_view words) { return complaint.find(words) != complaint.npos; };
  static bool is_of_hash = false;  // that builtin only asks, as do the next three
  if (std::exchange(is_of_hash, complaint.ends_with(" hash: ")) || has(" type: ") ||
      has(" whence: ") || has(" command: ") || complaint.starts_with('['))
    return 0;
  if (complaint.ends_with(": not found") || complaint.ends_with(": Command not found.\n") ||
      (has(": not found") && (has("]: ") || has(": line "))))
    return 127;
  if (has(": cannot execute [")) return 126;
  const bool is_of_redirection =
      has(": cannot create [") || has(": cannot open [") ||
      (!complaint.ends_with('\n') &&
       (complaint.starts_with("cannot create ") || complaint.starts_with("cannot open ")));
  const bool is_of_csh = complaint.ends_with(": No such file or directory.\n");  // as for `source`
  return is_of_redirection || is_of_csh ? 1 : 0;
}

// The command's name comes just before the reason. Other shells' failed exec tells the same.
bool is_of_a_path(std::string_view complaint) {
  const std::string_view shell = program_invocation_short_name;
  if (!shell.starts_with("ksh") && !shell.ends_with("csh")) return false;
  const size_t reason = complaint.rfind(": ");
  const size_t before = reason == 0 ? complaint.npos : complaint.find_last_of("/:", reason - 1);
  return before != complaint.npos && complaint[before] == '/';
}

}  // namespace

bool is_shell() { return is_shell(program_invocation_short_name); }

bool is_reading_profile() {
  return bash.is_login && bash.open_sources && bash.has_begun_script && bash.mode &&
         *bash.is_login != 0 && *bash.open_sources > 0 && *bash.has_begun_script == 0 &&
         *bash.mode != 2;
}

// A profile may also replace its shell with another, which then runs the job's command.
const char* mark_of_profiles_command() {
  return is_reading_profile() && ::getpid() != shell_pid ? probe_setting.data() : nullptr;
}

bool is_wrapping_shell() { return is_wrapper && !is_reading_profile(); }

void note_failed_exec() {
  if (is_wrapping_shell()) failed_to_exec = ::getpid();
}

void tell_if_never_started(int status) {
  if (failed_to_exec == ::getpid() && never_ran(status)) {
    tell(Report::Kind::kLinkedToMpi);  // nothing shows that it is no program
    tell(Report::Kind::kExits, W_EXITCODE(status, 0));
  }
}

void tell_if_missing(int wait_status) {
  if (is_wrapping_shell() && WIFEXITED(wait_status) && never_ran(WEXITSTATUS(wait_status)))
    tell(Report::Kind::kSuspectEnded, wait_status);
}

// A `cd` that fails starts no process, and `cd run && ./model` then starts none at all.
PSET_EXPORTED int chdir(const char* folder) noexcept {
  const int result = next_chdir()(folder);
  if (result != 0 && is_wrapping_shell())
    tell({.kind = Report::Kind::kCommandFailed, .value = W_EXITCODE(1, 0), .name = {"cd"}});
  return result;
}

// Bash does not fork to redirect a function or a group, or to `source` a file, and complains
// without our write().
PSET_EXPORTED char* strerror(int error) noexcept {
  const void* const caller = __builtin_return_address(0);
  if (is_wrapping_shell() && is_in_function(caller, "redirection_error"))
    tell(Report::Kind::kCommandFailed, W_EXITCODE(1, 0));
  if (is_wrapping_shell() && is_in_function(caller, "file_error"))
    tell({.kind = Report::Kind::kCommandFailed, .value = W_EXITCODE(1, 0), .name = {"source"}});
  return next_strerror()(error);
}

PSET_EXPORTED ssize_t write(int target, const void* bytes, size_t size) {
  if (is_wrapping_shell() && target == STDERR_FILENO) {
    const std::string_view complaint(static_cast<const char*>(bytes), size);
    if (const int status = status_in(complaint))
      tell(status == 1               ? Report::Kind::kCommandFailed
           : is_of_a_path(complaint) ? Report::Kind::kCannotRunFile
                                     : Report::Kind::kSuspectEnded,
           W_EXITCODE(status, 0));
  }
  return next_write()(target, bytes, size);
}

}  // namespace pset::mend
