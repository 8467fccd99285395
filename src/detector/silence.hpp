// The coordinator's count of how long each daemon has been silent. Any reply counts, by whichever
// way it came, and a late daemon is tried by its observers as well as by its parent.
//
// It lives for one term, so no suspicion outlives its coordinator.
#pragma once

#include <optional>
#include <vector>

#include "agreement/entry.hpp"
#include "agreement/quorum.hpp"

namespace pset {

class Silence {
 public:
  // `head_start` is silence that may be assumed already, of those who turn out not to answer.
  Silence(const Settings& settings, Time now, Duration head_start);

  // Whatever slowed the daemons may well have cost the last coordinator its term.
  void inherit(Time now, const Stretch& last);
  [[nodiscard]] std::optional<Stretch> bequest(Time now) const;

  // Takes replies to this term's waves, each only when it is new.
  void heard(const Tally& tally);
  // Silence counts only while the job has a quorum. `beat_time` is what the last beat took.
  // It counts `slowness` times more slowly than time passes.
  void tick(Time now, const Bitmap& roster, bool has_quorum, Duration beat_time, int slowness);
  // Time in which no beat was sent is not silence.
  void skip_to(Time now) { ticked_at_ = now; }
  [[nodiscard]] Time deadline() const { return ticked_at_ + interval(); }

  // Have missed two beats, or are judged.
  [[nodiscard]] const Bitmap& late() const { return late_; }
  // Silent for the timeout, or long out of good standing.
  [[nodiscard]] const Bitmap& judged() const { return judged_; }
  // Silent for three timeouts.
  [[nodiscard]] const Bitmap& gone() const { return gone_; }
  // Rises with every beat while a verdict is open, and slowly otherwise.
  [[nodiscard]] uint32_t shift() const {
    return static_cast<uint32_t>(shifted_ / settings_.beat_interval());
  }
  // Heard in good standing, and not late.
  [[nodiscard]] const Bitmap& standing() const { return standing_; }

 private:
  struct Watch {
    Duration silent{};
    Duration out_of_standing{};
    bool answered = false;  // in this term
  };

  [[nodiscard]] Duration interval() const { return settings_.beat_interval() / 2; }
  void stretch(Time now, Duration delay);
  void update(Time now, NodeId node, Duration elapsed);

  Settings settings_;
  Duration head_start_;
  std::vector<Watch> watches_;
  Bitmap heard_;  // since the last tick
  Bitmap heard_standing_;
  Bitmap late_;
  Bitmap judged_;
  Bitmap unvouched_;  // judged for being out of good standing, not for silence
  Bitmap gone_;
  Bitmap standing_;
  Duration shifted_{};
  Time ticked_at_;
  Duration timeout_;  // stretched while daemons are seen to be slow and not dead
  Time stretched_until_{};
};

}  // namespace pset
