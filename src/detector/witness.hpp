// Any daemon's look at the kernels of nodes that are in doubt. A kernel answers a probe however
// busy or frozen its programs are, so its silence tells a dead node from a slow one.
//
// A witness that is cut off finds everyone silent, and can't tell. So it counts nothing itself. It
// says when it begins a watch, and after each beat that the watch goes on. Evidence has the rest.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "agreement/membership.hpp"
#include "agreement/patience.hpp"
#include "detector/outage.hpp"
#include "detector/side_proofs.hpp"
#include "detector/walls.hpp"

namespace pset {

class Witness {
 public:
  // All must outlive it.
  Witness(const Membership& membership, const Patience& patience, const SideProofs& proofs)
      : membership_(membership),
        patience_(patience),
        settings_(patience.settings()),
        proofs_(proofs),
        walls_(patience) {}

  // Probes the node until it answers, unless that is under way or its kernel has lately answered.
  // A witness that is `alone` can't count on others to make up for its lost probes.
  void doubt(Time now, NodeId node, bool alone);
  // A message has come from `peer`; its port has accepted a probe.
  void heard(Time now, Address peer);
  void accepted(Time now, Address peer);
  // Its kernel has said that nothing listens.
  void refused(Time now, Address peer);
  void side_news(Time now, Address peer, SideNews news);
  // Its daemon says that its carrier returned so long `ago`.
  void flapped(Time now, Address peer, Duration ago);
  // With each probe: when its kernel last acknowledged something on an open link, and when TCP last
  // sent or resent something there; and for how long the answer to a nudge is `overdue`.
  void link_open(Time now, Address peer, Time acknowledged, Time sent, Duration overdue);
  // A probe could not be sent, so the node's silence shows nothing.
  void failed_to_probe(Address peer);
  // Looks for a firewall in front of a node that is not in doubt.
  void check(Time now, NodeId node);
  // Another daemon's routine beat has come. Call it before the beat raises new doubts.
  void contact(Time now);
  // Takes any routine beat, last of all. `started` is by its coordinator's clock.
  void beat(Time now, Term term, Duration started, const Bitmap& accused);
  // Takes that beat's late nodes. Drops those whom others reach, or who no longer `matter`.
  void review(Time now, Term term, const Bitmap& late, const std::function<bool(NodeId)>& matters);
  void forget() { watches_.clear(); }

  // From when the node has left several probes unanswered; kNever if it is not in doubt.
  [[nodiscard]] Time silent_from(NodeId node) const;
  // Whether it has been silent on a proved side path for all of that time.
  [[nodiscard]] bool is_silent_aside(NodeId node) const;
  // The outages that have ended since the last call, for the daemon's log.
  [[nodiscard]] std::vector<std::string> take_notes() { return std::exchange(notes_, {}); }

  // Adds the probes and the testimony that are due.
  void flush(Time now, std::vector<Address>& probes, std::vector<Testimony>& testimony);
  // The daemons to ask as well, since a firewall may keep their kernels from answering.
  [[nodiscard]] std::vector<Address> take_pings() { return std::exchange(pings_, {}); }
  // The kernels to ask on a standby link, which no new firewall bars and TCP does not hold back.
  [[nodiscard]] std::vector<Address> take_nudges() { return std::exchange(nudges_, {}); }
  [[nodiscard]] std::vector<Address> take_side_probes() { return std::exchange(side_probes_, {}); }
  // The kernels to ask on a side path's held connection, which no new firewall bars.
  [[nodiscard]] std::vector<Address> take_side_nudges() { return std::exchange(side_nudges_, {}); }
  // The daemons to ask whether their links have just flapped.
  [[nodiscard]] std::vector<Address> take_summonses() { return std::exchange(summonses_, {}); }
  [[nodiscard]] Time deadline() const;

 private:
  // What a watch has found on the side path, which it asks from its first word on.
  enum class Aside : uint8_t { kUnasked, kSilent, kAnswered };

  struct Watch {
    Address address;
    Time began;
    Time probe_at;
    Time named_at;                    // when a beat last named the node late
    std::optional<Time> in_touch_at;  // its first contact since it was told of
    bool told = false;
    bool alone = false;
    bool refuted = false;  // by the last beat: others hear the node, and may until the next
    Time ping_at{};
    Time out_since = kNever;  // the outage had begun by then, as an open link has shown
    bool retry_due = false;   // as the link has said since the last probe
    bool retry_failed = false;
    bool told_of_retry = false;  // by the last word
    bool accused = false;        // by the last beat
    bool hurried = false;        // a beat has accused the node before the end of the ARP wait
    Aside aside = Aside::kUnasked;
    Time answered_at{};        // last, on the side path
    bool told_hidden = false;  // by the last word
    Time first_refused_at = kNever;
    Time refused_at = Time::min();
    Time summon_at{};
    bool flapped = false;  // as its daemon has said
  };

  void end(Time now, Address peer);
  void begin_again_after_rests(Time now);
  // Nothing if the node is this one, or can't be probed.
  [[nodiscard]] std::optional<Address> address_of(NodeId node) const;
  void send_probe(Time now, Watch& watch, std::vector<Address>& probes);
  void ask_past_firewalls(Time now, Watch& watch);
  // An outage within the ride-through is well over by then.
  [[nodiscard]] Time ridden_through(const Watch& watch) const;
  [[nodiscard]] bool is_refused_throughout(const Watch& watch) const;
  [[nodiscard]] bool is_hidden(const Watch& watch) const;
  [[nodiscard]] bool awaits_retry(Time now, const Watch& watch) const;
  [[nodiscard]] bool wants_nudge(Time now, const Watch& watch) const;
  [[nodiscard]] bool is_at_an_end(Time now, const Watch& watch) const;
  [[nodiscard]] bool has_outlasted(Time now, const Watch& watch) const;
  // For how long a sample's probes go out.
  [[nodiscard]] Duration sampling() const;
  // When the watch becomes worth a word, and pings.
  [[nodiscard]] Time tell_at(const Watch& watch) const;

  const Membership& membership_;
  const Patience& patience_;
  const Settings& settings_;
  const SideProofs& proofs_;
  Walls walls_;
  std::map<NodeId, Watch> watches_;
  std::map<Address, Time> spared_until_;
  std::vector<Testimony> ended_;
  std::vector<Address> pings_;
  std::vector<Address> nudges_;
  std::vector<Address> side_probes_;
  std::vector<Address> side_nudges_;
  std::vector<Address> summonses_;
  std::vector<std::string> notes_;
  Term term_;
  Time term_since_{};
  Time contact_at_{};
  Time beat_at_{};
  std::optional<Sample> sample_;  // is being taken, after the beat that came at beat_at_
};

}  // namespace pset
