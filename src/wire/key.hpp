// The secret that a job's daemons share.
#pragma once

#include <array>
#include <filesystem>
#include <string_view>

#include "base/result.hpp"

namespace pset {

constexpr size_t kMinKeyFileBytes = 16;
constexpr size_t kMaxKeyFileBytes = 4096;

struct Key {
  std::array<unsigned char, 32> bytes{};
  bool operator==(const Key&) const = default;
};

[[nodiscard]] Key derive_key(std::string_view secret);

// ~/.pset/key
[[nodiscard]] Result<std::filesystem::path> default_key_path();

// Refuses a file that is another user's, open to others, too short or too long.
[[nodiscard]] Result<Key> load_key(const std::string& path);
// The same, but a missing one is made, with its directory; any number of daemons that race to make
// it get the same key.
[[nodiscard]] Result<Key> load_or_create_key(const std::filesystem::path& path);

// From the system's generator; never 0.
[[nodiscard]] uint64_t random_id();

}  // namespace pset
