#include "check/situation.hpp"

#include <map>

namespace pset::drill {
namespace {

// Above this, TCP itself stalls for seconds.
constexpr double kCripplingLoss = 0.1;

enum Role : uint8_t { kChosen = 1, kOther = 2 };
using Roles = std::vector<uint8_t>;  // one node's, for each cut

bool blocks(const Fault& cut, uint8_t from, uint8_t to) {
  const bool inward = (from & kOther) != 0 && (to & kChosen) != 0;
  const bool outward = (from & kChosen) != 0 && (to & kOther) != 0;
  return (inward && cut.direction != Direction::kOut) ||
         (outward && cut.direction != Direction::kIn);
}

}  // namespace

Situation::Situation(const Job& job, const std::vector<const Fault*>& faults)
    : job_(job), nodes_(job.all_nodes) {
  std::vector<const Fault*> cuts;
  for (const Fault* fault : faults) {
    if (fault->kind == FaultKind::kCut) cuts.push_back(fault);
    if (fault->kind > FaultKind::kProcessFrozen) note(*fault);
  }
  divide(cuts);
}

void Situation::note(const Fault& fault) {
  for (const uint32_t target : fault.targets) {
    Node& node = nodes_[target];
    node.joined &= fault.kind != FaultKind::kNotJoined;
    node.dead |= fault.kind == FaultKind::kDaemonDead;
    node.frozen |= fault.kind == FaultKind::kDaemonFrozen;
    node.full_disk |= fault.kind == FaultKind::kFullDisk;
    if (fault.kind == FaultKind::kLoss) node.loss += static_cast<double>(fault.amount) / 1e6;
    if (fault.kind == FaultKind::kSlowDisk) {
      node.sync_delay = std::max(node.sync_delay, Nanos(fault.amount));
    }
  }
}

void Situation::divide(const std::vector<const Fault*>& cuts) {
  std::vector<Roles> roles(nodes_.size(), Roles(cuts.size()));
  for (size_t cut = 0; cut < cuts.size(); ++cut) {
    if (cuts[cut]->others.empty()) {
      for (Roles& own : roles) own[cut] = kOther;
    }
    for (const uint32_t node : cuts[cut]->targets) roles[node][cut] = kChosen;
    for (const uint32_t node : cuts[cut]->others) roles[node][cut] |= kOther;
  }
  std::map<Roles, uint32_t> sides;
  for (const Roles& own : roles)
    side_.push_back(sides.try_emplace(own, sides.size()).first->second);

  hears_.assign(sides.size(), std::vector<bool>(sides.size(), true));
  for (const auto& [to_roles, to] : sides) {
    for (const auto& [from_roles, from] : sides) {
      for (size_t cut = 0; cut < cuts.size(); ++cut) {
        if (blocks(*cuts[cut], from_roles[cut], to_roles[cut])) hears_[to][from] = false;
      }
    }
  }
}

bool Situation::works(uint32_t node) const {
  const Node& state = nodes_[node];
  return state.runs() && !state.full_disk && state.loss <= kCripplingLoss;
}

std::vector<uint32_t> Situation::count_neighbours(
    const std::function<bool(uint32_t)>& counts) const {
  std::vector<uint32_t> on_side(hears_.size());
  for (uint32_t node = 0; node < nodes_.size(); ++node) on_side[side_[node]] += counts(node);
  std::vector<uint32_t> by_side(hears_.size());
  for (size_t one = 0; one < hears_.size(); ++one) {
    for (size_t other = 0; other < hears_.size(); ++other) {
      if (hears_[one][other] && hears_[other][one]) by_side[one] += on_side[other];
    }
  }
  std::vector<uint32_t> neighbours(nodes_.size());
  for (uint32_t node = 0; node < nodes_.size(); ++node) {
    const uint32_t side = side_[node];
    neighbours[node] = by_side[side] + (counts(node) && !hears_[side][side] ? 1 : 0);
  }
  return neighbours;
}

std::vector<bool> Situation::reaches_majority() const {
  const std::vector<uint32_t> neighbours =
      count_neighbours([&](uint32_t node) { return works(node); });
  std::vector<bool> result(nodes_.size());
  const uint32_t joined = std::ranges::count(nodes_, true, &Node::joined);
  for (uint32_t node = 0; node < nodes_.size(); ++node) {
    result[node] = works(node) && neighbours[node] * 2 > joined;
  }
  return result;
}

std::vector<bool> Situation::in_minority() const {
  const size_t sides = hears_.size();
  std::vector<uint32_t> founders(sides);
  std::vector<uint32_t> joiners(sides);
  for (uint32_t node = 0; node < nodes_.size(); ++node) {
    (node < job_.cluster.first_nodes() ? founders : joiners)[side_[node]] += nodes_[node].runs();
  }
  auto path = hears_;
  for (size_t via = 0; via < sides; ++via) {
    path[via][via] = true;
    if (founders[via] + joiners[via] == 0) continue;
    for (size_t to = 0; to < sides; ++to) {
      for (size_t from = 0; path[to][via] && from < sides; ++from) {
        if (path[via][from]) path[to][from] = true;
      }
    }
  }
  // The roster that suits a side best has seats for its own joiners and for no others.
  std::vector<int64_t> lead(sides, -int64_t{job_.cluster.first_nodes()});
  for (size_t one = 0; one < sides; ++one) {
    for (size_t other = 0; other < sides; ++other) {
      if (path[one][other] && path[other][one]) lead[one] += 2 * founders[other] + joiners[other];
    }
  }
  std::vector<bool> result(nodes_.size());
  for (uint32_t node = 0; node < nodes_.size(); ++node) {
    result[node] = nodes_[node].runs() && lead[side_[node]] <= 0;
  }
  return result;
}

}  // namespace pset::drill
