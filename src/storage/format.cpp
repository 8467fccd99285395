#include "storage/format.hpp"

#include "base/fixed.hpp"
#include "base/hash.hpp"

namespace pset::log_format {
namespace {

constexpr std::string_view kMagic = "psetlog\n";
constexpr size_t kVersionAt = 8;
constexpr size_t kOwnerAt = 12;
constexpr size_t kSaltAt = 20;
constexpr size_t kChecksumAt = 28;

uint32_t length_check(Place place, uint32_t length) {
  return static_cast<uint32_t>(hash_number(length, place.salt + place.offset));
}

uint32_t piece_check(std::string_view content) {
  return static_cast<uint32_t>(hash_bytes(content));
}

template <class T>
void append_piece(std::string& bytes, const T& value) {
  const size_t start = bytes.size();
  bytes.resize(start + kPieceHeaderBytes);
  encode_to(bytes, value);
  const std::string_view content = std::string_view(bytes).substr(start + kPieceHeaderBytes);
  store_fixed(&bytes[start], static_cast<uint32_t>(content.size()));
  store_fixed(&bytes[start + 4], piece_check(content));
}

// Takes the first piece off `bytes`.
std::optional<std::string_view> take_piece(std::string_view& bytes) {
  if (bytes.size() < kPieceHeaderBytes || bytes.size() < piece_size(bytes)) return std::nullopt;
  const std::string_view piece = bytes.substr(0, piece_size(bytes));
  bytes.remove_prefix(piece.size());
  return piece.substr(kPieceHeaderBytes);
}

// Fills in the header of a record whose body follows it.
std::string sealed(Place place, std::string bytes) {
  const std::string_view body = std::string_view(bytes).substr(kRecordHeaderBytes);
  PSET_ASSERT(body.size() <= UINT32_MAX);
  const auto length = static_cast<uint32_t>(body.size());
  store_fixed(bytes.data(), length);
  store_fixed(&bytes[4], length_check(place, length));
  store_fixed(&bytes[8], hash_bytes(body, place.salt));
  return bytes;
}

bool has_intact_body(Place place, std::string_view bytes) {
  return load_fixed<uint64_t>(bytes, 8) == hash_bytes(bytes.substr(kRecordHeaderBytes), place.salt);
}

// The header as it was written, if it is intact, or has one flipped bit, or is wrong only in its
// version. With 64 bits of checksum, a few hundred guesses find no wrong one.
std::optional<std::string> mend_header(std::string_view bytes) {
  if (bytes.size() != kFileHeaderBytes) return std::nullopt;
  std::string guess(bytes);
  const auto is_sound = [&] {
    return load_fixed<uint64_t>(guess, kChecksumAt) ==
           hash_bytes(std::string_view(guess).substr(0, kChecksumAt));
  };
  if (is_sound()) return guess;
  for (size_t bit = 0; bit < 8 * kFileHeaderBytes; ++bit) {
    guess[bit / 8] = static_cast<char>(bytes[bit / 8] ^ (1 << bit % 8));
    if (is_sound()) return guess;
    guess[bit / 8] = bytes[bit / 8];
  }
  for (uint32_t version = 1; version <= kVersion; ++version) {
    store_fixed(&guess[kVersionAt], version);
    if (is_sound()) return guess;
  }
  return std::nullopt;
}

}  // namespace

std::string make_file_header(const FileHeader& header) {
  std::string bytes(kMagic);
  append_fixed(bytes, header.version);
  append_fixed(bytes, header.owner.value);
  append_fixed(bytes, header.salt);
  append_fixed(bytes, hash_bytes(bytes));
  return bytes;
}

Result<std::optional<FileHeader>> parse_file_header(std::string_view bytes) {
  const std::optional<std::string> sound = mend_header(bytes);
  const std::string_view header = sound ? *sound : bytes;
  if (header.size() < kOwnerAt || !header.starts_with(kMagic)) return std::nullopt;
  // A later format may have another header, so only garbage in its version shows a damaged one.
  const auto version = load_fixed<uint32_t>(header, kVersionAt);
  if (version > kVersion && (sound || version <= UINT8_MAX)) {
    return fail(PSET_BAD_ARGUMENT, "it has format version {}, and this pset reads none above {}",
                version, kVersion);
  }
  if (!sound) return std::nullopt;
  return FileHeader{.owner = Address(load_fixed<uint64_t>(header, kOwnerAt)),
                    .salt = load_fixed<uint64_t>(header, kSaltAt),
                    .version = version,
                    .mended = header != bytes};
}

bool Base::valid() const {
  BlockEnd before;
  size_t patches = 0;
  for (const BlockEnd& block : blocks) {
    if (block.last < before.last || block.offset < before.offset + kRecordHeaderBytes) return false;
    if (block.last == before.last && (patches == patched.size() || patched[patches++] > block.last))
      return false;
    before = block;
  }
  const auto is_a_block = [&](Index last) {
    return std::ranges::binary_search(blocks, last, {}, &BlockEnd::last);
  };
  return !blocks.empty() && blocks.front().last != Index() && patches == patched.size() &&
         std::ranges::all_of(patched, is_a_block) && before.last <= index &&
         index.value < kMaxCounter;
}

EncodedRecord make_record(Place place, const Write& write, std::optional<JobIdentity> job,
                          uint64_t birthmark) {
  Record record{write.term, write.readable, write.commit, write.first, {}, std::move(job)};
  record.torn = write.torn;
  record.enlisted = write.enlisted;
  record.birthmark = birthmark;
  std::string bytes(kRecordHeaderBytes, '\0');
  append_piece(bytes, record);
  for (const EntryPointer& entry : write.entries) {
    record.piece_offsets.push_back(place.offset + bytes.size());
    append_piece(bytes, *entry);
  }
  return {std::move(record), sealed(place, std::move(bytes))};
}

// It is not readable by itself: the entries that earned that may be in the next record.
std::string make_base_record(Place place, Term term, Base base, const SnapshotParts& snapshot,
                             std::optional<JobIdentity> job) {
  std::string bytes(kRecordHeaderBytes, '\0');
  append_piece(bytes, Record{.term = term, .base = std::move(base), .job = std::move(job)});
  for (const SnapshotPart& part : snapshot) append_piece(bytes, part);
  return sealed(place, std::move(bytes));
}

std::optional<uint64_t> record_size(Place place, std::string_view header) {
  const auto length = load_fixed<uint32_t>(header);
  if (load_fixed<uint32_t>(header, 4) != length_check(place, length)) return std::nullopt;
  return kRecordHeaderBytes + length;
}

bool is_unwritten(Place place, std::string_view header) {
  const auto is_room = [](std::string_view bytes) {
    return bytes.find_first_not_of(kRoomByte) == std::string_view::npos;
  };
  constexpr size_t kLastCheckedByte = 7;
  return is_room(header.substr(kLastCheckedByte)) ||
         is_room(header.substr(0, kSectorBytes - place.offset % kSectorBytes));
}

// A disk leaves out whole sectors, but a reader beside the writer can miss as little as a word.
bool is_partly_unwritten(std::string_view record) {
  return record.ends_with(kRoomByte) ||
         record.find(std::string(sizeof(uint64_t), kRoomByte)) != std::string_view::npos;
}

bool is_intact(Place place, std::string_view bytes) {
  return record_size(place, bytes) == bytes.size() && has_intact_body(place, bytes);
}

std::optional<Record> parse_record(Place place, std::string_view bytes) {
  if (!has_intact_body(place, bytes)) return std::nullopt;
  std::string_view rest = bytes.substr(kRecordHeaderBytes);
  const std::optional<std::string_view> state = take_piece(rest);
  if (!state) return std::nullopt;
  Result<Record> record = decode<Record>(*state);
  if (!record) return std::nullopt;
  while (!rest.empty()) {
    record->piece_offsets.push_back(place.offset + bytes.size() - rest.size());
    if (!take_piece(rest)) return std::nullopt;
  }
  return std::move(*record);
}

std::string make_block(Place place, const Block& block) {
  return sealed(place, std::string(kRecordHeaderBytes, '\0') + encode(block));
}

std::optional<Block> parse_block(Place place, std::string_view bytes) {
  if (!is_intact(place, bytes)) return std::nullopt;
  Result<Block> block = decode<Block>(bytes.substr(kRecordHeaderBytes));
  return block ? std::optional(*std::move(block)) : std::nullopt;
}

uint64_t piece_size(std::string_view header) {
  return kPieceHeaderBytes + load_fixed<uint32_t>(header);
}

std::optional<std::string_view> piece_content(std::string_view bytes) {
  const std::string_view content = bytes.substr(kPieceHeaderBytes);
  if (load_fixed<uint32_t>(bytes, 4) != piece_check(content)) return std::nullopt;
  return content;
}

}  // namespace pset::log_format
