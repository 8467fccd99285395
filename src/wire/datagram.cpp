#include "wire/datagram.hpp"

#include <algorithm>
#include <array>

#include "base/fixed.hpp"
#include "wire/sodium.hpp"

namespace pset {
namespace {

using Tag = std::array<unsigned char, crypto_shorthash_siphashx24_BYTES>;
constexpr size_t kSenderAt = sizeof(Tag);
constexpr size_t kOffsetAt = kSenderAt + sizeof(uint64_t);
static_assert(kOffsetAt + sizeof(uint64_t) == Datagram::kHeaderBytes);

// Frames use the first half of a link's key, so no frame's tag can serve for a datagram.
Tag tag_of(const Key& key, std::string_view packet) {
  static_assert(sizeof key.bytes == size_t{2} * crypto_shorthash_siphashx24_KEYBYTES);
  const std::string_view text = packet.substr(sizeof(Tag));
  Tag tag;
  crypto_shorthash_siphashx24(tag.data(), as_bytes(text), text.size(),
                              &key.bytes[crypto_shorthash_siphashx24_KEYBYTES]);
  return tag;
}

}  // namespace

std::string Datagram::seal(const Key& key, Address sender, LinkSlice slice) {
  PSET_ASSERT(!slice.bytes.empty() && slice.bytes.size() <= kMaxSliceBytes);
  std::string packet(sizeof(Tag), '\0');
  append_fixed(packet, sender.value);
  append_fixed(packet, slice.offset);
  packet += slice.bytes;
  std::ranges::copy(tag_of(key, packet), packet.begin());
  return packet;
}

std::optional<Datagram> Datagram::read(std::string_view packet) {
  const bool fits = packet.size() > kHeaderBytes && packet.size() <= kHeaderBytes + kMaxSliceBytes;
  return fits ? std::optional(Datagram(packet)) : std::nullopt;
}

Address Datagram::claimed_sender() const {
  return Address(load_fixed<uint64_t>(packet_, kSenderAt));
}

std::optional<LinkSlice> Datagram::open(const Key& key) const {
  const Tag tag = tag_of(key, packet_);
  if (sodium_memcmp(tag.data(), packet_.data(), tag.size()) != 0) return std::nullopt;
  return LinkSlice{load_fixed<uint64_t>(packet_, kOffsetAt), packet_.substr(kHeaderBytes)};
}

}  // namespace pset
