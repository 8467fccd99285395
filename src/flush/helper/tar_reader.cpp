#include "flush/helper/tar_reader.hpp"

#include <archive.h>
#include <archive_entry.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <map>

#include "base/output_folder.hpp"
#include "keep/folder.hpp"

namespace pset::flush {
namespace {

namespace fs = std::filesystem;

constexpr size_t kPieceBytes = size_t{1} << 20;

using Sink = std::function<Result<>(std::string_view)>;

// The members in one range of a tar file.
class Range {
 public:
  Range(const Descriptor& file, uint64_t offset, uint64_t bytes, const Progress& progress)
      : file_(file),
        offset_(offset),
        left_(bytes),
        progress_(progress),
        piece_(std::min<uint64_t>(bytes, kPieceBytes), '\0') {
    archive_read_support_format_tar(archive_.get());
    is_open_ = archive_read_open(archive_.get(), this, nullptr, read_in, nullptr) == ARCHIVE_OK;
  }

  // Null at the end. A name that is not text in our locale gives a warning, and is kept as it is.
  Result<archive_entry*> next() {
    archive_entry* entry = nullptr;
    const int outcome = is_open_ ? archive_read_next_header(archive_.get(), &entry) : ARCHIVE_FATAL;
    if (outcome == ARCHIVE_EOF) return nullptr;
    if ((outcome == ARCHIVE_OK || outcome == ARCHIVE_WARN) && archive_entry_pathname(entry) &&
        !archive_entry_hardlink(entry)) {
      return entry;
    }
    return fail(kDamaged, "a member's header is malformed");
  }

  // pset writes no sparse member, so none can be longer than the range.
  Result<> copy(archive_entry* entry, const Sink& sink) {
    const void* bytes = nullptr;
    size_t size = 0;
    la_int64_t offset = 0;
    for (la_int64_t done = 0; done < archive_entry_size(entry);
         done += static_cast<int64_t>(size)) {
      if (archive_read_data_block(archive_.get(), &bytes, &size, &offset) != ARCHIVE_OK ||
          offset != done) {
        return fail(kDamaged, "a member is cut short");
      }
      if (Result<> taken = sink({static_cast<const char*>(bytes), size}); !taken) return taken;
    }
    return {};
  }

  // Damage explains any other failure, and so comes before `outcome`. An error of I/O hides both.
  Result<> finish(const std::string& checksum, Result<> outcome) {
    while (fill() > 0) continue;
    if (!state_) return state_;
    if (hasher_.take() != checksum) return fail(kDamaged, "the checksum is wrong");
    return outcome;
  }

 private:
  static la_ssize_t read_in(archive* /*reader*/, void* range, const void** bytes) {
    *bytes = static_cast<Range*>(range)->piece_.data();
    return static_cast<Range*>(range)->fill();
  }

  ssize_t fill() {
    if (!state_) return -1;
    if (left_ == 0) return 0;
    const auto offset = static_cast<off_t>(offset_);
    const ssize_t count = pread(file_.get(), piece_.data(), std::min(left_, piece_.size()), offset);
    if (count <= 0) {
      state_ = count < 0 ? fail_on_disk("read it") : fail(kDamaged, "it is cut short");
      return -1;
    }
    posix_fadvise(file_.get(), offset, count, POSIX_FADV_DONTNEED);
    hasher_.add({piece_.data(), static_cast<size_t>(count)});
    offset_ += count;
    left_ -= count;
    progress_();
    return count;
  }

  const Descriptor& file_;
  uint64_t offset_;
  uint64_t left_;
  const Progress& progress_;
  std::string piece_;
  Hasher hasher_;
  Result<> state_;
  bool is_open_ = false;
  std::unique_ptr<archive, int (*)(archive*)> archive_{archive_read_new(), archive_read_free};
};

// A rank's members, each of which comes after its folder.
class Extraction {
 public:
  Extraction(uint32_t rank, std::optional<fs::path> to)
      : prefix_(fmt::format("{}/", rank)), to_(std::move(to)) {}

  Result<> run(Range& range) {
    for (size_t count = 0; count <= keep::kMaxEntries + 1; ++count) {
      const Result<archive_entry*> entry = range.next();
      if (!entry) return tl::unexpected(entry.error());
      if (!*entry) return finish_folders();
      if (Result<> done = add(range, *entry); !done) return done;
    }
    return fail(kDamaged, "it has too many members");
  }

