// What a message that may be long in coming is about. Short messages overtake such a one, so both
// ends go by its topic: the sender queues no second copy, and the receiver asks for none.
#pragma once

#include <cstdint>

namespace pset {

struct Topic {
  enum class Kind : uint8_t {
    kEntries,   // by the first one's index
    kSnapshot,  // by the part's number
    kRefill,    // entries or archive for a disk, by the index that they follow
    kLoan,      // by the same
    kParcel     // by its number
  };
  static constexpr int kNumberBits = 61;

  Kind kind = Kind::kEntries;
  uint64_t number = 0;

  [[nodiscard]] uint64_t packed() const {
    return static_cast<uint64_t>(kind) << kNumberBits | number % (uint64_t{1} << kNumberBits);
  }
  [[nodiscard]] static Topic unpacked(uint64_t bits) {
    return {static_cast<Kind>(bits >> kNumberBits), bits % (uint64_t{1} << kNumberBits)};
  }
};

}  // namespace pset
