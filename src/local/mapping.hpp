// Memory shared through an anonymous file, which vanishes with its last user.
#pragma once

#include <cstddef>

#include "base/descriptor.hpp"

namespace pset {

// Sparse and zero-filled. Its size is sealed, so no peer can make an access to it fault.
[[nodiscard]] Result<Descriptor> create_memory(const char* name, size_t size);

class Mapping {
 public:
  enum class Access : uint8_t { kRead, kWrite };

  // Fails if the file is not `size` bytes long.
  [[nodiscard]] static Result<Mapping> map(int file, size_t size, Access access);
  Mapping(Mapping&& other) noexcept
      : address_(std::exchange(other.address_, nullptr)), size_(other.size_) {}
  Mapping& operator=(Mapping&&) = delete;
  ~Mapping();

  // Shows another file, read-only, at the same address. Other threads may be reading meanwhile.
  [[nodiscard]] Result<> replace(int file);

  template <class Layout>
  [[nodiscard]] Layout& as() const {
    return *static_cast<Layout*>(address_);
  }

 private:
  Mapping(void* address, size_t size) : address_(address), size_(size) {}

  void* address_;
  size_t size_;
};

}  // namespace pset
