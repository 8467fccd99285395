// The bytes of DIR/log and DIR/archive, as docs/disk-format.md describes them. No I/O.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "agreement/log_io.hpp"
#include "base/job_identity.hpp"

namespace pset::log_format {

constexpr const char* kFileName = "log";
constexpr const char* kArchiveName = "archive";
constexpr uint32_t kVersion = 9;
constexpr size_t kFileHeaderBytes = 36;
constexpr size_t kRecordHeaderBytes = 16;
constexpr size_t kPieceHeaderBytes = 8;
constexpr size_t kSectorBytes = 512;
// The file may end in room for later records, made of this byte. A wiped sector reads as 0x00 or
// 0xff, and must not pass for one that was never written.
constexpr char kRoomByte = '\xa5';

struct FileHeader {
  Address owner;
  uint64_t salt = 0;  // random, so that nothing but this file's own records passes for one
  uint32_t version = kVersion;
  bool mended = false;  // the file has it with slight damage
};

[[nodiscard]] std::string make_file_header(const FileHeader& header);
// Nothing if the bytes are foreign, or damaged beyond repair. Fails if they are of a newer format.
[[nodiscard]] Result<std::optional<FileHeader>> parse_file_header(std::string_view bytes);

// A record is valid only in the file and at the offset for which it was made.
struct Place {
  uint64_t salt = 0;
  uint64_t offset = 0;
};

// A record of the archive. It begins where the one before ends.
struct BlockEnd {
  Index last;  // of its entries
  uint64_t offset = 0;

  static constexpr bool kPacked = true;
  [[nodiscard]] bool valid() const { return last.value < kMaxCounter; }
  PSET_FIELDS(last, offset)
};

// What a compacted log begins with. It alone says how much of the archive counts.
struct Base {
  Index index;
  std::vector<BlockEnd> blocks;
  // A block whose `last` repeats that of the one before is a *patch*, which takes the place of a
  // damaged block. For each patch in turn, this has that block's `last`.
  std::vector<Index> patched;

  [[nodiscard]] bool valid() const;
  PSET_FIELDS(index, blocks, patched)
};

// A Write whose entries have not been decoded.
struct Record {
  Term term;
  bool readable = false;
  Index commit;
  Index first;
  std::optional<Base> base;             // if so, the pieces are its snapshot's parts
  std::optional<JobIdentity> job;       // whose log this is; one record of a file says so
  std::vector<uint64_t> piece_offsets;  // in the file
  bool torn = false;
  std::vector<Enlistment> enlisted;
  // Of the file that this record and later ones are written to; 0 if an earlier record has it.
  uint64_t birthmark = 0;
  PSET_FIELDS(term, readable, commit, first, base, job, torn, enlisted, birthmark)
};

struct EncodedRecord {
  Record record;
  std::string bytes;
};

[[nodiscard]] EncodedRecord make_record(Place place, const Write& write,
                                        std::optional<JobIdentity> job = std::nullopt,
                                        uint64_t birthmark = 0);
[[nodiscard]] std::string make_base_record(Place place, Term term, Base base,
                                           const SnapshotParts& snapshot,
                                           std::optional<JobIdentity> job = std::nullopt);
// The whole record's size, if these kRecordHeaderBytes are an intact header.
[[nodiscard]] std::optional<uint64_t> record_size(Place place, std::string_view header);
// Whether a write into room, cut short or missing its first sector, explains this bad header.
[[nodiscard]] bool is_unwritten(Place place, std::string_view header);
// The same for all the bytes of a bad record whose header is intact.
[[nodiscard]] bool is_partly_unwritten(std::string_view record);
// Whether all of a record's or a block's bytes are as they were written.
[[nodiscard]] bool is_intact(Place place, std::string_view bytes);
// From all of a record's bytes; nothing if they are damaged.
[[nodiscard]] std::optional<Record> parse_record(Place place, std::string_view bytes);

struct Block {
  std::vector<IndexedEntry> entries;
  PSET_FIELDS(entries)
};

[[nodiscard]] std::string make_block(Place place, const Block& block);
// From all of a block's bytes; nothing if they are damaged.
[[nodiscard]] std::optional<Block> parse_block(Place place, std::string_view bytes);

// The whole piece's size, from its first kPieceHeaderBytes.
[[nodiscard]] uint64_t piece_size(std::string_view header);
// From all of a piece's bytes; nothing if they are damaged.
[[nodiscard]] std::optional<std::string_view> piece_content(std::string_view bytes);

}  // namespace pset::log_format
