#include "launch/proc_files.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <sstream>

#include "base/api_handles.hpp"

namespace pset::launch {
namespace {

std::vector<pid_t> numbers_in(const std::string& folder) {
  std::vector<pid_t> numbers;
  const std::unique_ptr<DIR, FreeWith<closedir>> listing(opendir(folder.c_str()));
  while (const dirent* entry = listing ? readdir(listing.get()) : nullptr) {
    if (const auto number = std::strtol(entry->d_name, nullptr, 10); number > 0) {
      numbers.push_back(static_cast<pid_t>(number));
    }
  }
  return numbers;
}

ProcessState state_in(const std::string& file) {
  constexpr uint64_t kExiting = 0x4 | 0x400;  // or killed by a signal, and perhaps dumping core
  constexpr uint64_t kForkedOnly = 0x40;
  constexpr int kFieldsBeforeTimes = 4;
  constexpr int kFieldsBeforePending = 15;
  const std::string text = contents_of(file);
  if (text.empty()) return {.dying = true, .dead = true};
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  char state = 0;
  ProcessState found;
  uint64_t flags = 0;
  int64_t user_ticks = 0;
  int64_t system_ticks = 0;
  uint64_t pending = 0;
  std::string other;
  fields >> state >> other >> found.group >> found.session >> other >> other >> flags;
  for (int field = 0; field < kFieldsBeforeTimes; ++field) fields >> other;
  fields >> user_ticks >> system_ticks;
  for (int field = 0; field < kFieldsBeforePending; ++field) fields >> other;
  fields >> pending >> other >> found.ignored >> found.caught;
  found.running = state == 'R' || state == 'D';
  found.cpu_time = Duration(std::chrono::seconds(user_ticks + system_ticks)) / sysconf(_SC_CLK_TCK);
  found.stopped = state == 'T';
  found.dying = (flags & kExiting) != 0 || (pending >> (SIGKILL - 1) & 1) != 0;
  found.dead = state == 'Z';
  found.forked = (flags & kForkedOnly) != 0;
  return found;
}

// Each library's start-up has one of these texts, even in a program without symbols. They are in
// two halves, or this program would have them too.
bool holds_mpi(std::string_view bytes) {
  static const std::array kTexts{std::string("Attempting to use an ") + "MPI routine",
                                 std::string("ompi_mpi_") + "init:"};
  return std::ranges::any_of(kTexts, [&](const std::string& text) {
    return memmem(bytes.data(), bytes.size(), text.data(), text.size()) != nullptr;
  });
}

// Reads each program once.
bool has_mpi_linked_in(pid_t pid) {
  static std::map<std::tuple<dev_t, ino_t, time_t>, bool> known;
  const Descriptor file(open(fmt::format("/proc/{}/exe", pid).c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (fstat(file.get(), &status) != 0) return false;
  const auto [entry, is_new] = known.try_emplace({status.st_dev, status.st_ino, status.st_mtime});
  if (!is_new) return entry->second;
  const auto size = static_cast<size_t>(status.st_size);
  void* bytes = mmap(nullptr, size, PROT_READ, MAP_PRIVATE, file.get(), 0);
  if (bytes == MAP_FAILED) return false;
  entry->second = holds_mpi({static_cast<const char*>(bytes), size});
  munmap(bytes, size);
  return entry->second;
}

}  // namespace

// Neither a stream nor std::filesystem, which throw when the process goes in mid-read.
std::string contents_of(const std::string& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string text;
  std::array<char, 4096> buffer{};
  for (ssize_t count = 0; (count = read(file.get(), buffer.data(), buffer.size())) > 0;) {
    text.append(buffer.data(), count);
  }
  return text;
}

ProcessState state_of(pid_t pid) {
  const ProcessState first = state_in(fmt::format("/proc/{}/stat", pid));
  if (!first.dead) return first;
  // The first thread may have left the others to work on.
  for (const pid_t thread : numbers_in(fmt::format("/proc/{}/task", pid))) {
    const ProcessState other = state_in(fmt::format("/proc/{}/task/{}/stat", pid, thread));
    if (!other.dying) return other;
  }
  return first;
}

bool has_running_thread(pid_t pid) {
  return std::ranges::any_of(numbers_in(fmt::format("/proc/{}/task", pid)), [&](pid_t thread) {
    return state_in(fmt::format("/proc/{}/task/{}/stat", pid, thread)).running;
  });
}

std::vector<pid_t> children_of(pid_t pid) {
  std::vector<pid_t> children;
  for (const pid_t thread : numbers_in(fmt::format("/proc/{}/task", pid))) {
    std::istringstream list(contents_of(fmt::format("/proc/{}/task/{}/children", pid, thread)));
    for (pid_t child = 0; list >> child;) children.push_back(child);
  }
  return children;
}

std::vector<pid_t> family_of(pid_t pid) {
  std::vector<pid_t> family{pid};
  std::set<pid_t> seen{pid};
  const auto add_children = [&](pid_t parent) {
    for (const pid_t child : children_of(parent)) {
      if (seen.insert(child).second) family.push_back(child);
    }
  };
  add_children(pid);
  for (size_t next = 1; next < family.size(); ++next) {
    add_children(family[next]);
    // A subreaper may have adopted those whose parent has died during the walk.
    if (next + 1 == family.size()) add_children(pid);
  }
  return family;
}

void signal_descendants(pid_t pid, int signal) {
  for (const pid_t member : family_of(pid)) {
    if (member != pid) kill(member, signal);
  }
}

Descriptor watch_exit(pid_t pid) {
  constexpr int kPidfdOpen = 434;  // on every architecture; older headers lack it
  return Descriptor(static_cast<int>(syscall(kPidfdOpen, pid, 0)));
}

std::vector<pid_t> all_processes() { return numbers_in("/proc"); }

std::vector<int> open_descriptors() { return numbers_in("/proc/self/fd"); }

std::vector<int> descriptors_of(pid_t pid) { return numbers_in(fmt::format("/proc/{}/fd", pid)); }

std::optional<PipeEnd> pipe_end(pid_t pid, int number) {
  const std::string path = fmt::format("/proc/{}/fd/{}", pid, number);
  struct statx file {};
  struct stat link {};
  // It may be a file whose server does not answer.
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &file) != 0 ||
      !S_ISFIFO(file.stx_mode) || lstat(path.c_str(), &link) != 0) {
    return std::nullopt;
  }
  std::error_code gone;
  return PipeEnd{{file.stx_dev_major, file.stx_dev_minor, file.stx_ino},
                 (link.st_mode & S_IWUSR) != 0,
                 std::filesystem::read_symlink(path, gone).is_absolute()};
}

bool has_writer(pid_t pid, int number) {
  const std::string path = fmt::format("/proc/{}/fd/{}", pid, number);
  const Descriptor end(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
  pollfd state{.fd = end.get()};
  poll(&state, 1, 0);
  return (state.revents & POLLHUP) == 0;
}

MpiLibrary mpi_library_of(pid_t pid) {
  const std::string maps = contents_of(fmt::format("/proc/{}/maps", pid));
  const auto has = [&](const char* name) { return maps.find(name) != std::string::npos; };
  // Open MPI 4 starts a daemon of its own for a world of size 1.
  if (has("/orted\n")) return MpiLibrary::kCutOff;
  if (!has("/libmpi.") && !has("/libmpich") && !has("/libmpi_")) {
    return has_mpi_linked_in(pid) ? MpiLibrary::kLoaded : MpiLibrary::kNone;
  }
  const std::string variables = contents_of(fmt::format("/proc/{}/environ", pid));
  const bool led =
      variables.find(has("/libopen-pal") ? "PMIX_NAMESPACE=" : "PMI_FD=") != std::string::npos;
  // A process that is gone, or in mid-exec, shows none at all.
  return led || variables.empty() ? MpiLibrary::kLoaded : MpiLibrary::kCutOff;
}

}  // namespace pset::launch
