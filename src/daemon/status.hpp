// What a daemon says about itself.
#pragma once

#include "local/admin.hpp"
#include "node/node.hpp"

namespace pset {

void add_node_status(admin::Status& status, const Node& node, Time now,
                     const admin::GetStatus& asked);

// As many as make a short turn of the loop.
[[nodiscard]] admin::Entries entries_after(Node& node, Index after);

}  // namespace pset
