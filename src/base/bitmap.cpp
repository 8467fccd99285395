#include "base/bitmap.hpp"

#include <algorithm>
#include <cstring>
#include <numeric>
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

Bitmap& Bitmap::operator^=(const Bitmap& other) {
  if (other.empty()) return *this;
  cover(other.first_, other.end());
  combine(other, [](auto left, auto right) { return left ^ right; });
  trim();
  return *this;
}

bool Bitmap::Encoded::valid() const {
  if (!runs.empty()) {
    return !bytes && runs.size() % 2 == 0 &&
           std::accumulate(runs.begin(), runs.end(), uint64_t{0}) <= kMaxNodes;
  }
  return !bytes || bytes->empty() ||
         (first.value_or(0) + bytes->size() <= kMaxNodes / 8 && bytes->back() != 0);
}

// A run's two numbers take about three bytes.
Bitmap::Encoded Bitmap::encoded() const {
  if (empty()) return {};
  auto few = bytes_.size() > sizeof(uint64_t) ? runs(bytes_.size() / 2) : std::nullopt;
  return few ? Encoded{.runs = std::move(*few)} : Encoded{bytes_, first_};
}

Bitmap Bitmap::decoded(Encoded encoded) {
  Bitmap bitmap;
  if (encoded.bytes) {
    bitmap.bytes_ = std::move(*encoded.bytes);
    bitmap.first_ = encoded.first.value_or(0);
  } else if (const std::vector<uint32_t>& runs = encoded.runs; !runs.empty()) {
    bitmap.cover(runs.front() / 8, (std::accumulate(runs.begin(), runs.end(), 0U) + 7) / 8);
    for (uint32_t run = 0, seat = 0; run < runs.size(); run += 2) {
      const uint32_t from = seat + runs[run];
      seat = from + runs[run + 1];
      bitmap.set_range(from, seat);
    }
  }
  bitmap.trim();  // logs of formats 1 and 2 hold bitmaps that begin with zero bytes
  return bitmap;
}

std::optional<std::vector<uint32_t>> Bitmap::runs(size_t most) const {
  static_assert(std::endian::native == std::endian::little);
  std::vector<uint32_t> lengths;
  uint32_t last_edge = 0;
  uint64_t carry = 0;
  for (size_t position = 0; position <= bytes_.size(); position += 8) {
    uint64_t word = 0;
    std::memcpy(&word, bytes_.data() + position, std::min<size_t>(8, bytes_.size() - position));
    for (uint64_t edges = word ^ (word << 1 | carry); edges != 0; edges &= edges - 1) {
      if (lengths.size() == most) return std::nullopt;
      const uint32_t edge = (first_ + position) * 8 + std::countr_zero(edges);
      lengths.push_back(edge - std::exchange(last_edge, edge));
    }
    carry = word >> 63;
  }
  return lengths;
}

// The bytes must cover it.
void Bitmap::set_range(uint32_t from, uint32_t to) {
  for (; from < to && from % 8 != 0; ++from) bytes_[from / 8 - first_] |= bit_of(NodeId(from));
  for (; from < to && to % 8 != 0; --to) bytes_[to / 8 - first_] |= bit_of(NodeId(to - 1));
  if (from < to) std::fill_n(&bytes_[from / 8 - first_], (to - from) / 8, static_cast<char>(0xff));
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
