// Reads one part of an encoded batch, and skips the rest. An entry may have 20,000 attaches or
// thousands of sets, and every call that looks back through the log would pay for all of them.
#pragma once

#include <string_view>

#include "directory/change.hpp"

namespace pset {

// Its changes, each still encoded. A Change is large, so a reader that decodes them one at a time
// keeps to memory that is in the cache.
[[nodiscard]] Result<std::vector<std::string_view>> split_batch(std::string_view batch);
// A batch with a change for each thing that the whole one did to this name, and nothing else.
[[nodiscard]] Result<Batch> decode_versions_of(std::string_view name, std::string_view batch);
// Whether it has the request's outcome.
[[nodiscard]] Result<bool> settles(std::string_view batch, const Request& request);

}  // namespace pset