 private:
  using Times = std::array<timespec, 2>;

  Result<> add(Range& range, archive_entry* entry) {
    std::string name = archive_entry_pathname(entry);
    const mode_t mode = archive_entry_mode(entry);
    if (name == prefix_ && S_ISDIR(mode)) return {};
    if (name.ends_with('/')) name.pop_back();
    const fs::path path = name.substr(std::min(prefix_.size(), name.size()));
    const fs::path last = path.filename();
    if (!name.starts_with(prefix_) || !folders_.contains(path.parent_path()) || last.empty() ||
        last == "." || last == ".." || (!S_ISDIR(mode) && !S_ISREG(mode))) {
      return fail(kDamaged, "it has a member {:?}, which pset would not write", name);
    }
    const Times times{
        {{.tv_nsec = UTIME_OMIT}, {archive_entry_mtime(entry), archive_entry_mtime_nsec(entry)}}};
    if (S_ISDIR(mode)) folders_[path] = times;
    if (!to_) return {};
    const fs::path target = *to_ / path;
    if (S_ISDIR(mode)) return make_folder(target);
    Descriptor file(open(target.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    if (!file) return fail_errno("make " + target.string());
    return range.copy(entry, [&](std::string_view bytes) { return write_all(file, bytes, target); })
        .and_then([&]() -> Result<> {
          if (fchmod(file.get(), mode & ACCESSPERMS) != 0 ||
              futimens(file.get(), times.data()) != 0)
            return fail_errno("write " + target.string());
          return sync_and_close(std::move(file), target);
        });
  }

  // With --flat, several ranks may have a folder of one name.
  static Result<> make_folder(const fs::path& folder) {
    std::error_code missing;
    if (is_directory(symlink_status(folder, missing)) || mkdir(folder.c_str(), S_IRWXU) == 0)
      return {};
    return fail_errno("make " + folder.string());
  }

  // Each new file has changed the time of its folder.
  [[nodiscard]] Result<> finish_folders() const {
    for (const auto& [path, times] : folders_) {
      if (!to_) break;
      if (!path.empty() && utimensat(AT_FDCWD, (*to_ / path).c_str(), times.data(), 0) != 0)
        return fail_errno("set the time of " + (*to_ / path).string());
      if (Result<> synced = sync_folder(*to_ / path); !synced) return synced;
    }
    return {};
  }

  std::string prefix_;
  std::optional<fs::path> to_;
  std::map<fs::path, Times> folders_{{"", {}}};
};

Result<> check_rows(const Table& table, const TarFile& expected) {
  uint64_t offset = 0;
  Runs ranks;
  for (const TableRow& row : table) {
    if (row.offset != offset || row.bytes > expected.table_offset - offset) break;
    offset += row.bytes;
    append(ranks, row.rank);
  }
  if (offset == expected.table_offset && length(ranks) == table.size() &&
      expand(ranks) == expand(expected.ranks)) {
    return {};
  }
  return fail(kDamaged, "its table does not fit the manifest");
}

}  // namespace

Result<Table> read_table(const Descriptor& file, const TarFile& expected,
                         const Progress& progress) {
  const off_t size = lseek(file.get(), 0, SEEK_END);
  if (size < 0) return fail_on_disk("read it");
  if (static_cast<uint64_t>(size) != expected.bytes)
    return fail(kDamaged, "it has {} bytes, and should have {}", size, expected.bytes);
  Range range(file, expected.table_offset, expected.bytes - expected.table_offset, progress);
  std::string text;
  const Result<> read = range.next().and_then([&](archive_entry* entry) -> Result<> {
    if (!entry) return fail(kDamaged, "it has no table");
    return range.copy(entry, [&](std::string_view bytes) {
      text += bytes;
      return Result<>();
    });
  });
  return range.finish(expected.table_checksum, read)
      .and_then([&] { return parse_table(text); })
      .and_then([&](Table table) {
        return check_rows(table, expected).map([&] { return std::move(table); });
      });
}

Result<> read_rank(const Descriptor& file, const TableRow& row, const std::optional<fs::path>& to,
                   const Progress& progress) {
  Range range(file, row.offset, row.bytes, progress);
  return range.finish(row.checksum, Extraction(row.rank, to).run(range));
}

}  // namespace pset::flush
