#include "fence/packet.hpp"

namespace pset::fence {
namespace {

// A packet is the mark, the header's length in one byte, the header, and the bytes. The bytes lie
// outside the encoding so that neither end copies them.
constexpr char kMark = '\0';  // no field has the number 0
constexpr size_t kHeaderAt = 2;

}  // namespace

std::string begin_packet(const Header& header) {
  std::string body(kHeaderAt, kMark);
  encode_to(body, header);
  body[1] = static_cast<char>(body.size() - kHeaderAt);
  return body;
}

std::optional<Packet> read_packet(const Frame& frame) {
  const std::string_view body = frame.body;
  if (body.size() < kHeaderAt || body[0] != kMark) return std::nullopt;
  const size_t length = static_cast<uint8_t>(body[1]);
  const Result<Header> header = decode<Header>(body.substr(kHeaderAt, length));
  if (!header || body.size() < kHeaderAt + length) return std::nullopt;
  return Packet{*header, body.substr(kHeaderAt + length), frame.digest};
}

}  // namespace pset::fence
