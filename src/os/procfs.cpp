#include "os/procfs.hpp"

#include <dirent.h>
#include <fcntl.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <memory>
#include <optional>
#include <set>
#include <sstream>

#include "base/api_handles.hpp"
#include "base/descriptor.hpp"

namespace pset::launch {
namespace {

// Neither a stream nor std::filesystem, which throw when the process goes in mid-read.
std::optional<std::string> read_whole(const std::string& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string text;
  std::array<char, 4096> buffer{};
  ssize_t count = 0;
  while ((count = read(file.get(), buffer.data(), buffer.size())) > 0)
    text.append(buffer.data(), count);
  return count == 0 ? std::optional(std::move(text)) : std::nullopt;
}

Processes numbers_in(const std::string& folder) {
  const std::unique_ptr<DIR, FreeWith<closedir>> listing(opendir(folder.c_str()));
  Processes numbers{.is_whole = listing != nullptr};
  while (const dirent* entry = listing ? readdir(listing.get()) : nullptr) {
    if (const auto number = std::strtol(entry->d_name, nullptr, 10); number > 0) {
      numbers.seen.push_back(static_cast<pid_t>(number));
    }
  }
  return numbers;
}

ProcessState state_in(const std::string& file, pid_t thread) {
  constexpr uint64_t kExiting = 0x4 | 0x400;  // or killed by a signal, and perhaps dumping core
  constexpr uint64_t kForkedOnly = 0x40;
  const std::string text = contents_of(file);
  if (text.empty()) {
    const pid_t session = getsid(thread);
    if (is_gone(thread)) return {.dying = true, .dead = true};
    return {.unknown = true, .session = session};
  }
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
          .has_reaped = field(11) != 0,  // their page faults
          .parent = static_cast<pid_t>(field(4)),
          .session = static_cast<pid_t>(field(6)),
          .caught = static_cast<uint32_t>(field(34)),
          .ignored = static_cast<uint32_t>(field(33)),
          .blocked = static_cast<uint32_t>(field(32)),
          .wait_status = static_cast<int>(field(52)),
          .code_bytes = field(27) - field(26),
          .cpu_ticks = field(14) + field(15) + field(16) + field(17)};
}

}  // namespace

std::string contents_of(const std::string& path) { return read_whole(path).value_or(""); }

bool is_gone(pid_t pid) { return getsid(pid) < 0 && errno == ESRCH; }

uint64_t bytes_written_by(pid_t pid) {
  std::istringstream counts(contents_of(fmt::format("/proc/{}/io", pid)));
  uint64_t sum = 0;
  std::string name;
  for (uint64_t count = 0; counts >> name >> count;) {
    if (name == "wchar:" || name == "write_bytes:") sum += count;
  }
  return sum;
}

Processes threads_of(pid_t pid) { return numbers_in(fmt::format("/proc/{}/task", pid)); }

ProcessState state_of(pid_t pid) {
  const ProcessState first = state_in(fmt::format("/proc/{}/stat", pid), pid);
  if (!first.dead) return first;
  // The first thread may have left the others to work on.
  const Processes threads = threads_of(pid);
  if (!threads.is_whole && !is_gone(pid)) return {.unknown = true, .session = first.session};
  for (const pid_t thread : threads) {
    const ProcessState other = state_in(fmt::format("/proc/{}/task/{}/stat", pid, thread), thread);
    if (!other.dying) return other;
  }
  return first;
}

Processes children_of(pid_t pid, Threads threads) {
  if (pid == 0) return {};
  const Processes parents = threads == Threads::kFirst ? Processes{{pid}} : threads_of(pid);
  Processes children;
  const auto note_failure = [&](pid_t thread) {
    // That needs no descriptor.
    const bool is_hidden =
        access(fmt::format("/proc/{}/task/{}/children", pid, thread).c_str(), R_OK) != 0 &&
        errno != ENOMEM;
    if (is_gone(thread)) return;
    children.has_hidden = children.has_hidden || is_hidden;
    children.is_whole = children.is_whole && is_hidden;
  };
  if (!parents.is_whole) note_failure(pid);
  for (const pid_t thread : parents) {
    const auto text = read_whole(fmt::format("/proc/{}/task/{}/children", pid, thread));
    if (!text) note_failure(thread);
    std::istringstream list(text.value_or(""));
    for (pid_t child = 0; list >> child;) children.seen.push_back(child);
  }
  return children;
}

Processes family_of(pid_t pid, Threads threads) {
  Processes family{{pid}};
  std::set<pid_t> seen{pid};
  const auto add_children = [&](pid_t parent) {
    const Processes children = children_of(parent, threads);
    family.is_whole = family.is_whole && children.is_whole;
    family.has_hidden = family.has_hidden || children.has_hidden;
    for (const pid_t child : children) {
      if (seen.insert(child).second) family.seen.push_back(child);
    }
  };
  add_children(pid);
  for (size_t next = 1; next < family.seen.size(); ++next) {
    add_children(family.seen[next]);
    // A subreaper may have adopted those whose parent has died during the walk.
    if (next + 1 == family.seen.size()) add_children(pid);
  }
  return family;
}

bool signal_descendants(pid_t pid, int signal) {
  const Processes family = family_of(pid);
  for (const pid_t member : family) {
    if (member != pid) kill(member, signal);
  }
  return family.is_whole && !family.has_hidden;
}

Processes all_processes() { return numbers_in("/proc"); }

}  // namespace pset::launch
