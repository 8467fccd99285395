#include "proctrack/open_files.hpp"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <filesystem>
#include <iterator>
#include <sstream>

#include "os/procfs.hpp"

namespace pset::launch {
namespace {

namespace fs = std::filesystem;

struct OpenFile {
  std::string target;  // a path, or such as "socket:[123]"
  std::string info;    // the path of its file in fdinfo
};

std::vector<OpenFile> open_files(pid_t root) {
  std::vector<OpenFile> files;
  for (const pid_t pid : family_of(root, Threads::kFirst)) {
    if (pid == getpid()) continue;
    const fs::path process = fmt::format("/proc/{}", pid);
    std::error_code gone;
    for (fs::directory_iterator link(process / "fd", gone); link != fs::directory_iterator();
         link.increment(gone)) {
      files.push_back(
          {fs::read_symlink(*link, gone), process / "fdinfo" / link->path().filename()});
    }
  }
  return files;
}

// The kernel prints an address as one or four words, each in this machine's order, and then a port.
AnyIp address_in(const std::string& column) {
  constexpr size_t kDigits = 8;
  std::array<uint32_t, 4> words{};
  const size_t count = std::min(column.find(':') / kDigits, words.size());
  for (size_t word = 0; word < count; ++word)
    words[word] = std::stoul(column.substr(word * kDigits, kDigits), nullptr, 16);
  return AnyIp::from(count == 1 ? AF_INET : AF_INET6, words.data());
}

}  // namespace

std::optional<std::string> find_locked_file(pid_t root) {
  for (const OpenFile& file : open_files(root)) {
    if (file.target.starts_with("/dev/") || file.target.starts_with("/memfd:")) continue;
    if (contents_of(file.info).find("\nlock:") != std::string::npos) return file.target;
  }
  return std::nullopt;
}

std::set<AnyIp> connected_addresses() {
  enum Column : uint8_t { kNear = 1, kFar = 2, kState = 3, kInode = 9 };
  std::set<std::string> targets;
  for (OpenFile& file : open_files(getpid())) targets.insert(std::move(file.target));
  std::set<AnyIp> addresses;
  std::istringstream table(contents_of("/proc/net/tcp") + contents_of("/proc/net/tcp6"));
  for (std::string line; std::getline(table, line);) {
    std::istringstream words(line);
    const std::vector<std::string> row(std::istream_iterator<std::string>(words), {});
    if (row.size() <= kInode || !targets.contains("socket:[" + row[kInode] + "]")) continue;
    const AnyIp near = address_in(row[kNear]);
    const AnyIp far = address_in(row[kFar]);
    if (std::stoul(row[kState], nullptr, 16) == TCP_ESTABLISHED && near != far &&
        !far.is_loopback())
      addresses.insert({near, far});
  }
  return addresses;
}

std::set<std::string> open_verbs_devices() {
  std::set<std::string> names;
  for (const OpenFile& file : open_files(getpid())) {
    if (file.target.starts_with("/dev/infiniband/")) names.insert(fs::path(file.target).filename());
  }
  return names;
}

}  // namespace pset::launch
