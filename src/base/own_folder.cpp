#include "base/own_folder.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>

namespace pset {
namespace {

namespace fs = std::filesystem;

fs::path without_last_slash(const fs::path& dir) {
  return dir.has_filename() ? dir : dir.parent_path();
}

// Whoever can write there can replace the log and the sockets. So can the owner of a link to it.
Result<Descriptor> open_checked(const fs::path& dir, mode_t forbidden) {
  Descriptor folder(::open(dir.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder) {
    const int error = errno;
    const pset_status status = error == ENOENT ? PSET_NOT_FOUND
                               : error == EACCES || error == ENOTDIR || error == ELOOP
                                   ? PSET_BAD_ARGUMENT
                                   : PSET_SYSTEM_ERROR;
    return fail_errno("open " + dir.string(), status);
  }
  struct stat facts {};
  struct stat link {};
  if (::fstat(folder.get(), &facts) != 0 || ::lstat(without_last_slash(dir).c_str(), &link) != 0) {
    return fail_errno("examine " + dir.string(),
                      errno == ENOENT ? PSET_NOT_FOUND : PSET_SYSTEM_ERROR);
  }
  if (facts.st_uid != ::geteuid() || (link.st_uid != ::geteuid() && link.st_uid != 0)) {
    return fail(PSET_BAD_ARGUMENT, "{} belongs to user {}; name a directory of your own",
                dir.string(), facts.st_uid != ::geteuid() ? facts.st_uid : link.st_uid);
  }
  if ((facts.st_mode & forbidden) != 0) {
    return fail(PSET_BAD_ARGUMENT,
                "{0} has mode {1:04o}, so other users can write to it; name a new directory, or if "
                "you trust what is in it, run: chmod go-w {0}",
                dir.string(), facts.st_mode & ALLPERMS);
  }
  return folder;
}

}  // namespace

Result<Descriptor> open_own_folder(const fs::path& dir) { return open_checked(dir, S_IWOTH); }

// Whoever can read a folder can lock it. Some file systems have no modes to change.
Result<Descriptor> open_private_folder(const fs::path& dir) {
  Result<Descriptor> folder = open_checked(dir, S_IWGRP | S_IWOTH);
  struct stat facts {};
  if (folder && ::fstat(folder->get(), &facts) == 0 && (facts.st_mode & (S_IRGRP | S_IROTH)) != 0) {
    ::fchmod(folder->get(), facts.st_mode & ALLPERMS & ~(S_IRWXG | S_IRWXO));
  }
  return folder;
}

std::vector<std::pair<fs::path, struct stat>> folders_above(const fs::path& dir) {
  std::vector<std::pair<fs::path, struct stat>> folders;
  std::error_code ignored;  // whoever opens it reports a path that can't be followed
  const fs::path named = fs::absolute(without_last_slash(dir), ignored);
  for (fs::path above : {named, fs::weakly_canonical(named, ignored)}) {
    while (above.has_relative_path()) {
      above = above.parent_path();
      struct stat facts {};
      if (::stat(above.c_str(), &facts) == 0 && S_ISDIR(facts.st_mode))
        folders.emplace_back(above, facts);
    }
  }
  return folders;
}

Result<> check_folders_above(const fs::path& dir) {
  for (const auto& [above, facts] : folders_above(dir)) {
    if ((facts.st_mode & (S_IWOTH | S_ISVTX)) != S_IWOTH) continue;
    return fail(PSET_BAD_ARGUMENT,
                "{0} has mode {1:04o}, so any user can replace {2}; choose a directory "
                "elsewhere, or run: chmod +t {0}",
                above.string(), facts.st_mode & ALLPERMS, dir.string());
  }
  return {};
}

Descriptor open_in(const Descriptor& folder, std::string_view name, int flags) {
  return Descriptor(::openat(folder.get(), std::string(name).c_str(),
                             flags | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR));
}

Result<> replace_in(const Descriptor& folder, std::string_view name, std::string_view bytes) {
  const std::string final(name);
  const std::string draft = final + ".new";
  const Descriptor file = open_in(folder, draft, O_WRONLY | O_CREAT | O_TRUNC);
  errno = file ? ENOSPC : errno;  // a short write sets none
  if (!file || ::write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes) ||
      ::renameat(folder.get(), draft.c_str(), folder.get(), final.c_str()) != 0) {
    return fail_errno("write the file " + final);
  }
  return {};
}

bool replace_by_link(const Descriptor& folder, std::string_view name, const std::string& text) {
  const std::string final(name);
  const std::string draft = final + ".new";
  ::unlinkat(folder.get(), draft.c_str(), 0);
  return ::symlinkat(text.c_str(), folder.get(), draft.c_str()) == 0 &&
         ::renameat(folder.get(), draft.c_str(), folder.get(), final.c_str()) == 0;
}

Result<std::string> read_small_file(const Descriptor& file, std::string_view name) {
  constexpr size_t kMostBytes = 64 << 10;
  std::string bytes;
  std::array<char, 1024> block{};
  while (bytes.size() < kMostBytes) {
    const ssize_t count = ::read(file.get(), block.data(), block.size());
    if (count < 0) return fail_errno(fmt::format("read {}", name));
    if (count == 0) break;
    bytes.append(block.data(), count);
  }
  return bytes;
}

}  // namespace pset
