// A set of seats, one bit each. Merging two is an OR, so hearing a reply twice does no harm.
// Only the bytes from the first seat to the last are kept, so a daemon's own bit, or a rack's,
// costs the same in a job of any size. Seats that lie far apart are written as runs.
#pragma once

#include <bit>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.hpp"
#include "base/ids.hpp"

namespace pset {

class Bitmap {
 public:
  // Either the bytes, or the runs.
  struct Encoded {
    std::optional<std::string> bytes;  // never end in a zero byte
    std::optional<uint32_t> first;     // so many zero bytes come before them
    std::vector<uint32_t> runs;        // so many seats are out, so many in, and so on

    [[nodiscard]] bool valid() const;
    PSET_FIELDS(bytes, first, runs)
  };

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
  Bitmap& operator^=(const Bitmap& other);
  bool operator==(const Bitmap& other) const = default;

  // Calls `visit(NodeId)` in rising order.
  template <class Visit>
  void for_each(Visit visit) const {
    for (uint32_t position = 0; position < bytes_.size(); ++position) {
      for (unsigned bits = static_cast<uint8_t>(bytes_[position]); bits != 0; bits &= bits - 1) {
        visit(NodeId((first_ + position) * 8 + std::countr_zero(bits)));
      }
    }
  }

  [[nodiscard]] Encoded encoded() const;
  [[nodiscard]] static Bitmap decoded(Encoded encoded);

 private:
  template <class Combine>
  void combine(const Bitmap& other, Combine combine);
  [[nodiscard]] uint32_t end() const { return first_ + bytes_.size(); }
  // Nothing if there would be more than `most` numbers.
  [[nodiscard]] std::optional<std::vector<uint32_t>> runs(size_t most) const;
  void set_range(uint32_t from, uint32_t to);
  void cover(uint32_t from, uint32_t to);
  void trim();

  std::string bytes_;   // never begins or ends with a zero byte
  uint32_t first_ = 0;  // so many zero bytes come before them
};

}  // namespace pset
