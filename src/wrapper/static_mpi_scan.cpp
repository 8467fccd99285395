#include "wrapper/static_mpi_scan.hpp"

#include <fmt/format.h>

#include <filesystem>
#include <map>
#include <set>

#include "base/descriptor.hpp"
#include "inject/common/elf_scan.hpp"
#include "os/background_call.hpp"
#include "os/procfs.hpp"

namespace pset::launch {
namespace {

// Once for each program, so that one which runs only for a moment is known before its rank's end.
constexpr std::chrono::milliseconds kUsualTimeToRead{50};

// Its path and the size of its code, which /proc tells without asking the file system.
using ProgramName = std::pair<std::filesystem::path, uint64_t>;

struct StaticMpi {
  Linkage linkage = Linkage::kNone;
  bool names_variable = false;  // of its manager
};

struct Reading {
  Errand<std::optional<StaticMpi>> errand;
  std::optional<StaticMpi> answer;
};

std::string file_of(pid_t pid) { return fmt::format("/proc/{}/exe", pid); }

ProgramName name_of(pid_t pid) {
  std::error_code gone;
  return {std::filesystem::read_symlink(file_of(pid), gone), state_of(pid).code_bytes};
}

// The file is not mapped: once its process has exited, somebody may overwrite it, and the launcher
// would then die of SIGBUS.
std::optional<StaticMpi> examine(const std::string& path) {
  constexpr size_t kPiece = 1 << 20;
  constexpr size_t kOverlap = 64;  // longer than any text that is looked for
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string buffer(kPiece + kOverlap, '\0');
  Linkage linkage = Linkage::kNone;
  std::set<Linkage> named;
  for (off_t offset = 0;; offset += kPiece) {
    const ssize_t size = pread(file.get(), buffer.data(), buffer.size(), offset);
    if (size < 0) return std::nullopt;
    if (size == 0) return StaticMpi{linkage, named.contains(linkage)};
    const std::string_view piece(buffer.data(), size);
    if (linkage != Linkage::kStaticMpich && is_static(static_mpi_in(piece)))
      linkage = static_mpi_in(piece);
    for (const Linkage one : {Linkage::kStaticMpich, Linkage::kStaticOpenMpi}) {
      const std::string_view setting = manager_setting(one);
      if (memmem(piece.data(), piece.size(), setting.data(), setting.size() - 1) != nullptr)
        named.insert(one);
    }
  }
}

// Nothing if the process has gone, or has become another program.
std::optional<StaticMpi> read_program(pid_t pid, const ProgramName& name) {
  const Descriptor file(open(file_of(pid).c_str(), O_PATH | O_CLOEXEC));
  if (!file || name_of(pid) != name) return std::nullopt;
  return examine(fmt::format("/proc/self/fd/{}", file.get()));
}

// Reads each program once.
StaticMpi static_mpi_of(pid_t pid) {
  static std::map<ProgramName, Reading> readings;
  const ProgramName name = name_of(pid);
  if (name.first.empty()) return {};
  auto& [errand, answer] = readings[name];
  if (errand.is_out()) answer = errand.take().value_or(std::nullopt);
  if (!answer && !errand.is_out() && errand.try_start([=] { return read_program(pid, name); }))
    answer = errand.take(kUsualTimeToRead).value_or(std::nullopt);
  return answer.value_or(StaticMpi());
}

}  // namespace

bool has_mpi_linked_in(pid_t pid) { return is_static(static_mpi_of(pid).linkage); }

bool can_call_launcher(pid_t pid) {
  const StaticMpi mpi = static_mpi_of(pid);
  if (!mpi.names_variable) return false;
  const std::string settings = '\0' + contents_of(fmt::format("/proc/{}/environ", pid));
  return settings.find('\0' + std::string(manager_setting(mpi.linkage))) != std::string::npos;
}

}  // namespace pset::launch
