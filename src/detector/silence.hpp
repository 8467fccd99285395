// The coordinator's count of how long each daemon has not answered. Any reply counts, by whichever
// way it came, and a late daemon is tried by its observers as well as by its parent.
//
// It counts only beats that were sent while the job had a quorum, so neither the coordinator's
// stalls nor its isolation are held against anyone.
#pragma once

#include <functional>
#include <vector>

#include "agreement/patience.hpp"
#include "agreement/quorum.hpp"

namespace pset {

class Silence {
 public:
  // `settings` and `patience` must outlive it.
  Silence(const Settings& settings, const Patience& patience, Time now);

  // Goes on from the last coordinator's counts, which are `age` old. Those who were not `late`
  // were ailing, and not silent.
  void inherit(const std::vector<Lapse>& lapses, const Bitmap& late, Duration age);
  // For a successor, of the nodes that `matter`.
  [[nodiscard]] std::vector<Lapse> lapses(const std::function<bool(NodeId)>& matters) const;

  // Nobody has been unwell for any time yet.
  void start_afresh();
  // The node's kernel has been out for so long, and its daemon could not answer meanwhile. Until it
  // is next heard well it gets that much longer, up to Settings::longest_silence().
  void excuse(NodeId node, Duration outage);

  // The node's daemon runs, but a new flap has put ARP's retry off. Its count begins again. A node
  // whose flaps let no packet out is of no use, so it gains two process timeouts at most.
  void forgive(NodeId node);

  // Takes replies to this term's waves, each only when it is new.
  void heard(const Tally& tally);
  // A routine beat goes out.
  void beat(Time now, const Bitmap& roster, bool has_quorum);
  [[nodiscard]] Time beat_at() const { return beat_at_; }
  // The routine beat that went out at `started` has found its quorum.
  void backed(Time now, Time started);
  // When the last such beat went out. Since then the coordinator may have been cut off itself.
  [[nodiscard]] Time backed_at() const { return backed_at_; }

  // A time in this term, put off until the term first had its quorum. An earlier one stays.
  [[nodiscard]] Time with_quorum(Time time) const {
    const bool earlier = time < elected_at_ - settings_.doubt_delay();
    return earlier ? time : std::max(time, first_backed_at_);
  }

  // When the first beat went out that the node has not answered; kNever if there is none.
  [[nodiscard]] Time unanswered_since(NodeId node) const;
  // Have missed a beat, or are broken.
  [[nodiscard]] const Bitmap& late() const { return late_; }
  // Have been silent or ailing for as long as a process may be frozen. While others keep coming
  // back from long silences, they may be in the same queue for a core, and get three times as long.
  [[nodiscard]] const Bitmap& broken() const { return broken_; }
  // Heard in good standing, and not late.
  [[nodiscard]] const Bitmap& standing() const { return standing_; }
  // Have given no vote that counts for the touch span; for three node timeouts, which stretch too.
  [[nodiscard]] const Bitmap& missing() const { return missing_; }
  [[nodiscard]] const Bitmap& gone() const { return gone_; }

 private:
  struct Watch {
    Time asked_at;
    Duration silent{};
    Duration unwell{};     // silent or ailing
    Duration uncounted{};  // of that, while it waits for a beat to find its quorum
    Duration excused{};    // of that, by an outage
    Duration forgiven{};   // taken off it, for flaps
    Duration out_of_standing{};
  };

  Watch& watch(NodeId node);
  void update(Time now, NodeId node, Duration step, bool backed);
  void count_unwell(Watch& watch, Duration step, bool backed) const;

  const Settings& settings_;
  const Patience& patience_;
  Time beat_at_;
  Time elected_at_;
  Time first_backed_at_ = kNever;
  Time backed_at_;
  Time reached_at_;       // about when that beat found its quorum
  Time crowded_until_{};  // daemons have lately come back from long silences
  Time counted_to_;       // backed_at_, at the last beat
  std::vector<Watch> watches_;
  Bitmap heard_;  // since the last beat
  Bitmap heard_well_;
  Bitmap heard_standing_;
  Bitmap late_;
  Bitmap away_;  // silent for the ride-through
  Bitmap broken_;
  Bitmap standing_;
  Bitmap missing_;
  Bitmap gone_;
};

}  // namespace pset
