#include "flush/helper/posix_disk.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "flush/commit.hpp"

namespace pset::flush {
namespace {

namespace fs = std::filesystem;

// No helper that is still at work has made a draft so long ago. If one has, its task only fails.
constexpr auto kOldDraft = std::chrono::minutes(10);

tl::unexpected<Error> cannot(std::string_view deed, const std::string& path) {
  const std::string action = fmt::format("{} {}", deed, path);
  return errno == ENOENT ? fail_errno(action, PSET_NOT_FOUND) : fail_on_disk(action);
}

}  // namespace

// The root's mode says who may read. The owner can open it to others with one chmod.
Result<> PosixDisk::make(const std::string& folder) const {
  return make_synced_folder(root_ / folder, 0755);
}

Result<> PosixDisk::prepare() const {
  return make(kRunsFolder).and_then([&] { return make(kIndexFolder); });
}

void PosixDisk::remove_old_drafts() {
  for (const char* folder : {".", kRunsFolder, kIndexFolder}) {
    std::error_code error;
    for (fs::directory_iterator next(root_ / folder, error), end; !error && next != end;
         next.increment(error)) {
      if (!next->path().filename().string().starts_with(kDraftPrefix)) continue;
      std::error_code gone;
      const fs::file_time_type made_at = next->last_write_time(gone);
      if (!gone && made_at < fs::file_time_type::clock::now() - kOldDraft)
        unlink(next->path().c_str());
    }
    progress_();
  }
}

// NFS keeps a folder's listing, and the names that it has missed, until it sees the folder change.
void PosixDisk::refresh(const std::string& folder) {
  const fs::path probe = draft_beside(root_ / folder / "");
  if (Descriptor(open(probe.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)))
    unlink(probe.c_str());
}

Result<std::vector<std::string>> PosixDisk::list(const std::string& folder) {
  if (folder == kRunsFolder || folder == kIndexFolder) refresh(folder);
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
      if (count < 0) return fail_on_disk("read " + path);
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
    if (size < 0) return fail_on_disk("read " + path);
    return size;
  });
}

// NFS can fail a link that has worked, so what the file holds decides.
Result<bool> PosixDisk::publish(const std::string& path, const std::string& bytes) {
  const fs::path target = root_ / path;
  const fs::path draft = draft_beside(target);
  Descriptor file(open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644));
  const Result<> written =
      !file ? fail_on_disk("write " + path) : write_all(file, bytes, path).and_then([&] {
        return sync_and_close(std::move(file), path);
      });
  const Result<> linked = written.and_then([&] {
    return link(draft.c_str(), target.c_str()) == 0 ? Result<>() : fail_on_disk("link " + path);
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

}  // namespace pset::flush
