// What a launcher does once, before it deals with the job.
#pragma once

#include "base/descriptor.hpp"
#include "launch/policy/options.hpp"

namespace pset::launch {

// Models need a huge `ulimit -s`. Each of our threads would reserve that, and a heap of 64 MiB, out
// of a `ulimit -v`.
void keep_threads_small();

// Returns the lock that makes this the node's only launcher. A fence has one part for each node.
[[nodiscard]] Result<Descriptor> claim_node(const Plan& plan);

// Returns the recording of our input. Its lock is for writing output.
[[nodiscard]] Result<Descriptor> open_shared_file(const Plan& plan);

}  // namespace pset::launch
