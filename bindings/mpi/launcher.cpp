#include "launcher.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstddef>
#include <cstdlib>
#include <tuple>

#include "local/keep_folders.hpp"
#include "local/progress_marks.hpp"

namespace pset::mpi {
namespace {

bool is_launchers(const Set& set) {
  const char* const launched = std::getenv("PSET_SET");
  return launched != nullptr && set.name() == std::string(launched);
}

}  // namespace

void tell_launcher_of_work(bool at_work) {
  const char* const path = std::getenv(kProgressVariable);
  const char* const position = std::getenv("PSET_LOCAL_RANK");
  if (path == nullptr || position == nullptr) return;
  static const int marks = ::open(path, O_WRONLY | O_CLOEXEC);
  const size_t offset =
      std::strtoul(position, nullptr, 10) * sizeof(ProgressMark) + offsetof(ProgressMark, at_work);
  std::ignore = ::pwrite(marks, &at_work, sizeof at_work, static_cast<off_t>(offset));
}

void reserve_world_variables() {
  for (const char* name : {"PSET_WORLD_JOB", "PSET_VERSION", "PSET_STAMP"}) ::setenv(name, "", 1);
}

void export_world(uint64_t job, const Set& whole) {
  ::setenv("PSET_STAMP", fmt::format("{:016x}", whole.stamp()).c_str(), 1);
  if (!is_launchers(whole)) return;
  ::setenv("PSET_WORLD_JOB", std::to_string(job).c_str(), 1);
  ::setenv("PSET_VERSION", std::to_string(whole.version()).c_str(), 1);
}

std::optional<int64_t> enter_keep_folder(const Set& whole, uint32_t rank) {
  namespace fs = std::filesystem;
  const char* const variable = std::getenv("PSET_KEEP");
  if (variable == nullptr || !is_launchers(whole)) return PSET_NO_VALUE;
  const fs::path link = variable;
  const fs::path homes = keep_folders::homes_in(link.parent_path(), whole.version());
  std::error_code missing;
  const fs::path number = fs::read_symlink(keep_folders::kept_link_in(homes), missing);
  if (missing) return std::nullopt;
  fs::remove(link);
  fs::create_directory_symlink(keep_folders::home_in(homes, rank), link);
  return std::stoll(number);
}

}  // namespace pset::mpi
