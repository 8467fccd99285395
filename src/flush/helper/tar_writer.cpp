#include "flush/helper/tar_writer.hpp"

#include <archive.h>
#include <archive_entry.h>
#include <fcntl.h>
#include <sys/stat.h>

#include "base/output_folder.hpp"
#include "keep/folder.hpp"

namespace pset::flush {
namespace {

namespace fs = std::filesystem;

constexpr size_t kPieceBytes = size_t{1} << 20;
constexpr off_t kWindowBytes = off_t{16} << 20;

// Hashes what it writes. The page cache counts against a job's memory, so it holds two windows at
// most: one that is on its way to the disk, and one that is being filled.
class Output {
 public:
  Output(Descriptor file, std::string name, const Progress& progress)
      : file_(std::move(file)), name_(std::move(name)), progress_(progress) {}

  [[nodiscard]] uint64_t offset() const { return written_ + buffer_.size(); }
  [[nodiscard]] std::string take_checksum() { return hasher_.take(); }
  [[nodiscard]] const Result<>& state() const { return state_; }

  bool add(std::string_view bytes) {
    hasher_.add(bytes);
    if (buffer_.empty() && bytes.size() >= kPieceBytes) return write(bytes);
    buffer_ += bytes;
    return buffer_.size() < kPieceBytes || drain();
  }

  // A file system that has no modes may refuse the mode.
  Result<> finish(mode_t mode) {
    if (!drain()) return state_;
    fchmod(file_.get(), mode);
    if (fdatasync(file_.get()) != 0) return fail_errno("write " + name_);
    posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
    return sync_and_close(std::move(file_), name_);
  }

 private:
  bool drain() {
    const bool done = write(buffer_);
    buffer_.clear();
    return done;
  }

  bool write(std::string_view bytes) {
    if (state_) state_ = write_all(file_, bytes, name_);
    written_ += std::ssize(bytes);
    for (; state_ && written_ >= sent_ + kWindowBytes; sent_ += kWindowBytes) {
      sync_file_range(file_.get(), sent_, kWindowBytes, SYNC_FILE_RANGE_WRITE);
      if (sent_ > 0) await_window(sent_ - kWindowBytes);
    }
    progress_();
    return state_.has_value();
  }

  // This call uses up the report of a failed write, which the last sync would then not give.
  void await_window(off_t start) {
    constexpr int kWait =
        SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    if (sync_file_range(file_.get(), start, kWindowBytes, kWait) != 0 && errno != ENOSYS &&
        errno != EINVAL) {
      state_ = fail_errno("write " + name_);
    }
    posix_fadvise(file_.get(), start, kWindowBytes, POSIX_FADV_DONTNEED);
  }

  Descriptor file_;
  std::string name_;
  const Progress& progress_;
  Hasher hasher_;
  std::string buffer_;
  off_t written_ = 0;
  off_t sent_ = 0;
  Result<> state_;
};

class Writer {
 public:
  explicit Writer(Output& output) : output_(output) {
    archive_write_set_format_pax(archive_.get());
    archive_write_set_options(archive_.get(), "hdrcharset=BINARY");  // names are any bytes
    archive_write_set_bytes_per_block(archive_.get(), 0);            // so offsets are exact
    archive_write_open(archive_.get(), &output, nullptr, write_out, nullptr);
  }

  // Nobody may read the tar file who could not read each file in it.
  [[nodiscard]] mode_t mode() const {
    const mode_t mask = umask(0);
    umask(mask);
    return S_IRUSR | S_IWUSR | (readers_ & ~mask);
  }

  Result<TableRow> add_rank(const RankFolder& rank) {
    const uint64_t offset = output_.offset();
    const fs::path folder = rank.path;
    const std::string prefix = fmt::format("{}/", rank.rank);
    Result<> done = add_header(prefix, {.st_mode = S_IFDIR | S_IRWXU, .st_mtim = {time(nullptr)}});
    std::vector<std::string> names;
    std::error_code error;
    for (fs::recursive_directory_iterator next(folder, error), end; !error && next != end;
         next.increment(error)) {
      names.push_back(next->path().lexically_relative(folder));
    }
    if (error) done = fail(PSET_SYSTEM_ERROR, "cannot read {}: {}", rank.path, error.message());
    if (names.size() > keep::kMaxEntries)
      done = fail(PSET_BAD_ARGUMENT, "{} holds more than {} files", rank.path, keep::kMaxEntries);
    std::ranges::sort(names);
    for (const std::string& name : names) {
      if (done) done = add_file(folder / name, prefix + name);
    }
    // A rank can write into the files that it has as `last`.
    if (output_.state() && rank.checksum && keep::checksum_folder(folder) != *rank.checksum)
      return fail(PSET_SYSTEM_ERROR, "rank {}'s files have changed since their seal", rank.rank);
    return done.map([&] {
      return TableRow{rank.rank, offset, output_.offset() - offset, output_.take_checksum(),
                      rank.roles};
    });
  }

