#include "wire/frames.hpp"

#include "base/fixed.hpp"
#include "wire/sodium.hpp"

namespace pset {
namespace {

using Tag = std::array<char, crypto_aead_chacha20poly1305_ABYTES>;
constexpr size_t kTagAt = 4;
static_assert(kTagAt + sizeof(Tag) == kFrameHeaderBytes);

// The body goes in as associated data: authenticated, with its length, but not encrypted.
Tag tag_of(const Key& key, uint64_t number, std::string_view body) {
  std::array<char, crypto_aead_chacha20poly1305_NPUBBYTES> nonce{};
  store_fixed(nonce.data(), number);
  Tag tag;
  crypto_aead_chacha20poly1305_encrypt(reinterpret_cast<unsigned char*>(tag.data()), nullptr,
                                       nullptr, 0, as_bytes(body), body.size(), nullptr,
                                       as_bytes({nonce.data(), nonce.size()}), key.bytes.data());
  return tag;
}

}  // namespace

void FrameWriter::append(std::string& output, std::string_view body) {
  PSET_ASSERT(body.size() <= kMaxFrameBytes);
  const Tag tag = tag_of(key_, count_++, body);
  append_fixed(output, static_cast<uint32_t>(body.size()));
  output.append(tag.data(), tag.size()).append(body);
}

Result<std::optional<std::string_view>> FrameReader::take(std::string_view& input) {
  if (input.size() < kFrameHeaderBytes) return std::nullopt;
  const auto length = load_fixed<uint32_t>(input);
  if (length > kMaxFrameBytes) {
    return fail(PSET_BAD_ARGUMENT, "a frame of {} bytes is over the limit of {}", length,
                kMaxFrameBytes);
  }
  if (input.size() < kFrameHeaderBytes + length) return std::nullopt;

  const std::string_view body = input.substr(kFrameHeaderBytes, length);
  const Tag tag = tag_of(key_, count_++, body);
  if (sodium_memcmp(tag.data(), &input[kTagAt], tag.size()) != 0) {
    return fail(PSET_BAD_ARGUMENT, "a frame has a wrong tag");
  }
  input.remove_prefix(kFrameHeaderBytes + length);
  return body;
}

}  // namespace pset
