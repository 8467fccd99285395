// A datagram repeats a slice of a link's bytes: a tag, the sender's address, the slice's
// offset in the link, and the bytes. No I/O.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/ids.hpp"
#include "wire/key.hpp"

namespace pset {

// Some of the bytes that one end of a link has written. The handshake's first has the offset 0.
struct LinkSlice {
  uint64_t offset = 0;
  std::string_view bytes;
};

class Datagram {
 public:
  static constexpr size_t kHeaderBytes = 32;
  // The packet then has 1,260 bytes, which tunnels carry whole.
  static constexpr size_t kMaxSliceBytes = 1200;

  // `key` is the link's, for the sender's direction.
  [[nodiscard]] static std::string seal(const Key& key, Address sender, LinkSlice slice);
  // Nothing if the size is wrong. The result points into `packet`, and anybody may have made it.
  [[nodiscard]] static std::optional<Datagram> read(std::string_view packet);

  [[nodiscard]] Address claimed_sender() const;
  // Nothing unless it was sealed with that key.
  [[nodiscard]] std::optional<LinkSlice> open(const Key& key) const;

 private:
  explicit Datagram(std::string_view packet) : packet_(packet) {}

  std::string_view packet_;
};

}  // namespace pset
