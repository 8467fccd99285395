// Reading DIR/log. docs/disk-format.md describes the file.
#pragma once

#include <filesystem>
#include <memory>

#include "storage/file_window.hpp"
#include "storage/format.hpp"
#include "storage/offset_table.hpp"

namespace pset {

class StoredLog : public LogReader {
 public:
  // Takes no lock and changes nothing, so a daemon may be running. It shows the log as it was when
  // opened, up to any damage. Fails with PSET_NOT_FOUND if `dir` has no log.
  [[nodiscard]] static Result<std::unique_ptr<StoredLog>> open_read_only(
      const std::filesystem::path& dir);

  // Only entries through `commit` are known to be committed. It can lag a running daemon's.
  [[nodiscard]] const Recovered& state() const { return state_; }
  // Empty, or where and how the file is damaged. A torn tail is no damage.
  [[nodiscard]] const std::string& damage() const { return damage_; }
  // From 1 to state().last.
  [[nodiscard]] Result<EntryPointer> read(Index index) override;

  // ---- For the log's writer ----
  [[nodiscard]] FileWindow& file() { return file_; }
  // Nothing if the file is empty, or its header is damaged.
  [[nodiscard]] const std::optional<log_format::FileHeader>& header() const { return header_; }
  // Where the record after the last intact one belongs.
  [[nodiscard]] log_format::Place end() const { return end_; }
  // How much of the file, as it was opened, is to be kept: through end(), and any room if nothing
  // else follows.
  [[nodiscard]] uint64_t intact_size() const { return intact_size_; }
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
  [[nodiscard]] Result<Entry> read_entry(uint64_t offset);
  void apply(const log_format::Record& record, uint64_t size);

  FileWindow file_;
  std::optional<log_format::FileHeader> header_;
  log_format::Place end_;
  uint64_t intact_size_ = 0;
  Recovered state_;
  OffsetTable entries_;
  std::string damage_;
};

}  // namespace pset
