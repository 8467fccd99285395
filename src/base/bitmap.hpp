// A set of seats, one bit each. Merging two is an OR, so hearing a reply twice does no harm.
// Only the bytes from the first seat to the last are kept, so a daemon's own bit, or a rack's,
// costs the same in a job of any size.
#pragma once

#include <bit>
#include <string>

#include "base/codec.hpp"
#include "base/ids.hpp"

namespace pset {

class Bitmap {
 public:
  void set(NodeId node);
  void clear(NodeId node);
  [[nodiscard]] bool test(NodeId node) const {
    const uint32_t position = node.value / 8 - first_;  // wraps if it is before them
    return position < bytes_.size() && (bytes_[position] >> node.value % 8 & 1) != 0;
  }
  [[nodiscard]] uint32_t count() const;
  [[nodiscard]] bool empty() const { return bytes_.empty(); }

  // ORs `other` in. True if that set any bit.
  bool merge(const Bitmap& other);
  [[nodiscard]] Bitmap operator&(const Bitmap& other) const;
  [[nodiscard]] Bitmap operator-(const Bitmap& other) const;
  bool operator==(const Bitmap& other) const;

  // Calls `visit(NodeId)` in rising order.
  template <class Visit>
  void for_each(Visit visit) const {
    for (uint32_t position = 0; position < bytes_.size(); ++position) {
      for (unsigned bits = static_cast<uint8_t>(bytes_[position]); bits != 0; bits &= bits - 1) {
        visit(NodeId((first_ + position) * 8 + std::countr_zero(bits)));
      }
    }
  }

  [[nodiscard]] bool valid() const {
    return first_ + bytes_.size() <= kMaxNodes / 8 && (bytes_.empty() || bytes_.back() != 0);
  }
  PSET_FIELDS(bytes_, first_)

 private:
  template <class Combine>
  void combine(const Bitmap& other, Combine combine);
  [[nodiscard]] uint32_t end() const { return first_ + bytes_.size(); }
  void cover(uint32_t from, uint32_t to);
  void trim();

  std::string bytes_;   // never ends in a zero byte
  uint32_t first_ = 0;  // so many zero bytes come before them
};

}  // namespace pset
