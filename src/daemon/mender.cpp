#include "daemon/mender.hpp"

namespace pset {

void Mender::step(Node& node, Holes& holes) {
  while (std::optional<Stretch> hole = holes.wanted()) {
    if (hole->after != patch_.after || hole->through != patch_.through) patch_ = *std::move(hole);
    if (!gather(node)) return;
    holes.supply(std::exchange(patch_, {}));
  }
}

bool Mender::gather(Node& node) {
  if (node.applied() < patch_.through) return false;
  for (Index after = patch_.entries.empty() ? patch_.after : patch_.entries.back().index;
       after < patch_.through; after = patch_.entries.back().index) {
    Result<IndexedEntry> next = node.entry_after(after);
    if (!next) return next.error().status == PSET_NOT_FOUND;
    if (next->index > patch_.through) break;
    patch_.entries.push_back(*std::move(next));
  }
  return true;
}

}  // namespace pset
