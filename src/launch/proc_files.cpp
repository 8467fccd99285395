#include "launch/proc_files.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <map>
#include <memory>
#include <set>
#include <sstream>

#include "base/api_handles.hpp"
#include "base/descriptor.hpp"
#include "launch/preload/static_mpi.hpp"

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
  const std::string text = contents_of(file);
  if (text.empty()) return {.dying = true, .dead = true};
  const size_t after_name = text.rfind(')') + 1;
  const auto field = [&](int number) {  // as proc(5) counts them
    size_t start = after_name;
    for (int skipped = 3; skipped < number; ++skipped) start = text.find(' ', start + 1);
    return std::strtoull(&text[std::min(start, text.size())], nullptr, 10);
  };
  const char state = text[after_name + 1];
  const uint64_t flags = field(9);
  const uint64_t pending = field(31);
  return {.stopped = state == 'T',
          .dying = (flags & kExiting) != 0 || (pending >> (SIGKILL - 1) & 1) != 0,
          .dead = state == 'Z',
          .forked = (flags & kForkedOnly) != 0,
          .parent = static_cast<pid_t>(field(4)),
          .session = static_cast<pid_t>(field(6)),
          .caught = static_cast<uint32_t>(field(34)),
          .blocked = static_cast<uint32_t>(field(32)),
          .wait_status = static_cast<int>(field(52))};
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

std::vector<pid_t> children_of(pid_t pid, Threads threads) {
  std::vector<pid_t> children;
  for (const pid_t thread : threads == Threads::kFirst
                                ? std::vector{pid}
                                : numbers_in(fmt::format("/proc/{}/task", pid))) {
    std::istringstream list(contents_of(fmt::format("/proc/{}/task/{}/children", pid, thread)));
    for (pid_t child = 0; list >> child;) children.push_back(child);
  }
  return children;
}

std::vector<pid_t> family_of(pid_t pid, Threads threads) {
  std::vector<pid_t> family{pid};
  std::set<pid_t> seen{pid};
  const auto add_children = [&](pid_t parent) {
    for (const pid_t child : children_of(parent, threads)) {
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

std::vector<pid_t> all_processes() { return numbers_in("/proc"); }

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

}  // namespace pset::launch
