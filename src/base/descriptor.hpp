// A file descriptor that closes itself, and the error for a failed system call.
#pragma once

#include <unistd.h>

#include <cerrno>
#include <string_view>
#include <system_error>
#include <utility>

#include "base/result.hpp"

namespace pset {

class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(other.release()) {}
  Descriptor& operator=(Descriptor other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor() {
    if (number_ >= 0) ::close(number_);
  }

  [[nodiscard]] int get() const { return number_; }
  [[nodiscard]] int release() { return std::exchange(number_, -1); }
  explicit operator bool() const { return number_ >= 0; }

 private:
  int number_ = -1;
};

// "cannot <action>: <what errno says>".
[[nodiscard]] inline tl::unexpected<Error> fail_errno(std::string_view action,
                                                      pset_status status = PSET_SYSTEM_ERROR) {
  const std::error_code code(errno, std::generic_category());
  return fail(status, "cannot {}: {}", action, code.message());
}

}  // namespace pset
