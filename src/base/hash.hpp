// Checksums and digests that need no secret.
#pragma once

#include <cstdint>
#include <string_view>

namespace pset {

[[nodiscard]] uint64_t hash_bytes(std::string_view bytes, uint64_t seed = 0);
[[nodiscard]] uint64_t hash_number(uint64_t number, uint64_t seed = 0);

}  // namespace pset
