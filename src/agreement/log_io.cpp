#include "agreement/log_io.hpp"

namespace pset {

Result<SnapshotPointer> LogReader::read_whole_snapshot() {
  SnapshotParts parts;
  while (parts.empty() || parts.size() < parts.front().count) {
    Result<SnapshotPart> part = read_snapshot(parts.size());
    if (!part) return tl::unexpected(part.error());
    parts.push_back(*std::move(part));
  }
  return join(parts);
}

}  // namespace pset
