// A value for each id. It grows by pages, so a value never moves, and ids that have never been
// written take next to no room.
#pragma once

#include <vector>

#include "base/codec.hpp"
#include "base/ids.hpp"

namespace pset {

template <class Value, class Id = ProcessId>
class IdTable {
 public:
  struct Cell {
    Id id;
    Value value{};
    [[nodiscard]] bool valid() const { return id.value <= kMaxProcessId; }
    PSET_FIELDS(id, value)
  };
  struct Encoded {
    std::vector<Cell> cells;
    PSET_FIELDS(cells)
  };

  // The default value if it has never been written.
  [[nodiscard]] const Value& get(Id id) const {
    const size_t book = id.value / kFanout / kFanout;
    if (book >= books_.size() || books_[book].empty()) return kDefault;
    const Page& page = books_[book][id.value / kFanout % kFanout];
    return page.empty() ? kDefault : page[id.value % kFanout];
  }

  // The caller bounds the id.
  Value& operator[](Id id) {
    const size_t book = id.value / kFanout / kFanout;
    if (book >= books_.size()) [[unlikely]]
      books_.resize(book + 1);
    return filled(filled(books_[book])[id.value / kFanout % kFanout])[id.value % kFanout];
  }

  // Calls `visit(Id, const Value&)` for each value that is not the default, in rising order.
  template <class Visit>
  void for_each(Visit visit) const {
    for (size_t book = 0; book < books_.size(); ++book) {
      for (size_t page = 0; page < books_[book].size(); ++page) {
        Id id((book * kFanout + page) * kFanout);
        for (const Value& value : books_[book][page]) {
          if (value != kDefault) visit(id, value);
          id = id.next();
        }
      }
    }
  }

  [[nodiscard]] Encoded encoded() const {
    Encoded encoded;
    for_each([&](Id id, const Value& value) { encoded.cells.push_back({id, value}); });
    return encoded;
  }
  [[nodiscard]] static IdTable decoded(Encoded encoded) {
    IdTable table;
    for (Cell& cell : encoded.cells) table[cell.id] = std::move(cell.value);
    return table;
  }

 private:
  static constexpr size_t kFanout = 256;
  static inline const Value kDefault{};
  using Page = std::vector<Value>;

  template <class Part>
  static std::vector<Part>& filled(std::vector<Part>& parts) {
    if (parts.empty()) [[unlikely]]
      parts.resize(kFanout);
    return parts;
  }

  std::vector<std::vector<Page>> books_;
};

}  // namespace pset
