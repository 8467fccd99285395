// The coordinator's part in the job's end and its one status: see directory/job_status.hpp.
#pragma once

#include "directory/directory.hpp"

namespace pset {

// The change that ends the job, or that cuts its provisional end short.
[[nodiscard]] Result<Change> plan_end(End end, const EndCaller& caller, const Directory& directory);

// What a node's word on its supervisors does to the status. The node must be below kMaxNodes.
[[nodiscard]] StatusChange plan_supervision(const Request& request, const Supervision& word,
                                            const Directory& directory);

// The job's end, if the end that this world has just had calls for it.
[[nodiscard]] std::optional<End> end_after(const std::string& world, const Directory& directory);

}  // namespace pset
