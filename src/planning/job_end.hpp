// The coordinator's part in the job's end and its one status: see directory/job_status.hpp.
#pragma once

#include "directory/directory.hpp"

namespace pset {

// Whether this end has any effect on a job whose end is provisional. A repeated end has none.
[[nodiscard]] bool changes_pending_end(const End& end, const Directory& directory);

// The change that ends the job, or that this end makes to its provisional one.
[[nodiscard]] Result<Change> plan_end(End end, const EndCaller& caller, const Directory& directory);

// What a node's word on its supervisors does to the status. The node must be below kMaxNodes.
[[nodiscard]] StatusChange plan_supervision(const Request& request, const Supervision& word,
                                            const Directory& directory);

// The change that ends the job with 75, if nobody is left to work and some world's last attempt has
// asked for a requeue. It must come in the entry in which the last process departs, since signalled
// daemons stay no longer.
[[nodiscard]] std::optional<Change> plan_requeue(const Directory& directory);

// The job's end, if the end that this world has just had calls for it.
[[nodiscard]] std::optional<End> end_after(const std::string& world, const Directory& directory);

}  // namespace pset
