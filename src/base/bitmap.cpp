#include "base/bitmap.hpp"

#include <algorithm>
#include <cstring>

namespace pset {
namespace {

char bit_of(NodeId node) { return static_cast<char>(1U << (node.value % 8)); }

// Replaces `into` by `combine(into, from)` over their common length, a word at a time.
template <class Combine>
void combine_words(std::string& into, const std::string& from, Combine combine) {
  const size_t length = std::min(into.size(), from.size());
  char* target = into.data();
  const char* source = from.data();
  size_t position = 0;
  for (; position + 8 <= length; position += 8) {
    uint64_t left = 0;
    uint64_t right = 0;
    std::memcpy(&left, target + position, 8);
    std::memcpy(&right, source + position, 8);
    left = combine(left, right);
    std::memcpy(target + position, &left, 8);
  }
  for (; position < length; ++position) {
    target[position] = static_cast<char>(combine(target[position], source[position]));
  }
}

}  // namespace

void Bitmap::set(NodeId node) {
  PSET_ASSERT(node.value < kMaxNodes);
  if (node.value / 8 >= bytes_.size()) bytes_.resize(node.value / 8 + 1);
  bytes_[node.value / 8] |= bit_of(node);
}

void Bitmap::clear(NodeId node) {
  if (!test(node)) return;
  bytes_[node.value / 8] ^= bit_of(node);
  trim();
}

bool Bitmap::test(NodeId node) const {
  return node.value / 8 < bytes_.size() && (bytes_[node.value / 8] & bit_of(node)) != 0;
}

uint32_t Bitmap::count() const {
  uint32_t total = 0;
  for (const char byte : bytes_) total += std::popcount(static_cast<uint8_t>(byte));
  return total;
}

bool Bitmap::merge(const Bitmap& other) {
  if (other.bytes_.size() > bytes_.size()) bytes_.resize(other.bytes_.size());
  bool news = false;
  combine_words(bytes_, other.bytes_, [&](auto left, auto right) {
    news |= (right & ~left) != 0;
    return left | right;
  });
  return news;
}

Bitmap Bitmap::operator&(const Bitmap& other) const {
  Bitmap both = *this;
  both.bytes_.resize(std::min(bytes_.size(), other.bytes_.size()));
  combine_words(both.bytes_, other.bytes_, [](auto left, auto right) { return left & right; });
  both.trim();
  return both;
}

Bitmap Bitmap::operator-(const Bitmap& other) const {
  Bitmap rest = *this;
  combine_words(rest.bytes_, other.bytes_, [](auto left, auto right) { return left & ~right; });
  rest.trim();
  return rest;
}

void Bitmap::trim() { bytes_.erase(bytes_.find_last_not_of('\0') + 1); }

}  // namespace pset
