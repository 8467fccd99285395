#include "proctrack/open_files.hpp"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <filesystem>
#include <iterator>
#include <sstream>

#include "base/address.hpp"
#include "os/procfs.hpp"

namespace pset::launch {
namespace {

namespace fs = std::filesystem;

struct OpenFile {
  std::string target;  // a path, or such as "socket:[123]"
  std::string info;    // the path of its file in fdinfo
};

std::vector<OpenFile> open_files() {
  std::vector<OpenFile> files;
  for (const pid_t pid : family_of(getpid(), Threads::kFirst)) {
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

}  // namespace

std::optional<std::string> find_locked_file() {
  for (const OpenFile& file : open_files()) {
    if (file.target.starts_with("/dev/") || file.target.starts_with("/memfd:")) continue;
    if (contents_of(file.info).find("\nlock:") != std::string::npos) return file.target;
  }
  return std::nullopt;
}

std::set<uint32_t> connected_addresses() {
  enum Column : uint8_t { kNear = 1, kFar = 2, kState = 3, kInode = 9 };
  std::set<std::string> targets;
  for (OpenFile& file : open_files()) targets.insert(std::move(file.target));
  std::set<uint32_t> addresses;
  std::istringstream table(contents_of("/proc/net/tcp"));
  for (std::string line; std::getline(table, line);) {
    std::istringstream words(line);
    const std::vector<std::string> row(std::istream_iterator<std::string>(words), {});
    if (row.size() <= kInode || !targets.contains("socket:[" + row[kInode] + "]")) continue;
    const auto number = [&](Column column) { return std::stoul(row[column], nullptr, 16); };
    const uint32_t near = ntohl(number(kNear));
    const uint32_t far = ntohl(number(kFar));
    if (number(kState) == TCP_ESTABLISHED && near != far && !is_loopback(far))
      addresses.insert({near, far});
  }
  return addresses;
}

}  // namespace pset::launch
