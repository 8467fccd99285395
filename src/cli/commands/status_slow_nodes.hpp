// The lines of `pset status` that name slow nodes.
#pragma once

#include "cli/output.hpp"
#include "local/admin.hpp"

namespace pset::cli {

// Those of the status's worlds that are running. The status must have the roster.
[[nodiscard]] Json describe_slow_nodes(const admin::Status& status);
// A line's text for each, without its label.
[[nodiscard]] std::vector<std::string> render_slow_nodes(const Json& nodes);

}  // namespace pset::cli
