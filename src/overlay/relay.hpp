// Passes waves down the tree and their tallies up. The last few waves are remembered, so that a
// relay that takes over in mid-round is given them and no round has to start again.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "agreement/voter.hpp"
#include "overlay/tree.hpp"

namespace pset {

class Relay {
 public:
  Relay(const Log& log, const Patience& patience, Voter& voter, Tree& tree, Outbox& outbox)
      : log_(log), patience_(patience), voter_(voter), tree_(tree), outbox_(outbox) {}

  // Sends a question down the tree, and to this daemon's own voter.
  const Wave& start(Time now, NewWave started);
  // True if the wave had not come before.
  bool receive(Time now, Address from, const Down& down);
  void receive(Time now, Address from, const Up& up);
  void receive_pong(Time now, Address from);
  // That daemon gets no beats. It is sent the coordinator's waves until the tree reaches it again.
  void take_in(Time now, Address orphan);
  // Whether a process has come to this daemon. If not, its node may have come back without them.
  void note_processes(bool any) { has_processes_ = any; }
  // See CatchUp::pulls_from(). Replies tell it to the parents.
  void note_pulling(Index from) { pulls_from_ = from; }

  // Lets the voter answer what it could not before, and sends what is due.
  void flush(Time now);
  // Visits this daemon's own waves whose tallies have grown, with each whole tally and with the
  // daemons that are newly alive or standing in it. `visit` must not launch.
  void collect(const std::function<void(const Wave&, const Tally&, const Tally& fresh)>& visit);
  [[nodiscard]] Time deadline() const;

 private:
  struct Passage {
    WavePointer wave;
    Time arrived;
    std::vector<Address> parents;  // none for this daemon's own wave
    std::vector<Arc> served;
    std::vector<Arc> branches;
    std::vector<Child> awaited;
    Tally tally;
    bool settled = false;   // the voter has answered
    bool news = false;      // in the tally, since it was last passed on
    bool complete = false;  // as last said to the parents
    Time partial_at = kNever;
    Tally collected;   // its alive and standing bits, at the last visit
    size_t quota = 0;  // so many yeses go up at once, one time only; 0 if there is no such number
  };
  struct Ward {
    Address address;
    Time until;  // it is an orphan
    Time called_until{};
  };

  Passage& remember(Time now, WavePointer wave);
  void spread(Time now, Passage& passage, Arc arc, Reach reach);
  void send_down(Time now, Passage& passage, const Child& child);
  [[nodiscard]] bool is_unwanted(Time now, const Wave& wave, Address to) const;
  void observe(Time now, const Passage& passage);
  void tend_wards(Time now, const Passage& passage, bool observing);
  void pass_on_life(Time now, Address from, const Up& up);
  void consult_voter(Time now, Passage& passage);
  void add(Time now, Passage& passage, const Tally& tally);
  void report(Time now, Passage& passage);
  [[nodiscard]] Passage* find(WaveId id);

  const Log& log_;
  const Patience& patience_;
  Voter& voter_;
  Tree& tree_;
  Outbox& outbox_;
  std::vector<Passage> passages_;  // oldest first
  WaveId forgotten_;               // the newest that is no longer among them
  std::vector<Ward> wards_;        // the daemons that this one observes
  // By origin and kind, the number of the newest wave of `tended_term_` that was theirs to get.
  std::map<std::pair<Incarnation, size_t>, uint64_t> tended_;
  Term tended_term_;
  std::map<Address, Time> pulling_until_;  // the children and wards that want no entries
  Index pulls_from_;
  uint64_t launched_ = 0;
  bool has_processes_ = false;
  Time in_tree_at_{};  // when a coordinator's wave last came from a parent that is no observer
};

}  // namespace pset
