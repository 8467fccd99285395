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
  if (bytes.size() < kOwnerAt || !bytes.starts_with(kMagic)) return std::nullopt;
  const auto version = load_fixed<uint32_t>(bytes, kVersionAt);
  if (version > kVersion) {
    return fail(PSET_BAD_ARGUMENT, "it has format version {}, and this pset reads none above {}",
                version, kVersion);
  }
  if (bytes.size() < kFileHeaderBytes ||
      load_fixed<uint64_t>(bytes, kChecksumAt) != hash_bytes(bytes.substr(0, kChecksumAt))) {
    return std::nullopt;
  }
  return FileHeader{.owner = Address(load_fixed<uint64_t>(bytes, kOwnerAt)),
                    .salt = load_fixed<uint64_t>(bytes, kSaltAt),
                    .version = version};
}

EncodedRecord make_record(Place place, const Write& write) {
  Record record{write.term, write.readable, write.commit, write.first};
  std::string bytes(kRecordHeaderBytes, '\0');
  append_piece(bytes, record);
  for (const EntryPointer& entry : write.entries) {
    record.entry_offsets.push_back(place.offset + bytes.size());
    append_piece(bytes, *entry);
  }
  const std::string_view body = std::string_view(bytes).substr(kRecordHeaderBytes);
  PSET_ASSERT(body.size() <= UINT32_MAX);
  const auto length = static_cast<uint32_t>(body.size());
  store_fixed(bytes.data(), length);
  store_fixed(&bytes[4], length_check(place, length));
  store_fixed(&bytes[8], hash_bytes(body, place.salt));
  return {std::move(record), std::move(bytes)};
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

std::optional<Record> parse_record(Place place, std::string_view bytes) {
  std::string_view rest = bytes.substr(kRecordHeaderBytes);
  if (load_fixed<uint64_t>(bytes, 8) != hash_bytes(rest, place.salt)) return std::nullopt;
  const std::optional<std::string_view> state = take_piece(rest);
  if (!state) return std::nullopt;
  Result<Record> record = decode<Record>(*state);
  if (!record) return std::nullopt;
  while (!rest.empty()) {
    record->entry_offsets.push_back(place.offset + bytes.size() - rest.size());
    if (!take_piece(rest)) return std::nullopt;
  }
  return std::move(*record);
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
