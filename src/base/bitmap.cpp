#include "base/bitmap.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

namespace pset {
namespace {

char bit_of(NodeId node) { return static_cast<char>(1U << (node.value % 8)); }

}  // namespace

// Replaces each byte that both have by `combine(own, other's)`, a word at a time.
template <class Combine>
void Bitmap::combine(const Bitmap& other, Combine combine) {
  const uint32_t from = std::max(first_, other.first_);
  const uint32_t to = std::min(end(), other.end());
  if (from >= to) return;
  char* target = bytes_.data() + (from - first_);
  const char* source = other.bytes_.data() + (from - other.first_);
  size_t position = 0;
  for (; position + 8 <= to - from; position += 8) {
    uint64_t left = 0;
    uint64_t right = 0;
    std::memcpy(&left, target + position, 8);
    std::memcpy(&right, source + position, 8);
    left = combine(left, right);
    std::memcpy(target + position, &left, 8);
  }
  for (; position < to - from; ++position) {
    target[position] = static_cast<char>(combine(target[position], source[position]));
  }
}

void Bitmap::set(NodeId node) {
  PSET_ASSERT(node.value < kMaxNodes);
  cover(node.value / 8, node.value / 8 + 1);
  bytes_[node.value / 8 - first_] |= bit_of(node);
}

void Bitmap::clear(NodeId node) {
  if (!test(node)) return;
  bytes_[node.value / 8 - first_] ^= bit_of(node);
  trim();
}

uint32_t Bitmap::count() const {
  uint32_t total = 0;
  size_t position = 0;
  for (uint64_t word = 0; position + 8 <= bytes_.size(); position += 8) {
    std::memcpy(&word, bytes_.data() + position, 8);
    total += std::popcount(word);
  }
  for (; position < bytes_.size(); ++position) {
    total += std::popcount(static_cast<uint8_t>(bytes_[position]));
  }
  return total;
}

bool Bitmap::merge(const Bitmap& other) {
  if (other.empty()) return false;
  cover(other.first_, other.end());
  bool news = false;
  combine(other, [&](auto left, auto right) {
    news |= (right & ~left) != 0;
    return left | right;
  });
  return news;
}

Bitmap Bitmap::operator&(const Bitmap& other) const {
  Bitmap both;
  const uint32_t from = std::max(first_, other.first_);
  const uint32_t to = std::min(end(), other.end());
  if (from >= to) return both;
  both.first_ = from;
  both.bytes_.assign(bytes_, from - first_, to - from);
  both.combine(other, [](auto left, auto right) { return left & right; });
  both.trim();
  return both;
}

Bitmap Bitmap::operator-(const Bitmap& other) const {
  Bitmap rest = *this;
  rest.combine(other, [](auto left, auto right) { return left & ~right; });
  rest.trim();
  return rest;
}

// Logs of formats 1 and 2 hold bitmaps that begin with zero bytes.
bool Bitmap::operator==(const Bitmap& other) const {
  if (empty() || other.empty()) return empty() == other.empty();
  const size_t own = bytes_.find_first_not_of('\0');
  const size_t others = other.bytes_.find_first_not_of('\0');
  return end() == other.end() && bytes_.compare(own, std::string::npos, other.bytes_, others) == 0;
}

void Bitmap::cover(uint32_t from, uint32_t to) {
  if (empty()) first_ = from;
  if (from < first_) bytes_.insert(0, std::exchange(first_, from) - from, '\0');
  if (to > end()) bytes_.resize(to - first_);
}

void Bitmap::trim() {
  bytes_.erase(bytes_.find_last_not_of('\0') + 1);
  const size_t zeros = empty() ? 0 : bytes_.find_first_not_of('\0');
  bytes_.erase(0, zeros);
  first_ = empty() ? 0 : first_ + zeros;
}

}  // namespace pset
