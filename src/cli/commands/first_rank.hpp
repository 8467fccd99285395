// Where a node's slots begin in the layout: after those of all nodes before it, whatever their
// sizes.
#pragma once

#include <filesystem>

#include "local/admin.hpp"

namespace pset::cli {

// Tells the job of this node's slots, and waits until the earlier nodes have told of theirs. A node
// that takes half of the start-up limit counts as one of this size, so that the others still attach
// in time. `status` is that of the daemon in `dir`, which has a seat, and may be gone for
// `patience`.
[[nodiscard]] uint32_t agree_on_first_rank(const std::filesystem::path& dir, admin::Status status,
                                           uint32_t slots, const Layout& layout, Duration patience);

}  // namespace pset::cli
