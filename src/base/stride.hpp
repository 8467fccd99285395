// A walk that visits every number below a size once, and never lingers in one part of the range.
#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>

namespace pset {

// The step of that walk, to be taken modulo `size`.
[[nodiscard]] constexpr uint32_t scattering_stride(uint32_t size) {
  uint32_t stride = std::max(1U, size * 408 / 985);  // the square root of two, less one
  while (size > 0 && std::gcd(stride, size) != 1) ++stride;
  return stride;
}

}  // namespace pset
