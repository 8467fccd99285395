#include "storage/held_file.hpp"

#include <fcntl.h>
#include <sys/sendfile.h>

#include <climits>

#include "storage/data_directory.hpp"
#include "storage/file_window.hpp"

namespace pset {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kEndingBytes = 64;

Result<Descriptor> copy_durably(const Descriptor& from, const fs::path& path) {
  Descriptor copy = open_to_write(path, O_TRUNC);
  if (!copy) return fail_errno("write " + path.string());
  off_t offset = 0;
  while (const ssize_t count = ::sendfile(copy.get(), from.get(), &offset, INT_MAX)) {
    if (count < 0) return fail_errno("write " + path.string());
  }
  return write_durably(copy, path, offset, {}).map([&] { return std::move(copy); });
}

}  // namespace

Descriptor open_to_write(const fs::path& path, int flags) {
  Descriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | flags, S_IRUSR | S_IWUSR));
  if (file) spare_access_time(file);
  return file;
}

Result<> write_durably(const Descriptor& file, const fs::path& path, uint64_t offset,
                       std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = ::pwrite(file.get(), bytes.data(), bytes.size(), offset);
    if (count < 0) return fail_errno("write " + path.string());
    bytes.remove_prefix(count);
    offset += count;
  }
  if (::fdatasync(file.get()) != 0) return fail_errno("sync " + path.string());
  return {};
}

Result<Descriptor> replace_tail(const fs::path& path, uint64_t offset, std::string_view bytes) {
  Descriptor file = open_to_write(path);
  if (!file || ::ftruncate(file.get(), offset) != 0) return fail_errno("write " + path.string());
  return write_durably(file, path, offset, bytes).map([&] { return std::move(file); });
}

fs::path draft_of(const fs::path& path) { return path.string() + ".new"; }

Result<> rename_draft(const fs::path& path) {
  const fs::path draft = draft_of(path);
  if (::rename(draft.c_str(), path.c_str()) != 0) return fail_errno("rename " + draft.string());
  return {};
}

Result<fs::path> keep_aside(const fs::path& path) {
  for (unsigned number = 1;; ++number) {
    fs::path aside = fmt::format("{}.damaged.{}", path.string(), number);
    if (::link(path.c_str(), aside.c_str()) == 0) return aside;
    if (errno != EEXIST) {
      return fail_errno(
          fmt::format("keep the damaged {} as {}", path.filename().string(), aside.string()));
    }
    std::error_code ignored;
    if (fs::equivalent(path, aside, ignored)) return aside;
  }
}

Result<> move_aside(const fs::path& path) {
  if (!id_of(path)) return {};
  return keep_aside(path).and_then([&](const fs::path&) -> Result<> {
    if (::unlink(path.c_str()) != 0) return fail_errno("remove " + path.string());
    return {};
  });
}

// Even an intact file is synced, and its name: its last writer may have died before doing so.
Result<HeldFile> HeldFile::open(fs::path path, uint64_t size, uint64_t end) {
  Result<Descriptor> file = replace_tail(path, size, {});
  if (!file) return tl::unexpected(file.error());
  if (Result<> named = sync_directory(path.parent_path()); !named) {
    return tl::unexpected(named.error());
  }
  HeldFile held(std::move(path), *std::move(file), end);
  return held.read_ending(std::min(end, kEndingBytes)).map([&](std::string ending) {
    held.ending_ = std::move(ending);
    return std::move(held);
  });
}

Result<> HeldFile::cut_back() const {
  if (::ftruncate(file_.get(), end_) != 0) return fail_errno("cut back " + path_.string());
  return {};
}

void HeldFile::extend(std::string_view bytes) {
  end_ += bytes.size();
  if (!bytes.empty()) ending_ = bytes.substr(bytes.size() - std::min(bytes.size(), kEndingBytes));
}

// An error may pass, and must not cost the file. But NFS says ESTALE of one that another host
// deleted.
Result<std::string> HeldFile::read_ending(uint64_t length) const {
  std::string bytes(length, '\0');
  const ssize_t count = ::pread(file_.get(), bytes.data(), length, end_ - length);
  if (count < 0 && errno != ESTALE) return fail_errno("read " + path_.string());
  bytes.resize(std::max<ssize_t>(count, 0));
  return bytes;
}

Result<bool> HeldFile::is_intact() const {
  return read_ending(ending_.size()).map([&](const std::string& bytes) {
    return bytes == ending_;
  });
}

bool HeldFile::is_in_place() const { return named_ && leads_to(path_, file_); }

Result<> HeldFile::put_back(const Descriptor* reader) {
  if (!leads_to(path_, file_)) {
    Result<> copied = copy_durably(file_, draft_of(path_)).and_then([&](Descriptor copy) {
      return move_aside(path_).and_then([&] { return rename_draft(path_); }).map([&] {
        // The bytes are the same, so a read on another thread may find either file.
        for (const Descriptor* old : {&std::as_const(file_), reader}) {
          PSET_ASSERT(old == nullptr || ::dup3(copy.get(), old->get(), O_CLOEXEC) >= 0);
        }
      });
    });
    if (!copied) {
      ::unlink(draft_of(path_).c_str());
      return copied;
    }
  }
  Result<> synced = sync_directory(path_.parent_path());
  named_ = synced.has_value();
  return synced;
}

}  // namespace pset
