// The one place that decides whether a death is published, and when. It lives for one term.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "agreement/membership.hpp"
#include "detector/burst.hpp"
#include "detector/evidence.hpp"
#include "detector/lost_nodes.hpp"
#include "detector/silence.hpp"
#include "directory/directory.hpp"

namespace pset {

struct Verdicts {
  std::vector<Death> deaths;
  std::vector<NodeId> nodes;  // all of whose processes go
  Time since;                 // when the first of all these was reported, or found dead
  Duration silence{};         // the longest for which one of the nodes had been unheard by then
};

class Judge {
 public:
  // All three must outlive it.
  Judge(const Membership& membership, const Directory& directory, Patience& patience, Term term,
        Time now);

  // Goes on from the last coordinator's beat, which is `age` old.
  void inherit(const Bulletin& last, Duration age) {
    silence_.inherit(last.lapses, last.late, age);
  }
  void inherit(const Outage& outage) { evidence_.inherit(outage); }
  // Takes replies to this term's waves, each only when it is new.
  void heard(const Tally& fresh) { silence_.heard(fresh); }
  void add(Time now, const Testimony& testimony) { evidence_.add(now, testimony); }
  // A daemon's word on one of its processes. It may be repeated.
  void add(Time now, const Death& death);
  // The job is about to end, and its status depends on the deaths that are known.
  void hasten(Time now) { burst_.hasten(now); }

  // A routine beat goes out.
  void beat(Time now, bool has_quorum);
  void backed(Time now, Time started);
  // The detector's part of any beat.
  [[nodiscard]] Bulletin bulletin() const;
  [[nodiscard]] const Silence& silence() const { return silence_; }

  // Only while no round is under way, so that the directory shows what came of the last verdicts.
  void begin_turn() { burst_.end_round(); }
  [[nodiscard]] std::optional<Verdicts> take_verdicts(Time now);
  // Those verdicts wait for a routine beat from this time on.
  [[nodiscard]] Time beat_after() const { return beat_after_; }
  [[nodiscard]] Time deadline(Time now) const {
    return std::min(deaths_due(now), now < weigh_at_ ? weigh_at_ : kNever);
  }
  // In their place while a planned entry waits. Nodes that it evicts would be judged again.
  [[nodiscard]] std::optional<Verdicts> take_deaths(Time now);
  [[nodiscard]] Time deaths_due(Time now) const { return burst_.deadline(now); }

 private:
  [[nodiscard]] std::optional<Verdicts> release(Time now, std::vector<NodeId> nodes, bool suspects);
  [[nodiscard]] bool is_spared(Cause cause) const;
  [[nodiscard]] bool matters(NodeId node) const { return directory_.has_live_processes(node); }
  [[nodiscard]] Bitmap that_matter(const Bitmap& nodes) const;

  const Membership& membership_;
  const Directory& directory_;
  Time elected_at_;
  Silence silence_;
  Evidence evidence_;
  Burst burst_;
  LostNodes lost_nodes_;
  Time beat_after_ = Time::min();
  Time weigh_at_ = kNever;
  std::vector<Lapse> lapses_;
  Bitmap accused_;  // by the last routine beat
  bool held_ = false;
  uint32_t shift_ = 0;  // in eighths
};

}  // namespace pset
