// The layout as users write it, in TOML. It is a library of its own, so that libpset does without
// toml++.
#pragma once

#include <string_view>

#include "directory/layout.hpp"

namespace pset {

// A layout that passes check_layout, or an error that begins with "FILE:LINE: KEY:".
[[nodiscard]] Result<Layout> parse_layout(std::string_view text, std::string_view file_name);

}  // namespace pset
