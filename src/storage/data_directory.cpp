#include "storage/data_directory.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

namespace pset {
namespace {

Result<> make_directories(const std::filesystem::path& dir) {
  std::filesystem::path reached = dir.is_absolute() ? "/" : ".";
  for (const std::filesystem::path& name : dir.relative_path()) {
    const std::filesystem::path parent = reached;
    reached /= name;
    if (::mkdir(reached.c_str(), S_IRWXU) == 0) {
      if (Result<> synced = sync_directory(parent); !synced) return synced;
    } else if (errno != EEXIST) {
      return fail_errno("make the directory " + dir.string(), PSET_BAD_ARGUMENT);
    }
  }
  return {};
}

}  // namespace

Result<Descriptor> lock_directory(const std::filesystem::path& dir) {
  if (const Result<> made = make_directories(dir); !made) return tl::unexpected(made.error());
  const std::string path = dir / "lock";
  Descriptor lock(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!lock) return fail_errno("open " + path, PSET_BAD_ARGUMENT);
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno != EWOULDBLOCK) return fail_errno("lock " + path);
  return fail(PSET_CONFLICT, "another daemon is running on {}", dir.string());
}

Result<> sync_directory(const std::filesystem::path& dir) {
  const Descriptor handle(::open(dir.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!handle || ::fsync(handle.get()) != 0) return fail_errno("sync " + dir.string());
  return {};
}

}  // namespace pset
