// Reading DIR/archive, one block at a time.
#pragma once

#include <span>
#include <vector>

#include "storage/file_window.hpp"
#include "storage/format.hpp"

namespace pset {

class StoredArchive {
 public:
  // Where all is that the archive has of the entries after `after`, up to `last`.
  struct Block {
    Index after;
    Index last;
    ByteRange bytes;
    bool is_patch = false;
  };

  // `salt` and `base` are the log's.
  StoredArchive(FileWindow file, uint64_t salt, log_format::Base base);

  // Whether the file is this log's, and long enough. Blocks are checked only when they are read.
  [[nodiscard]] Result<bool> fits_its_log() const;
  // As LogReader::read_archive().
  [[nodiscard]] Result<IndexedEntry> read(Index after);
  // The block in which the last read() has failed.
  [[nodiscard]] const Block& failed() const { return blocks_[failed_]; }

  [[nodiscard]] FileWindow& file() { return file_; }
  [[nodiscard]] const FileWindow& file() const { return file_; }
  [[nodiscard]] const log_format::Base& base() const { return base_; }
  // In the order of their entries.
  [[nodiscard]] std::span<const Block> blocks() const { return blocks_; }
  // In rising order: what patches have replaced, and the blocks that end with one of `holes`.
  [[nodiscard]] std::vector<ByteRange> damaged_bytes(std::span<const Index> holes) const;
  // The number of the first that reaches beyond `after`.
  [[nodiscard]] size_t block_after(Index after) const;

 private:
  // False if it is damaged.
  [[nodiscard]] Result<bool> load(size_t number);

  FileWindow file_;
  uint64_t salt_;
  log_format::Base base_;
  std::vector<Block> blocks_;
  std::vector<ByteRange> replaced_;
  size_t failed_ = 0;
  std::optional<size_t> loaded_;
  std::vector<IndexedEntry> entries_;  // of that block
};

}  // namespace pset
