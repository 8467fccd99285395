#include "wire/frames.hpp"

#include <cstring>

#include "base/fixed.hpp"
#include "wire/sodium.hpp"

namespace pset {
namespace {

using Tag = std::array<char, crypto_shorthash_siphashx24_BYTES>;
constexpr size_t kTagAt = 4;
constexpr int kLengthBits = 30;  // the kind has the other two
static_assert(kTagAt + sizeof(Tag) == kFrameHeaderBytes);

// SipHash is a pseudorandom function, so the tag tells nothing of the digest.
Tag tag_of(const Key& key, uint64_t number, const Digest& digest, FrameKind kind) {
  std::array<char, sizeof number + sizeof digest> text;
  store_fixed(text.data(), number << 2 | static_cast<uint64_t>(kind));
  std::memcpy(&text[sizeof number], digest.data(), digest.size());
  Tag tag;
  crypto_shorthash_siphashx24(reinterpret_cast<unsigned char*>(tag.data()),
                              as_bytes({text.data(), text.size()}), text.size(), key.bytes.data());
  return tag;
}

}  // namespace

void FrameWriter::append_header(std::string& output, size_t size, const Digest& digest,
                                FrameKind kind) {
  PSET_ASSERT(size <= kMaxFrameBytes);
  const Tag tag = tag_of(key_, count_++, digest, kind);
  append_fixed(output, static_cast<uint32_t>(size) | static_cast<uint32_t>(kind) << kLengthBits);
  output.append(tag.data(), tag.size());
}

Result<std::optional<Frame>> FrameReader::take(std::string_view& input, const Digester& digester) {
  if (input.size() < kFrameHeaderBytes) return std::nullopt;
  const auto kind = static_cast<FrameKind>(load_fixed<uint32_t>(input) >> kLengthBits);
  const uint32_t length = load_fixed<uint32_t>(input) % (1U << kLengthBits);
  if (length > kMaxFrameBytes) {
    return fail(PSET_BAD_ARGUMENT, "a frame of {} bytes is over the limit of {}", length,
                kMaxFrameBytes);
  }
  if (input.size() < kFrameHeaderBytes + length) return std::nullopt;

  const std::string_view body = input.substr(kFrameHeaderBytes, length);
  const Frame frame{body, digester(body), kind};
  const Tag tag = tag_of(key_, count_++, frame.digest, kind);
  if (sodium_memcmp(tag.data(), &input[kTagAt], tag.size()) != 0) {
    return fail(PSET_BAD_ARGUMENT, "a frame has a wrong tag");
  }
  input.remove_prefix(kFrameHeaderBytes + length);
  return frame;
}

}  // namespace pset
