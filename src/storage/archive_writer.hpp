// Writing DIR/archive. What it adds counts only once a new log names it as its base.
#pragma once

#include <optional>

#include "storage/format.hpp"
#include "storage/held_file.hpp"

namespace pset {

// Whether the file begins like the archive of a log with that salt.
[[nodiscard]] bool is_archive_of(const std::filesystem::path& path, uint64_t salt);

class ArchiveWriter {
 public:
  // For a log that has no archive yet. Another log's is kept under a new name.
  [[nodiscard]] static Result<ArchiveWriter> create(const std::filesystem::path& dir,
                                                    uint64_t salt);
  // `base` and `salt` are the log's. It cuts off what the file has beyond that base.
  [[nodiscard]] static Result<ArchiveWriter> open(const std::filesystem::path& dir,
                                                  const Descriptor& reader, uint64_t salt,
                                                  log_format::Base base);

  // Goes back to the base with which it was opened.
  [[nodiscard]] Result<> rewind();
  // Fails unless the stretch follows written(), which a patch or a new open takes back to the base.
  // After a failure, rewind.
  [[nodiscard]] Result<> append(const Stretch& stretch);
  // Each stretch takes the place of the block with those bounds. After a failure, rewind.
  [[nodiscard]] Result<> patch(const std::vector<Stretch>& patches);
  // False if the file was cut short, or is no longer this log's. A damaged block is neither.
  [[nodiscard]] Result<bool> is_intact() const;
  // What is durable, as the base of a log.
  [[nodiscard]] const log_format::Base& written() const { return written_; }
  [[nodiscard]] HeldFile& file() { return file_; }
  [[nodiscard]] const HeldFile& file() const { return file_; }

 private:
  ArchiveWriter(HeldFile file, uint64_t salt, log_format::Base written)
      : file_(std::move(file)),
        salt_(salt),
        base_(written),
        base_mark_(file_.mark()),
        written_(std::move(written)) {}

  [[nodiscard]] Result<> add(std::string_view bytes);

  HeldFile file_;
  uint64_t salt_;
  log_format::Base base_;
  HeldFile::Mark base_mark_;
  log_format::Base written_;
};

}  // namespace pset
