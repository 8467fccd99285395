#include "component.hpp"

#include <algorithm>

namespace tidewater {
namespace {

Cells overlap(Cells a, Cells b) { return {std::max(a.begin, b.begin), std::min(a.end, b.end)}; }

}  // namespace

Component::Component(const pset::Result& meeting, const std::string& set_name, uint32_t process)
    : name(set_name) {
  const pset::Set set = meeting.view.set(set_name);
  if (set.size() == 0 || set.size() > kCells) {
    throw std::runtime_error(name + " must have 1 to " + std::to_string(kCells) + " ranks");
  }
  for (uint32_t i = 0; i < set.size(); ++i) {
    const auto peer = set.translate(i, meeting.set);
    if (!peer) throw std::runtime_error(name + " must be part of " + meeting.set.name());
    peers.push_back(*peer);
  }
  rank = set.rank(process);
  field.resize(cells().size());
}

Cells Component::cells_of(uint32_t of_rank, int64_t halo) const {
  const int64_t ranks = std::ssize(peers);
  return overlap({kCells * of_rank / ranks - halo, kCells * (of_rank + 1) / ranks + halo},
                 {0, kCells});
}

std::vector<double> redistribute(Communicator& communicator, const Component& from,
                                 std::span<const double> values, const Component& to,
                                 int64_t halo) {
  const Cells held = from.cells();
  for (uint32_t rank = 0; rank < to.peers.size(); ++rank) {
    const Cells part = overlap(held, to.cells_of(rank, halo));
    if (part.size() == 0) continue;
    communicator.send(to.peers[rank], values.subspan(part.begin - held.begin, part.size()));
  }

  const Cells wanted = to.cells(halo);
  std::vector<double> result(wanted.size());
  for (uint32_t rank = 0; rank < from.peers.size(); ++rank) {
    const Cells part = overlap(wanted, from.cells_of(rank));
    if (part.size() == 0) continue;
    communicator.receive(from.peers[rank],
                         std::span(result).subspan(part.begin - wanted.begin, part.size()));
  }
  return result;
}

}  // namespace tidewater
