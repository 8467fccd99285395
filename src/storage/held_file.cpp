#include "storage/held_file.hpp"

#include <fcntl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include <algorithm>
#include <climits>

#include "storage/data_directory.hpp"

namespace pset {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDraftsName = "_pset.drafts";
constexpr uint64_t kEndingBytes = 64;
constexpr off_t kPageBytes = 4096;

// An error must not pass for a missing file, whose name is free to be taken.
bool is_missing(const fs::path& path) { return !id_of(path) && errno == ENOENT; }

}  // namespace

Result<> write_at(const Descriptor& file, const fs::path& path, uint64_t offset,
                  std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = ::pwrite(file.get(), bytes.data(), bytes.size(), offset);
    if (count < 0) return fail_errno("write " + path.string());
    bytes.remove_prefix(count);
    offset += count;
  }
  return {};
}

Result<> write_durably(const Descriptor& file, const fs::path& path, uint64_t offset,
                       std::string_view bytes) {
  if (Result<> written = write_at(file, path, offset, bytes); !written) return written;
  if (::fdatasync(file.get()) != 0) return fail_errno("sync " + path.string());
  return {};
}

Result<Descriptor> reopen_to_write(const Descriptor& reader, const fs::path& path) {
  const std::string open_file = fmt::format("/proc/self/fd/{}", reader.get());
  Descriptor file(::open(open_file.c_str(), O_RDWR | O_CLOEXEC));
  if (!file) return fail_errno("write " + path.string());
  spare_access_time(file);
  return file;
}

Result<Descriptor> make_file(const fs::path& path) {
  ::unlink(path.c_str());
  Descriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file) return fail_errno("write " + path.string());
  spare_access_time(file);
  return file;
}

fs::path draft_of(const fs::path& path) {
  return path.parent_path() / kDraftsName / path.filename().concat(".new");
}

Result<Descriptor> make_draft(const fs::path& path) {
  const fs::path draft = draft_of(path);
  if (::mkdir(draft.parent_path().c_str(), S_IRWXU) != 0 && errno != EEXIST)
    return fail_errno("write " + draft.string());
  return make_file(draft);
}

void discard_draft(const fs::path& path) {
  const fs::path draft = draft_of(path);
  ::unlink(draft.c_str());
  ::rmdir(draft.parent_path().c_str());
}

Result<Descriptor> copy_to_draft(const Descriptor& from, const fs::path& path,
                                 std::span<const ByteRange> damaged) {
  Result<Descriptor> copy = make_draft(path);
  if (!copy) return copy;
  off_t offset = 0;
  const auto copy_up_to = [&](off_t end) {
    ssize_t count = 1;
    while (count > 0 && offset < end) {
      count = ::sendfile(copy->get(), from.get(), &offset, std::min<off_t>(end - offset, INT_MAX));
    }
    return count >= 0;
  };
  const auto salvage = [&](ByteRange range) {
    if (!copy_up_to(range.offset)) return false;
    for (const off_t end = range.offset + range.length; !copy_up_to(end);) {
      if (errno == ENOSPC || errno == EDQUOT) return false;
      offset = std::min(end, (offset / kPageBytes + 1) * kPageBytes);
      if (::ftruncate(copy->get(), offset) != 0 || ::lseek(copy->get(), offset, SEEK_SET) < 0)
        return false;
    }
    return true;
  };
  if (std::ranges::all_of(damaged, salvage) && copy_up_to(INT64_MAX)) return copy;
  return fail_errno("write " + draft_of(path).string());
}

Result<> rename_draft(const fs::path& path) {
  const fs::path draft = draft_of(path);
  if (::rename(draft.c_str(), path.c_str()) != 0) return fail_errno("rename " + draft.string());
  ::rmdir(draft.parent_path().c_str());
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
  if (is_missing(path)) return {};
  return keep_aside(path).and_then([&](const fs::path&) -> Result<> {
    if (::unlink(path.c_str()) != 0) return fail_errno("remove " + path.string());
    return {};
  });
}

// Even an intact file is synced, and its name: its last writer may have died before doing so.
Result<HeldFile> HeldFile::open(fs::path path, const Descriptor& reader, uint64_t size,
                                uint64_t end) {
  Result<Descriptor> file = reopen_to_write(reader, path);
  if (!file) return tl::unexpected(file.error());
  struct stat facts {};
  if (::fstat(file->get(), &facts) != 0) return fail_errno("examine " + path.string());
  if (std::cmp_less(facts.st_size, size)) {
    return fail(PSET_SYSTEM_ERROR, "{} was cut short while it was being opened", path.string());
  }
  if (::ftruncate(file->get(), size) != 0) return fail_errno("write " + path.string());
  HeldFile held(std::move(path), *std::move(file), end);
  return held.read_ending(std::min(end, kEndingBytes))
      .and_then([&](std::string ending) {
        held.mark_.ending = std::move(ending);
        return held.write(size, {});
      })
      .and_then([&] {
        held.named_ = leads_to(held.path_, held.file_);  // or else it is left to put_back()
        return held.named_ ? sync_directory(held.path_.parent_path()) : Result<>();
      })
      .map([&] { return std::move(held); });
}

Result<> HeldFile::cut_back() const {
  if (::ftruncate(file_.get(), mark_.end) != 0) return fail_errno("cut back " + path_.string());
  return {};
}

void HeldFile::extend(std::string_view bytes) {
  mark_.end += bytes.size();
  if (!bytes.empty())
    mark_.ending = bytes.substr(bytes.size() - std::min(bytes.size(), kEndingBytes));
}

// An error may pass, and must not cost the file.
Result<std::string> HeldFile::read_ending(uint64_t length) const {
  std::string bytes(length, '\0');
  const ssize_t count = ::pread(file_.get(), bytes.data(), length, mark_.end - length);
  if (count < 0) return fail_errno("read " + path_.string(), kUnreadableEnding);
  bytes.resize(count);
  return bytes;
}

Result<bool> HeldFile::is_intact() const {
  return read_ending(mark_.ending.size()).map([&](const std::string& bytes) {
    return bytes == mark_.ending;
  });
}

bool HeldFile::is_in_place() const { return named_ && leads_to(path_, file_); }

Result<> HeldFile::put_back(const Descriptor* reader, std::span<const ByteRange> damaged) {
  if (!leads_to(path_, file_)) {
    // dup3() refuses a number beyond a limit that was lowered since, and must not fail below.
    if (std::max(file_.get(), reader != nullptr ? reader->get() : 0) >= ::sysconf(_SC_OPEN_MAX))
      return fail(PSET_SYSTEM_ERROR, "cannot put {} back: too many open files", path_.string());
    Result<> copied = copy_to_draft(file_, path_, damaged).and_then([&](const Descriptor& copy) {
      return write_durably(copy, draft_of(path_), 0, {})
          // What is there keeps its name until the rename, so that a kill leaves one of the two.
          .and_then(
              [&] { return is_missing(path_) ? Result<>() : keep_aside(path_).map([](auto&&) {}); })
          .and_then([&] { return rename_draft(path_); })
          .map([&] {
            // The bytes are the same, so a read on another thread may find either file.
            for (const Descriptor* old : {&std::as_const(file_), reader}) {
              PSET_ASSERT(old == nullptr || ::dup3(copy.get(), old->get(), O_CLOEXEC) >= 0);
            }
          });
    });
    if (!copied) {
      discard_draft(path_);
      return copied;
    }
  }
  Result<> synced = sync_directory(path_.parent_path());
  named_ = synced.has_value();
  return synced;
}

}  // namespace pset
