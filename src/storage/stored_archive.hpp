// Reading DIR/archive, one block at a time.
#pragma once

#include <vector>

#include "storage/file_window.hpp"
#include "storage/format.hpp"

namespace pset {

class StoredArchive {
 public:
  // `salt` and `blocks` are the log's. There is at least one block.
  StoredArchive(FileWindow file, uint64_t salt, std::vector<log_format::BlockEnd> blocks);

  // Whether the last block is there and intact. The others are checked only when they are read.
  [[nodiscard]] Result<bool> has_its_end();
  // As LogReader::read_archive().
  [[nodiscard]] Result<IndexedEntry> read(Index after);

  [[nodiscard]] FileWindow& file() { return file_; }
  [[nodiscard]] const FileWindow& file() const { return file_; }
  [[nodiscard]] const std::vector<log_format::BlockEnd>& blocks() const { return blocks_; }

 private:
  // False if it is damaged.
  [[nodiscard]] Result<bool> load(size_t block);

  FileWindow file_;
  uint64_t salt_;
  std::vector<log_format::BlockEnd> blocks_;
  std::optional<size_t> loaded_;
  std::vector<IndexedEntry> entries_;  // of that block
};

}  // namespace pset
