// What a node's processes are told of an entry.
#pragma once

#include "local/messages.hpp"
#include "node/node.hpp"

namespace pset {

[[nodiscard]] EntryMark mark_of(const Entry& entry);

// `batch` is the entry's, decoded.
[[nodiscard]] News to_news(const Node& node, Index index, const Entry& entry, const Batch& batch);

}  // namespace pset
