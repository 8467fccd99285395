// What a wrapper does to its program. Only a parent learns how its child died, so it tells the
// launcher. And a child whose environment is emptied or overwritten still gets this library.
#include <alloca.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <string_view>

#include "inject/common/elf_scan.hpp"
#include "inject/common/interpose.hpp"
#include "inject/common/report.hpp"
#include "inject/observe/commands.hpp"
#include "inject/observe/known_programs.hpp"
#include "inject/observe/shell_errors.hpp"

namespace pset::mend {
namespace {

PSET_NEXT(waitid);
PSET_NEXT(kill);
PSET_NEXT(killpg);
PSET_NEXT(system);
PSET_NEXT(pclose);
PSET_NEXT(execve);
PSET_NEXT(execvpe);
PSET_NEXT(posix_spawn);
PSET_NEXT(posix_spawnp);

const char* const kOurFile = library_of(reinterpret_cast<const void*>(&next_waitid));

// The C library reaps these children itself, and does not give their ids.
int tell_of_unnamed(int status) {
  if (status == -1) return status;
  tell_of_command(status);
  tell(Report::Kind::kReapedUnnamed, status);
  return status;
}

// A script may end its own monitor so, while the kernel's SIGKILL is a crash.
void tell_of_kill(pid_t target, int signal) {
  if (signal == SIGKILL && target != ::getpid() && launcher().world_size != 0)
    tell(Report::Kind::kKills, 0, target == 0 ? -::getpgrp() : target);
}

bool sets(const char* setting, std::string_view name) {
  return std::strncmp(setting, name.data(), name.size()) == 0 && setting[name.size()] == '=';
}

// An exit status shows all that a plain tool has done, unless it has MPI or can start a program.
bool may_hide_a_program(const char* path) {
  const auto examine = [](std::string_view image) {
    using std::string_view_literals::operator""sv;
    constexpr std::array kStarters{"\0execv"sv, "\0execl"sv, "\0posix_spawn"sv, "\0system\0"sv,
                                   "\0popen\0"sv};
    const auto names = [&](std::string_view call) {
      return ::memmem(image.data(), image.size(), call.data(), call.size()) != nullptr;
    };
    return !image.starts_with(ELFMAG) || launch::mpi_in_image(image) != launch::Linkage::kNone ||
           std::ranges::any_of(kStarters, names);
  };
  return launch::examine_file(path, +examine);
}

// It may run after vfork, so it allocates only on the stack.
template <typename Start>
int with_this_library(const char* file, char* const* settings, Start start) {
  constexpr std::string_view kPreload = "LD_PRELOAD";
  const char* others = "";
  bool has_launcher = false;
  size_t count = 0;
  for (; settings != nullptr && settings[count] != nullptr; ++count) {
    if (sets(settings[count], kPreload)) others = settings[count] + kPreload.size() + 1;
    has_launcher = has_launcher || sets(settings[count], launch::kLauncherVariable);
  }
  // To unset LD_PRELOAD alone is how a user does without us.
  const bool does_without = has_launcher && *others == '\0';
  const bool in_world = launcher().world_size != 0;
  if (does_without && launch::examine_command(file, may_hide_a_program))
    tell(Report::Kind::kDropsLibrary);
  if (kOurFile == nullptr || launcher().setting[0] == '\0' || does_without)
    return start(settings, false);
  const char* const mark = mark_of_profiles_command();
  const bool has_us = std::strstr(others, kOurFile) != nullptr;
  if (has_launcher && has_us && mark == nullptr) return start(settings, in_world);
  auto* preload = static_cast<char*>(
      alloca(kPreload.size() + std::strlen(others) + std::strlen(kOurFile) + sizeof "=:"));
  char* const rest = ::stpcpy(::stpcpy(preload, "LD_PRELOAD="), others);
  if (!has_us) ::stpcpy(::stpcpy(rest, ":"), kOurFile);
  auto** mended = static_cast<char**>(alloca((count + 4) * sizeof(char*)));
  char** end = std::remove_copy_if(settings, settings + count, mended,
                                   [&](const char* setting) { return sets(setting, kPreload); });
  *end++ = preload;
  if (!has_launcher) *end++ = const_cast<char*>(launcher().setting.data());
  if (mark != nullptr) *end++ = const_cast<char*>(mark);
  *end = nullptr;
  return start(mended, in_world);
}

// A program that the loader gives up on says nothing, and its wrapper may drop the status.
void tell_of_load(launch::Linkage linkage, pid_t child = 0) {
  if (linkage != launch::Linkage::kNone)
    tell(Report::Kind::kLoadsMpi, static_cast<int>(linkage), child);
}

using Examine = launch::Linkage (*)(const char*);

// A handler of SIGTERM may run `pset end`, and Slurm sends that signal twice. No program can block
// it before its own first line, but a mask outlasts an exec. That command ends by itself.
sigset_t shield_pset_end(std::string_view file, char* const* words) {
  sigset_t shielded;
  sigemptyset(&shielded);
  if ((file == "pset" || file.ends_with("/pset")) && words != nullptr && words[0] != nullptr &&
      words[1] != nullptr && std::string_view(words[1]) == "end") {
    sigaddset(&shielded, SIGTERM);
  }
  sigset_t before;
  sigprocmask(SIG_BLOCK, &shielded, &before);
  return before;
}

int exec(decltype(&::execve) next, Examine examine, const char* file, char* const* words,
         char* const* settings) {
  retract_reports();
  return with_this_library(file, settings, [&](auto* all, bool in_world) {
    const launch::Linkage linkage = in_world ? examine(file) : launch::Linkage::kNone;
    if (launch::lacks_manager(linkage, all)) refuse_wrong_world(1);
    tell_of_load(linkage);
    const sigset_t mask = shield_pset_end(file == nullptr ? "" : file, words);
    const int result = next(file, words, all);
    sigprocmask(SIG_SETMASK, &mask, nullptr);
    note_failed_exec();
    return result;
  });
}

template <typename... Rest>
int spawn(decltype(&::posix_spawn) next, Examine examine, char* const* settings, pid_t* child,
          const char* file, Rest... rest) {
  return with_this_library(file, settings, [&](auto* all, bool in_world) {
    const int error = next(child, file, rest..., all);
    if (in_world && error == 0 && child != nullptr) tell_of_load(examine(file), *child);
    return error;
  });
}

}  // namespace

PSET_EXPORTED pid_t wait4(pid_t which, int* status, int options, rusage* usage) noexcept {
  Zombie zombie;
  int found = 0;
  const pid_t child = reap(which, &found, options, usage, zombie);
  if (child <= 0) return child;
  if (WIFEXITED(found) || WIFSIGNALED(found)) {
    zombie.pid = child;  // even if it was not examined
    tell_of_command(found, zombie);
    tell(Report::Kind::kReaped, found, child);
    tell_if_missing(found);
  }
  if (status != nullptr) *status = found;
  return child;
}

PSET_EXPORTED pid_t wait3(int* status, int options, rusage* usage) noexcept {
  return mend::wait4(-1, status, options, usage);
}

PSET_EXPORTED pid_t waitpid(pid_t which, int* status, int options) {
  return wait4(which, status, options, nullptr);
}

PSET_EXPORTED pid_t wait(int* status) { return wait4(-1, status, 0, nullptr); }

PSET_EXPORTED int waitid(idtype_t type, id_t which, siginfo_t* info, int options) {
  const int result = next_waitid()(type, which, info, options);
  if (result == 0 && info != nullptr && info->si_pid != 0 && info->si_code <= CLD_DUMPED) {
    const int found =
        info->si_code == CLD_EXITED ? W_EXITCODE(info->si_status, 0) : info->si_status;
    tell_of_command(found);
    tell(Report::Kind::kReaped, found, info->si_pid);
  }
  return result;
}

PSET_EXPORTED int kill(pid_t target, int signal) noexcept {
  tell_of_kill(target, signal);
  if (signal == SIGTERM) note_sigterm_for(target);
  return next_kill()(target, signal);
}

PSET_EXPORTED int killpg(pid_t group, int signal) noexcept {
  tell_of_kill(-group, signal);
  return next_killpg()(group, signal);
}

PSET_EXPORTED int system(const char* command) {
  const int status = next_system()(command);
  return command == nullptr ? status : tell_of_unnamed(status);  // that only asks for a shell
}

PSET_EXPORTED int pclose(FILE* stream) { return tell_of_unnamed(next_pclose()(stream)); }

PSET_EXPORTED int execve(const char* file, char* const* words, char* const* settings) noexcept {
  return exec(next_execve(), linkage_of_file, file, words, settings);
}

PSET_EXPORTED int execvpe(const char* file, char* const* words, char* const* settings) noexcept {
  return exec(next_execvpe(), linkage_of_command, file, words, settings);
}

PSET_EXPORTED int execv(const char* file, char* const* words) noexcept {
  return execve(file, words, environ);
}

PSET_EXPORTED int execvp(const char* file, char* const* words) noexcept {
  return execvpe(file, words, environ);
}

PSET_EXPORTED int posix_spawn(pid_t* child, const char* file,
                              const posix_spawn_file_actions_t* acts,
                              const posix_spawnattr_t* options, char* const* words,
                              char* const* settings) {
  return spawn(next_posix_spawn(), linkage_of_file, settings, child, file, acts, options, words);
}

PSET_EXPORTED int posix_spawnp(pid_t* child, const char* file,
                               const posix_spawn_file_actions_t* acts,
                               const posix_spawnattr_t* options, char* const* words,
                               char* const* settings) {
  return spawn(next_posix_spawnp(), linkage_of_command, settings, child, file, acts, options,
               words);
}

}  // namespace pset::mend
