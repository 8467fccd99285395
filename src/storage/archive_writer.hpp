// Writing DIR/archive. What it adds counts only once a new log names it as its base.
#pragma once

#include <optional>

#include "storage/format.hpp"
#include "storage/held_file.hpp"

namespace pset {

class ArchiveWriter {
 public:
  // `base` and `salt` are the log's. It cuts off what the file has beyond that base.
  [[nodiscard]] static Result<ArchiveWriter> open(const std::filesystem::path& dir, uint64_t salt,
                                                  log_format::Base base);

  // The stretch must follow written(). After a failure, open the archive anew.
  [[nodiscard]] Result<> append(const Stretch& stretch);
  // What is durable, as the base of a log.
  [[nodiscard]] const log_format::Base& written() const { return written_; }
  [[nodiscard]] HeldFile& file() { return file_; }
  [[nodiscard]] const HeldFile& file() const { return file_; }

 private:
  ArchiveWriter(HeldFile file, uint64_t salt, log_format::Base written)
      : file_(std::move(file)), salt_(salt), written_(std::move(written)) {}

  HeldFile file_;
  uint64_t salt_;
  log_format::Base written_;
};

}  // namespace pset
