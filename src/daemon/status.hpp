// What a daemon says about itself.
#pragma once

#include "local/admin.hpp"
#include "node/node.hpp"

namespace pset {

void add_node_status(admin::Status& status, const Node& node, Time now, bool with_roster);

}  // namespace pset
