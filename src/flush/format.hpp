// The text of the files in a world's folder on disk, as docs/flush-format.md describes it.
// Every parser is safe on any bytes.
#pragma once

#include <memory>

#include "directory/flush_note.hpp"
#include "keep/roles.hpp"

namespace pset::flush {

constexpr uint64_t kFormat = 1;
constexpr size_t kMaxTextBytes = size_t{64} << 20;  // of an index or a manifest
constexpr const char* kManifestName = "manifest.json";
constexpr const char* kTableName = "pset-table.json";

// What an error's status says about the folder. After any other, the same work may yet succeed.
constexpr pset_status kDamaged = PSET_BAD_ARGUMENT;
constexpr pset_status kMisfit = PSET_CONFLICT;       // it is of another world, or a later format
constexpr pset_status kOvertaken = PSET_SUPERSEDED;  // a later job has taken the folder over
constexpr pset_status kChanged = PSET_NOT_YET;       // since the newest index was read
constexpr pset_status kOutage = PSET_UNREACHABLE;    // a server or a device gives errors
constexpr pset_status kUnreadable = PSET_UNKNOWN;  // only a checkpoint's own files give such errors
constexpr pset_status kMayBeLinked = PSET_PENDING;  // an outage has struck a commit's last steps

// XXH128.
class Hasher {
 public:
  Hasher();
  ~Hasher();
  void add(std::string_view bytes);
  // In hexadecimal, of what was added since the last call.
  [[nodiscard]] std::string take();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

[[nodiscard]] std::string checksum_of(std::string_view bytes);

struct Catalog {
  std::string writer;  // the job's id, so that no two folders have the same index
  std::vector<Flushed> list;
  PSET_FIELDS(writer, list)
};

struct Manifest {
  int64_t number = 0;
  uint32_t ranks = 0;
  std::vector<TarFile> files;  // each rank is in exactly one
};

// It says that a tar file in a rescue folder is on disk.
struct Receipt {
  uint32_t size = 0;  // of the world
  IndexName after;    // the highest name that an index could have, as far as its writer knew
  TarFile file;
};

// A keep::Role that means the same in another job, whose flags may name the programs in any order.
struct SavedRole {
  std::string program;  // the set that its --program names; empty for the program after --
  keep::Role role;      // with 0 as its program
  PSET_FIELDS(program, role)
};

// Where a rank's members lie in a tar file.
struct TableRow {
  uint32_t rank = 0;
  uint64_t offset = 0;
  uint64_t bytes = 0;
  std::string checksum;
  std::vector<SavedRole> roles;  // all must fit; files from `pset pack` have none
};
using Table = std::vector<TableRow>;

[[nodiscard]] std::string format_index(const Catalog& catalog);
[[nodiscard]] Result<Catalog> parse_index(std::string_view text);
[[nodiscard]] std::string format_manifest(const Manifest& manifest);
[[nodiscard]] Result<Manifest> parse_manifest(std::string_view text);
[[nodiscard]] std::string format_receipt(const Receipt& receipt);
[[nodiscard]] Result<Receipt> parse_receipt(std::string_view text);
[[nodiscard]] std::string format_table(const Table& table);
[[nodiscard]] Result<Table> parse_table(std::string_view text);

// A tar file of a flush is named "16-3.tar".
struct ShareName {
  uint32_t first_rank = 0;
  uint64_t claim = 0;  // its number in the flush
};
[[nodiscard]] std::string to_string(const ShareName& name);
[[nodiscard]] std::optional<ShareName> parse_share_name(std::string_view name);

// Nothing unless it is written as to_string() writes it.
[[nodiscard]] std::optional<IndexName> parse_index_name(std::string_view name);
// The index that a checkpoint's folder was made for. Nothing if pset would not name one so.
[[nodiscard]] std::optional<IndexName> parse_folder_name(std::string_view name);

}  // namespace pset::flush