  Result<> add_table(const std::string& text) {
    struct stat facts {};
    facts.st_mode = S_IFREG | S_IRUSR | S_IWUSR;
    facts.st_size = std::ssize(text);
    facts.st_mtim.tv_sec = time(nullptr);
    return add_header(kTableName, facts).and_then([&] { return add_data(text); }).and_then([&] {
      return check(archive_write_close(archive_.get()));
    });
  }

 private:
  static la_ssize_t write_out(archive* /*writer*/, void* output, const void* bytes, size_t size) {
    const bool done = static_cast<Output*>(output)->add({static_cast<const char*>(bytes), size});
    return done ? static_cast<la_ssize_t>(size) : -1;
  }

  [[nodiscard]] Result<> check(la_ssize_t outcome) const {
    if (outcome >= ARCHIVE_OK || !output_.state()) return output_.state();
    const char* why = archive_error_string(archive_.get());
    return fail(PSET_SYSTEM_ERROR, "cannot make a tar file: {}", why ? why : "no reason is given");
  }

  Result<> add_header(const std::string& name, const struct stat& facts) {
    const std::unique_ptr<archive_entry, void (*)(archive_entry*)> entry(archive_entry_new(),
                                                                         archive_entry_free);
    archive_entry_copy_pathname(entry.get(), name.c_str());
    archive_entry_set_mode(entry.get(), facts.st_mode & (S_IFMT | ACCESSPERMS));
    archive_entry_set_size(entry.get(), S_ISREG(facts.st_mode) ? facts.st_size : 0);
    archive_entry_set_mtime(entry.get(), facts.st_mtim.tv_sec, facts.st_mtim.tv_nsec);
    archive_entry_set_uid(entry.get(), geteuid());
    archive_entry_set_gid(entry.get(), getegid());
    return check(archive_write_header(archive_.get(), entry.get()));
  }

  Result<> add_data(std::string_view bytes) {
    return check(archive_write_data(archive_.get(), bytes.data(), bytes.size()));
  }

  Result<> add_file(const fs::path& path, const std::string& name) {
    struct stat facts {};
    if (lstat(path.c_str(), &facts) != 0) return fail_errno("read " + path.string());
    if (S_ISDIR(facts.st_mode)) return add_header(name, facts);
    if (!S_ISREG(facts.st_mode))
      return fail(PSET_BAD_ARGUMENT, "{} is neither a file nor a folder", path.string());
    const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file) return fail_errno("read " + path.string());
    readers_ &= facts.st_mode;
    Result<> done = add_header(name, facts);
    for (off_t left = facts.st_size; done && left > 0;) {
      const ssize_t count = read(file.get(), piece_.data(), std::min<size_t>(left, piece_.size()));
      if (count < 0) return fail_errno("read " + path.string());
      if (count == 0) return fail(PSET_SYSTEM_ERROR, "{} has become shorter", path.string());
      done = add_data({piece_.data(), static_cast<size_t>(count)});
      left -= count;
    }
    return done.and_then([&] { return check(archive_write_finish_entry(archive_.get())); });
  }

  Output& output_;
  std::unique_ptr<archive, int (*)(archive*)> archive_{archive_write_new(), free_writer};
  mode_t readers_ = S_IRGRP | S_IROTH;
  std::string piece_ = std::string(kPieceBytes, '\0');

  // After a failure, libarchive would fill the rest of the member with zeros.
  static int free_writer(archive* writer) {
    archive_write_fail(writer);
    return archive_write_free(writer);
  }
};

Result<TarFile> fill(Descriptor file, const std::string& name, const std::vector<RankFolder>& ranks,
                     const Progress& progress) {
  Output output(std::move(file), name, progress);
  Writer writer(output);
  TarFile made{name};
  Table table;
  for (const RankFolder& rank : ranks) {
    Result<TableRow> row = writer.add_rank(rank);
    if (!row) return tl::unexpected(row.error());
    table.push_back(*std::move(row));
    append(made.ranks, rank.rank);
  }
  made.table_offset = output.offset();
  return writer.add_table(format_table(table))
      .and_then([&] { return output.finish(writer.mode()); })
      .map([&] {
        made.bytes = output.offset();
        made.table_checksum = output.take_checksum();
        return made;
      });
}

}  // namespace

Result<TarFile> write_tar(const fs::path& path, const std::vector<RankFolder>& ranks,
                          const Progress& progress) {
  const std::string name = path.filename();
  Descriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file) return fail_errno("write " + name);
  Result<TarFile> made = fill(std::move(file), name, ranks, progress).and_then([&](TarFile tar) {
    return sync_folder(path.parent_path()).map([&] { return std::move(tar); });
  });
  if (!made) unlink(path.c_str());
  return made;
}

}  // namespace pset::flush
