// Goes round a log and its archive, a part at a time, to find damage where nobody reads.
#pragma once

#include <optional>
#include <string>

#include "storage/stored_log.hpp"

namespace pset {

class Scrubber {
 public:
  struct Finding {
    std::optional<std::string> damage;  // in the log
    std::vector<StoredArchive::Block> bad_blocks;
    // A read has failed, which may pass.
    FileWindow* unreadable = nullptr;
    ByteRange range;
  };

  // It begins the archive at any block, since starts may be frequent.
  explicit Scrubber(uint64_t random) : next_block_(random) {}

  // Waits for the disk. Another thread may read from the log meanwhile.
  [[nodiscard]] Finding check_next(StoredLog& log);
  // All of the archive.
  [[nodiscard]] Finding check_archive(StoredLog& log);
  // The next check begins with the block that has the entries after `after`.
  void turn_to(StoredLog& log, Index after);
  void begin_new_log() { next_record_ = 0; }

 private:
  void check_records(StoredLog& log, Finding& found);
  void check_blocks(StoredLog& log, size_t most, Finding& found);

  uint64_t next_record_ = 0;  // its offset; 0 for the header
  uint64_t next_block_;
};

}  // namespace pset
