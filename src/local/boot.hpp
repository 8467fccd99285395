// Which boot of which machine this process runs under.
#pragma once

#include "directory/request.hpp"

namespace pset {

// From the kernel; 0 if it won't say. $PSET_BOOT_ID stands in for it, so that a rig whose nodes
// share one kernel can reboot one.
[[nodiscard]] BootId read_boot_id();

}  // namespace pset
