#include "agreement/lapses.hpp"

#include <map>

namespace pset {

bool Lapses::Encoded::valid() const {
  size_t nodes = 0;
  for (const Group& group : groups) nodes += group.nodes.count();
  return groups.size() <= kMostLengths && nodes <= kMaxNodes;
}

Lapses::Encoded Lapses::encoded() const {
  std::map<Duration, Bitmap, std::greater<>> by_length;
  for (const Lapse& lapse : *this) by_length[lapse.length].set(lapse.node);
  std::vector<Group> groups;
  for (const auto& [length, nodes] : by_length) {
    if (groups.size() < kMostLengths) groups.emplace_back();
    groups.back().length = length;
    groups.back().nodes.merge(nodes);
  }
  return {std::move(groups)};
}

Lapses Lapses::decoded(const Encoded& encoded) {
  Lapses lapses;
  for (const Group& group : encoded.groups)
    group.nodes.for_each([&](NodeId node) { lapses.push_back({node, group.length}); });
  return lapses;
}

}  // namespace pset
