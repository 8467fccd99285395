#include "flush/helper/posix_disk.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <random>

#include "flush/commit.hpp"

namespace pset::flush {
namespace {

namespace fs = std::filesystem;

// A crash may leave a file whose name begins so.
constexpr std::string_view kDraft = ".draft-";

tl::unexpected<Error> cannot(std::string_view deed, const std::string& path) {
  const pset_status status = errno == ENOENT ? PSET_NOT_FOUND : PSET_SYSTEM_ERROR;
  return fail_errno(fmt::format("{} {}", deed, path), status);
}

// The umask says who may read a checkpoint, but only its owner may write.
Result<> make_folder(const fs::path& folder) {
  if (mkdir(folder.c_str(), 0755) == 0) return sync_folder(folder.parent_path());
  return errno == EEXIST ? Result<>() : fail_errno("make " + folder.string());
}

}  // namespace

Result<> PosixDisk::prepare() const {
  return make_folder(root_.parent_path())
      .and_then([&] { return make_folder(root_); })
      .and_then([&]() -> Result<> {
        struct stat facts {};
        if (stat(root_.c_str(), &facts) != 0) return fail_errno("look at it");
        if (facts.st_uid == geteuid() && (facts.st_mode & S_IWOTH) == 0) return make(kRunsFolder);
        return fail(kMisfit, "it must be your own, and closed to writes by all users");
      })
      .and_then([&] { return make(kIndexFolder); });
}

Result<> PosixDisk::make(const std::string& folder) const { return make_folder(root_ / folder); }

// NFS keeps a folder's listing until it sees the folder change.
Result<std::vector<std::string>> PosixDisk::list(const std::string& folder) {
  if (folder == kRunsFolder || folder == kIndexFolder) {
    const fs::path probe = root_ / folder / (std::string(kDraft) + random_word());
    if (Descriptor(open(probe.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)))
      unlink(probe.c_str());
  }
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator next(root_ / folder, error), end; !error && next != end;
       next.increment(error)) {
    names.push_back(next->path().filename());
  }
  progress_();
  errno = error.value();
  if (error) return cannot("list", folder == "." ? "it" : folder);
  return names;
}

Result<Descriptor> PosixDisk::open_file(const std::string& path) const {
  Descriptor file(open((root_ / path).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  struct stat facts {};
  if (!file || fstat(file.get(), &facts) != 0) return cannot("read", path);
  if (!S_ISREG(facts.st_mode)) return fail(kDamaged, "{} is no plain file", path);
  progress_();
  return file;
}

Result<std::string> PosixDisk::read(const std::string& path) {
  return open_file(path).and_then([&](const Descriptor& file) -> Result<std::string> {
    std::string text;
    std::string piece(size_t{64} << 10, '\0');
    while (text.size() <= kMaxTextBytes) {
      const ssize_t count = ::read(file.get(), piece.data(), piece.size());
      if (count < 0) return fail_errno("read " + path);
      if (count == 0) return text;
      text.append(piece, 0, count);
    }
    return fail(kDamaged, "{} is too long", path);
  });
}

// Only an open makes NFS ask its server.
Result<uint64_t> PosixDisk::size_of(const std::string& path) {
  return open_file(path).and_then([&](const Descriptor& file) -> Result<uint64_t> {
    const off_t size = lseek(file.get(), 0, SEEK_END);
    if (size < 0) return fail_errno("read " + path);
    return size;
  });
}

// NFS can fail a link that has worked, so what the file holds decides.
Result<bool> PosixDisk::publish(const std::string& path, const std::string& bytes) {
  const fs::path target = root_ / path;
  const fs::path draft = fs::path(target).replace_filename(std::string(kDraft) + random_word());
  Descriptor file(open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644));
  if (!file) return fail_errno("write " + path);
  const Result<> written =
      write_all(file, bytes, path).and_then([&] { return sync_and_close(std::move(file), path); });
  const Result<> linked = written.and_then([&] {
    return link(draft.c_str(), target.c_str()) == 0 ? Result<>() : fail_errno("link " + path);
  });
  unlink(draft.c_str());
  progress_();
  const Result<std::string> found = linked ? bytes : read(path);
  if (!found) return tl::unexpected(linked.error());
  return sync_folder(target.parent_path()).map([&] { return *found == bytes; });
}

// It goes no deeper than pset writes, and through no link.
void PosixDisk::remove(const std::string& path) {
  const fs::path target = root_ / path;
  std::error_code ignored;
  if (is_directory(symlink_status(target, ignored))) {
    for (const std::string& name : list(path).value_or(std::vector<std::string>())) {
      unlink((target / name).c_str());
      progress_();
    }
  }
  fs::remove(target, ignored);
  progress_();
}

Result<> write_all(const Descriptor& file, std::string_view bytes, const std::string& name) {
  while (!bytes.empty()) {
    const ssize_t count = write(file.get(), bytes.data(), bytes.size());
    if (count < 0) return fail_errno("write " + name);
    bytes.remove_prefix(count);
  }
  return {};
}

Result<> sync_and_close(Descriptor file, const std::string& name) {
  if (fsync(file.get()) == 0 && close(file.release()) == 0) return {};
  return fail_errno("write " + name);
}

// Some network file systems have no such call, and need none.
Result<> sync_folder(const fs::path& folder) {
  const Descriptor opened(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (opened ? fsync(opened.get()) == 0 || errno == EINVAL : errno == EACCES) return {};
  return fail_errno("sync " + folder.string());
}

std::string random_word() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}", random(), random());
}

}  // namespace pset::flush
