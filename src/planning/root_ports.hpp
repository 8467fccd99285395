// Chooses the port on which each declared world's rank 0 may listen. Worlds share nodes, and two
// with one port would reach each other's ranks.
#pragma once

#include "directory/directory.hpp"

namespace pset {

// Fills in Met::root_port for each attempt that these meetings begin. It is drawn from `wall_time`,
// and is never the port of another world on that node, nor of the world's last attempt. That also
// holds with the lowest bit flipped, which launchers do if their daemon has the port.
void choose_root_ports(std::vector<Met>& meetings, const Directory& directory, Duration wall_time);

}  // namespace pset
