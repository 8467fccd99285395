#include "node/trial.hpp"

#include <algorithm>
#include <utility>

namespace pset {
namespace {

constexpr int kFewestRounds = 48;  // longer than any one outage that is ridden out
constexpr int kMostRounds = 2 * kFewestRounds;
constexpr int kFewestSlowEchoes = 6;
constexpr double kGrayShare = 0.25;  // of echoes
constexpr double kTimesThePeers = 10;
// A successor would be as slow as a coordinator that works for over one part of the time in so
// many.
constexpr int kBusyPart = 10;

}  // namespace

Trial::Trial(NodeId coordinator, std::vector<NodeId> peers)
    : coordinator_(coordinator), peers_(std::move(peers)) {
  to_coordinator_[coordinator].works = true;
}

NodeId Trial::begin_round() {
  std::vector<NodeId> hops{coordinator_};
  for (const NodeId peer : peers_) {
    Path& path = to_peers_[peer];
    ++path.sent;
    if (path.works) hops.push_back(peer);
  }
  const NodeId hop = hops[rounds_++ % hops.size()];
  ++to_coordinator_[hop].sent;
  return hop;
}

void Trial::note_answer(Paths& paths, NodeId first_hop, bool prompt) {
  const auto found = paths.find(first_hop);
  if (found == paths.end()) return;
  Path& path = found->second;
  path.works = true;
  if (prompt && path.prompt < path.sent) ++path.prompt;
}

void Trial::peer_answered(NodeId peer, bool prompt) { note_answer(to_peers_, peer, prompt); }

void Trial::coordinator_answered(Time now, NodeId first_hop, bool prompt, Duration worked) {
  note_answer(to_coordinator_, first_hop, prompt);
  last_ = {now, std::max(last_.worked, worked)};
  if (!first_) first_ = last_;
}

bool Trial::has_reached_coordinator(NodeId first_hop) const {
  return to_coordinator_.at(first_hop).works;
}

// Of the paths that work. The worst is left out, as one bad link or one gray peer.
Trial::Path Trial::sum(const Paths& paths, size_t fewest_kept) {
  std::vector<Path> working;
  for (const auto& [hop, path] : paths) {
    if (path.works) working.push_back(path);
  }
  std::ranges::sort(working, {}, &Path::slow_share);
  if (working.size() > fewest_kept) working.pop_back();
  Path all;
  for (const Path& path : working) all = {all.sent + path.sent, all.prompt + path.prompt, true};
  return all;
}

bool Trial::finds_gray() const {
  if (rounds_ < kFewestRounds || !first_) return false;
  if (kBusyPart * (last_.worked - first_->worked) >= last_.at - first_->at) return false;
  const Path own = sum(to_coordinator_, 0);
  const Path others = sum(to_peers_, 2);
  return others.works && own.sent - own.prompt >= kFewestSlowEchoes &&
         own.slow_share() >= std::max(kGrayShare, kTimesThePeers * others.slow_share());
}

bool Trial::is_over() const { return rounds_ >= kMostRounds; }

}  // namespace pset
