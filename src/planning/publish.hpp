// Checks a publish, and works out the versions that it makes.
#pragma once

#include "planning/spares.hpp"
#include "planning/startup.hpp"

namespace pset {

// The change's `sets`, `enlisted` and `released`, or why nothing changes.
//
// Edits apply in order, and all those of one set make one version. Conditions speak of the versions
// before the publish; a set that the publish itself creates is named with version 0, or with the
// version that it is about to get.
[[nodiscard]] Result<Change> plan_publish(const Publish& publish, const Directory& directory,
                                          const Startup& startup, SparePicker& spares,
                                          Effort& spent);

}  // namespace pset
