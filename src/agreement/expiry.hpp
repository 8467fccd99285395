// The coordinator's count of how long each voter has not answered at all, and its choice of the
// seats to give up for that. It only ever asks: a seat expires when a roster change says so.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "agreement/roster.hpp"
#include "agreement/wave.hpp"

namespace pset {

class Expiry {
 public:
  // `settings` must outlive it.
  Expiry(const Settings& settings, Time now) : settings_(settings), beat_at_(now) {}

  // Goes on from the last coordinator's longest().
  void inherit(const std::vector<Lapse>& silences);
  void heard(const Bitmap& alive) { heard_.merge(alive); }
  // A routine beat goes out. Time counts only while a majority is in good standing, which it is
  // not during a restart or a recovery.
  void beat(Time now, const Roster& roster, const Bitmap& standing);
  // Every count starts again.
  void reset() { silent_for_.clear(); }

  // As many as the roster can spare of those that are `eligible`, the longest silent first.
  [[nodiscard]] Bitmap due(const Roster& roster, const std::function<bool(NodeId)>& eligible) const;
  // A few counts for a successor, so that seats expire even if coordinators don't last.
  [[nodiscard]] std::vector<Lapse> longest(const Roster& roster) const;

  // Now and then, the next seat that has expired and whose host has no other. Its daemon may be
  // back, and know only nodes that have gone since.
  [[nodiscard]] std::optional<Address> take_call(Time now, const Roster& roster);

 private:
  [[nodiscard]] std::vector<Lapse> silent_at_least(Duration least, const Roster& roster) const;

  const Settings& settings_;
  Time beat_at_;
  Bitmap heard_;  // since the last beat
  std::map<NodeId, Duration> silent_for_;
  Time called_at_ = beat_at_;
  NodeId called_;
};

}  // namespace pset
