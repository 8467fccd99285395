// DIR/admin.sock. A connection carries one request, ended by closing that direction, and then one
// reply.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/descriptor.hpp"
#include "base/ids.hpp"

namespace pset::admin {

constexpr const char* kSocketName = "admin.sock";
constexpr size_t kMaxMessageBytes = size_t{64} << 20;

// Both messages begin with `banner`, and it gives the rest of the reply. `dir` is for errors. The
// call fails at once, with PSET_SUPERSEDED, when `cancel` is readable.
[[nodiscard]] Result<std::string> exchange(Descriptor socket, const std::filesystem::path& dir,
                                           std::string_view banner, std::string_view request,
                                           Duration timeout, int cancel = -1);

}  // namespace pset::admin
