#include "inject/observe/known_programs.hpp"

#include <sys/stat.h>

#include <cstdint>
#include <optional>

#include "inject/common/report.hpp"

namespace pset::mend {
namespace {

using launch::Linkage;
using Path = std::array<char, 256>;

// To read a smaller file takes less time than the exec does.
constexpr off_t kLargeFile = 1 << 20;

// It is read at the start, since a program may empty its environment.
const Path kWorldFolder = [] {
  Path folder{};
  const char* const file = std::getenv(launch::kMarksVariable);
  if (file != nullptr && std::strlen(file) < folder.size() / 2) ::stpcpy(folder.data(), file);
  return folder;
}();

// Any change to a file changes its ctime.
Path mark_for(const struct stat& file) {
  Path mark{};
  std::snprintf(mark.data(), mark.size(), "%.127s/no-mpi-%jx-%jx-%jx-%jx.%jx", kWorldFolder.data(),
                uintmax_t{file.st_dev}, uintmax_t{file.st_ino},
                static_cast<uintmax_t>(file.st_size), static_cast<uintmax_t>(file.st_ctim.tv_sec),
                static_cast<uintmax_t>(file.st_ctim.tv_nsec));
  return mark;
}

}  // namespace

Linkage linkage_of_file(const char* path) {
  struct stat file {};
  if (kWorldFolder[0] == '\0' || ::stat(path, &file) != 0 || file.st_size < kLargeFile)
    return launch::mpi_in_file(path);
  const Path mark = mark_for(file);
  if (::access(mark.data(), F_OK) == 0) return Linkage::kNone;
  const auto examine = [](std::string_view image) {
    return std::optional(launch::mpi_in_image(image));
  };
  const std::optional<Linkage> found = launch::examine_file(path, +examine);
  if (found == Linkage::kNone)
    ::close(::open(mark.data(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR));
  return found.value_or(Linkage::kNone);
}

Linkage linkage_of_command(const char* name) {
  return launch::examine_command(name, linkage_of_file);
}

}  // namespace pset::mend
