// Reading DIR/log, and the archive that goes with it. docs/disk-format.md describes the files.
#pragma once

#include <filesystem>
#include <memory>

#include "directory/change.hpp"
#include "storage/file_window.hpp"
#include "storage/format.hpp"
#include "storage/offset_table.hpp"
#include "storage/stored_archive.hpp"

namespace pset {

// Reads no more of DIR/log than that. Nothing if it is missing, damaged or of a later format.
[[nodiscard]] Result<std::optional<log_format::FileHeader>> examine_log_header(
    const std::filesystem::path& dir);
// The same, where nothing is lost if the disk's error passes for no header.
[[nodiscard]] std::optional<log_format::FileHeader> read_log_header(
    const std::filesystem::path& dir);

class StoredLog : public LogReader {
 public:
  // Takes no lock and changes nothing, so a daemon may be running. It shows the log as it was when
  // opened, up to any damage. Fails with PSET_NOT_FOUND if `dir` has no log.
  [[nodiscard]] static Result<std::unique_ptr<StoredLog>> open_read_only(
      const std::filesystem::path& dir);

  // The same for files that are open. If `archive` is null, one is sought in `dir`.
  [[nodiscard]] static Result<std::unique_ptr<StoredLog>> open_files(
      const std::filesystem::path& dir, const Descriptor& log_file, const Descriptor* archive);

  // Whose it is. Logs of formats 1 to 4 don't say, nor does one without a record.
  [[nodiscard]] const std::optional<JobIdentity>& job() const { return job_; }
  [[nodiscard]] bool has_records() const { return end_.offset > log_format::kFileHeaderBytes; }
  // It holds a yes to a census, and so no entry. That `pset init` may have failed.
  [[nodiscard]] bool has_only_enlisted() const { return !state_.enlisted.empty(); }
  // Only entries through `commit` are known to be committed. It can lag a running daemon's.
  [[nodiscard]] const Recovered& state() const { return state_; }
  // Empty, or where and how the file is damaged. A torn tail is no damage. Reads may find more.
  [[nodiscard]] const std::string& damage() const { return damage_; }
  // After state().base, up to state().last.
  [[nodiscard]] Result<EntryPointer> read(Index index) override;
  // The next entry after `after` that is kept, in the archive or the log; PSET_NOT_FOUND at the
  // end.
  [[nodiscard]] Result<IndexedEntry> recall(Index after);
  [[nodiscard]] Result<IndexedEntry> read_archive(Index after) override;
  [[nodiscard]] Result<SnapshotPart> read_snapshot(uint32_t part) override;

  // The job's conclusion, if it is among the entries up to `through`.
  [[nodiscard]] Result<std::optional<End>> find_end(Index through);

  // ---- For the log's writer ----
  [[nodiscard]] FileWindow& file() { return file_; }
  [[nodiscard]] const FileWindow& file() const { return file_; }
  // Null before the first compaction.
  [[nodiscard]] const Descriptor* archive_descriptor() const {
    return archive_ ? &archive_->file().descriptor() : nullptr;
  }
  // The bytes before end(), as they were when it was opened. Only they may not be durable.
  [[nodiscard]] const std::string& last_record() const { return last_record_; }
  void forget_last_record() { std::string().swap(last_record_); }
  // Nothing before the first compaction.
  [[nodiscard]] std::optional<StoredArchive>& archive() { return archive_; }
  // A reader of the snapshot and the entries as they are now, for another thread. It waits for the
  // disk. Making it touches no file.
  [[nodiscard]] std::unique_ptr<StoredLog> clone() const;
  // Nothing if the file is empty, or its header is damaged.
  [[nodiscard]] const std::optional<log_format::FileHeader>& header() const { return header_; }
  // That of the file which its last record was written to; 0 if no record says so.
  [[nodiscard]] uint64_t birthmark() const { return birthmark_; }
  // Where the record after the last intact one belongs.
  [[nodiscard]] log_format::Place end() const { return end_; }
  // How much of the file, as it was opened, is to be kept: through end(), and any room if nothing
  // else follows.
  [[nodiscard]] uint64_t intact_size() const { return intact_size_; }
  // What else did follow, up to any room: a torn write, or damage.
  [[nodiscard]] uint64_t dropped_bytes() const { return dropped_bytes_; }
  // A cut passes for a torn write. Only this shows that a copy has every record.
  [[nodiscard]] bool ends_in_room() const { return ends_in_room_; }
  // Whether the record can come next: it leaves no hole in the log.
  [[nodiscard]] bool fits(const log_format::Record& record) const;
  // A record of `size` bytes has been made durable at end().
  void extend(const log_format::Record& record, uint64_t size);

 private:
  explicit StoredLog(FileWindow file) : file_(std::move(file)) {}

  [[nodiscard]] Result<> replay();
  [[nodiscard]] Result<> replay_records(uint64_t written);
  [[nodiscard]] Result<bool> bad_header_is_damage(uint64_t written);
  [[nodiscard]] Result<bool> later_record_exists(uint64_t written);
  [[nodiscard]] Result<std::optional<uint64_t>> record_size_at(uint64_t offset);
  [[nodiscard]] bool is_cut_short(const std::filesystem::path& dir) const;
  [[nodiscard]] Result<> open_archive(const std::filesystem::path& dir, const Descriptor* open);
  template <class T>
  [[nodiscard]] Result<T> read_piece(uint64_t offset, std::string_view what, uint64_t number);
  void apply(const log_format::Record& record, uint64_t size);

  FileWindow file_;
  std::optional<log_format::FileHeader> header_;
  log_format::Place end_;
  uint64_t intact_size_ = 0;
  uint64_t dropped_bytes_ = 0;
  bool ends_in_room_ = false;
  std::string last_record_;
  std::optional<JobIdentity> job_;
  uint64_t birthmark_ = 0;
  Recovered state_;
  OffsetTable entries_;  // after the base
  std::vector<uint64_t> snapshot_parts_;
  log_format::Base base_;  // until the archive is opened
  std::optional<StoredArchive> archive_;
  std::string damage_;
};

}  // namespace pset
