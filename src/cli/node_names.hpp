// From the words that users type to seats of the roster, and from seats to their hosts' names.
#pragma once

#include <string>
#include <vector>

#include "local/admin.hpp"

namespace pset::cli {

// Seats named by number ("3", "0-15"), by host ("nid[001-004]", with or without a port or a domain)
// or by address. A host that was retired and has joined again under its name means its present
// seat. A word that could mean two seats is refused.
[[nodiscard]] Bitmap find_nodes(const std::vector<admin::Seat>& roster,
                                const std::vector<std::string>& words);
[[nodiscard]] std::vector<std::string> hosts_of(const std::vector<admin::Seat>& roster,
                                                const Bitmap& nodes);

}  // namespace pset::cli
