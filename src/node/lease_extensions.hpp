// Lets a daemon that misses beats keep its lease for as long as it reaches its peers, up to the
// ceiling. So a stalled relay, a stalled coordinator or an election stops nobody else's ranks.
//
// Later ranks wait for an ousted node's ceiling, unless no peer can be extending its lease. The
// LeaseGrantor knows that of a peer which has said so in Tally::barring or Tally::cleared, or whose
// own ceiling is over.
#pragma once

#include <map>
#include <vector>

#include "agreement/voter.hpp"
#include "node/applier.hpp"
#include "node/lease_holder.hpp"

namespace pset {

class LeaseExtensions {
 public:
  // All must outlive it. `family` is that of launchers' slots. All times are real ones.
  LeaseExtensions(const Log& log, const Applier& applier, LeaseHolder& lease, Voter& voter,
                  Outbox& outbox, Family family, Time started)
      : log_(log),
        applier_(applier),
        lease_(lease),
        voter_(voter),
        outbox_(outbox),
        family_(family),
        last_for_ousted_(started),
        started_(started) {}

  // Call it for every wave, before the reply is made.
  void bar(const Question& question);
  // Takes the newest beat of the current term. Its sender is asked first, since that takes no new
  // link.
  void follow(Address parent, const Bulletin& bulletin);
  void receive(Time real, Address from, const Extension& extension);
  // Takes all that a flush has applied, and asks a peer if that is due.
  void flush(Time real, const Effects& effects);
  [[nodiscard]] Time deadline() const;

 private:
  void answer(Time real, Address asker, Extension extension);
  [[nodiscard]] bool may_extend(Address asker) const;
  void tell_voter_of_bars();
  // `nodes` is null for a snapshot, whose entries may have ousted any.
  void note_ousting(Index entry, const Bitmap* nodes);
  void ask(Time real);
  [[nodiscard]] std::vector<Address> peers() const;
  [[nodiscard]] Time running_out_at() const;
  [[nodiscard]] const Settings& settings() const { return log_.genesis().settings; }

  const Log& log_;
  const Applier& applier_;
  LeaseHolder& lease_;
  Voter& voter_;
  Outbox& outbox_;
  Family family_;

  Address parent_;
  Time ask_at_;
  size_t asks_ = 0;  // since the lease began to run out

  std::map<Address, Time> given_at_;  // of each asker's last extension, while that may matter
  // When it last gave one to a node that was ousted afterwards. An earlier daemon on this node may
  // have done so just before this one's start.
  Time last_for_ousted_;
  Index last_ousting_;
  Bitmap barred_;
  Time started_;
  bool knows_all_given_ = false;  // an earlier daemon's extensions on this node are over
};

}  // namespace pset
