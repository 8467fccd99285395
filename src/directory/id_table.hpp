// A value for each process id. It grows by pages, so it never moves, and ids that have never been
// written take next to no room.
#pragma once

#include <vector>

#include "base/ids.hpp"

namespace pset {

template <class Value>
class IdTable {
 public:
  // The default value if it has never been written.
  [[nodiscard]] Value get(ProcessId id) const {
    const size_t page = id.value / kPageSize;
    if (page >= pages_.size() || pages_[page].empty()) return Value();
    return pages_[page][id.value % kPageSize];
  }

  // The caller bounds the id.
  Value& operator[](ProcessId id) {
    const size_t page = id.value / kPageSize;
    if (page >= pages_.size() || pages_[page].empty()) [[unlikely]]
      add_page(page);
    return pages_[page][id.value % kPageSize];
  }

 private:
  static constexpr size_t kPageSize = 256;

  void add_page(size_t page) {
    if (page >= pages_.size()) pages_.resize(page + 1);
    pages_[page].resize(kPageSize);
  }

  std::vector<std::vector<Value>> pages_;
};

}  // namespace pset
