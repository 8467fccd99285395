// The witnesses' testimony at the coordinator, and whose death it shows.
//
// Unanswered probes show nothing unless their sender could reach the job. So a silence is measured
// between two moments at which a message passed between the witness and a coordinator:
//
//   - It begins when the watch's first word arrives here, or when a beat first reached the
//     witness during the watch. A word that is held up on its way can only make that later.
//   - It ends when the last beat left here after which the witness found the node still silent.
//
// A watch that has been out of contact for a ride-through begins again, so no rest of that length
// between two outages is missed. None of this depends on who was the coordinator at the beginning.
// Nor does a watch count from before a beat that shows others to have heard the node.
//
// After a flap, ARP can hide a live node for a second, so a silence must outlast that too. The
// wait is waived if the watch that spans the silence is direct, a second direct watch backs it,
// and no witness has had an answer on a side path, or a notice of a flap.
#pragma once

#include <map>

#include "agreement/patience.hpp"
#include "detector/outage.hpp"
#include "detector/silence.hpp"
#include "detector/testimony.hpp"

namespace pset {

class Evidence {
 public:
  // `self` coordinates in `term`. The others must outlive it.
  Evidence(NodeId self, Term term, Silence& silence, Patience& patience)
      : self_(self), term_(term), silence_(silence), patience_(patience) {}

  void add(Time now, const Testimony& testimony);
  // A silence that begins soon after that is the same outage, so the election counts towards it.
  void inherit(const Outage& outage) { inherited_ = outage; }
  // No silence counts from before then.
  void start_afresh(Time now) { counts_from_ = now; }
  // Silent to this daemon, which can't vouch for itself. A beat should call others to watch them.
  [[nodiscard]] Bitmap unwatched() const;
  // The nodes whose silence is long enough, so that a beat which leaves now may show them dead.
  [[nodiscard]] Bitmap accused(Time now) const;

  struct Findings {
    Bitmap dead;
    Bitmap suspects;                // silent to some witness, but not yet shown dead
    Bitmap doubted;                 // under any watch, however new
    Time beat_after = Time::min();  // a routine beat from then on is needed
    Time next_at = kNever;          // when another will be
  };
  // A node is dead if one watch spans the wait for a kernel, and two more witnesses found it silent
  // after the same beat. Nobody may have heard it since the beginning, and a beat from beyond the
  // end must have found a quorum: the witnesses may be cut off with this daemon. And no witness
  // may be waiting for TCP's retry. Two witnesses do only where two are a majority.
  [[nodiscard]] Findings weigh(Time now, const Bitmap& roster);

 private:
  enum class Wait : uint8_t { kWithArp, kWaived };

  struct Word {
    Duration watch{};
    Time first_at = kNever;
    Time at;
    Time until = Time::min();  // with `watched`, the last sample
    Duration watched{};
    bool awaits_retry = false;
    bool direct = false;  // as in the last sample
    bool close = false;
    bool hidden = false;

    [[nodiscard]] Time since() const { return std::min(first_at, in_touch_at()); }
    [[nodiscard]] Time in_touch_at() const {
      return watched > Duration() ? until - watched : kNever;
    }
  };
  struct File {
    std::map<NodeId, Word> words;  // by witness
    Time alive_at = Time::min();
  };

  void forget_old(Time now);
  // When a silence that began at `since` will be long enough. kNever if the node has been heard.
  [[nodiscard]] Time due(NodeId node, const File& file, Time since, Wait wait) const;
  [[nodiscard]] bool shows_death(NodeId node, const File& file, uint32_t witnesses,
                                 Wait wait) const;
  // When a beat can first complete a verdict with that wait; kNever if none can.
  [[nodiscard]] Time beat_wanted(NodeId node, const File& file, Wait wait) const;
  // The same for the shorter wait, unless a beat from then on has failed to complete it.
  [[nodiscard]] Time next_beat_wanted(NodeId node, const File& file) const;
  [[nodiscard]] static bool may_waive(const File& file);
  [[nodiscard]] bool is_unwatched(const File& file) const {
    return file.words.size() == 1 && file.words.contains(self_);
  }

  NodeId self_;
  Term term_;
  Silence& silence_;
  Patience& patience_;
  Time counts_from_ = Time::min();
  std::optional<Outage> inherited_;
  std::map<NodeId, File> files_;
  std::map<NodeId, Time> walled_until_;
};

}  // namespace pset
