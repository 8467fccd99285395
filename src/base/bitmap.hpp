// A set of seats, one bit each. Merging two is an OR, so hearing a reply twice does no harm.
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
  [[nodiscard]] bool test(NodeId node) const;
  [[nodiscard]] uint32_t count() const;
  [[nodiscard]] bool empty() const { return bytes_.empty(); }

  // ORs `other` in. True if that set any bit.
  bool merge(const Bitmap& other);
  [[nodiscard]] Bitmap operator&(const Bitmap& other) const;
  [[nodiscard]] Bitmap operator-(const Bitmap& other) const;
  bool operator==(const Bitmap&) const = default;

  // Calls `visit(NodeId)` in rising order.
  template <class Visit>
  void for_each(Visit visit) const {
    for (uint32_t position = 0; position < bytes_.size(); ++position) {
      for (unsigned bits = static_cast<uint8_t>(bytes_[position]); bits != 0; bits &= bits - 1) {
        visit(NodeId(position * 8 + std::countr_zero(bits)));
      }
    }
  }

  [[nodiscard]] bool valid() const {
    return bytes_.size() <= kMaxNodes / 8 && (bytes_.empty() || bytes_.back() != 0);
  }
  PSET_FIELDS(bytes_)

 private:
  void trim();

  std::string bytes_;  // never ends in a zero byte
};

}  // namespace pset
