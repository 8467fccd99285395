// Tells the changes that concern only a few sets from those that may concern the whole job.
#pragma once

#include "directory/change.hpp"

namespace pset {

// Whether the change matters only to the sets that it names, to the processes that depart in it,
// and to the senders of the requests that it answers. A change with any other part, such as an
// attach or the job's end, may matter to everybody. So may one with a field that is added later.
[[nodiscard]] bool is_confined(const Change& change);

}  // namespace pset
