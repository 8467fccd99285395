// When and how a daemon that hears no coordinator tries to become one.
//
// Daemons stand in turn after the last coordinator or candidate, in groups that double. One
// that hears a candidate with a log as good as its own starts its wait again, so there is about one
// candidate at a time, and the better logs come forward by themselves.
#pragma once

#include <optional>
#include <variant>

#include "agreement/assent.hpp"
#include "agreement/log.hpp"
#include "agreement/patience.hpp"
#include "agreement/quorum.hpp"

namespace pset {

class Election {
 public:
  Election(const Log& log, const Patience& patience, Time now);

  // Another daemon's wave has come for the first time, and the voter has considered it.
  void heard(Time now, const Wave& wave);
  // Starts the wait again, with this daemon last in the order.
  void give_way(Time now);
  // The same for longer, and a candidate that it has refused does not bring it forward.
  void stand_aside(Time now);
  void stand(Time now, Questions& questions, std::optional<NodeId> deposes = {});
  // Whether it is among the first to stand if that coordinator fails.
  [[nodiscard]] bool is_heir(NodeId coordinator, const Bitmap& late) const;
  [[nodiscard]] std::vector<NodeId> heirs(NodeId coordinator, const Bitmap& late) const;
  // The same, for the origin of a wave that it has just heard, if that is a candidate.
  [[nodiscard]] bool is_candidates_heir(const Wave& wave, const Bitmap& late) const;
  // The coordinator's or candidate's kernel is silent, so the turns begin now. Elections evict
  // nobody.
  void suspect(Time now, NodeId coordinator);
  [[nodiscard]] bool is_standing() const { return !std::holds_alternative<Waiting>(phase_); }
  // Who is unlikely to answer: the `late`, unless it is a minority that calls this daemon so.
  [[nodiscard]] const Bitmap& passed_over(const Bitmap& late) const {
    return deaf_.empty() ? late : deaf_;
  }
  // Those are passed over in the order.
  void tick(Time now, const Bitmap& late, Questions& questions);
  // Takes the tally so far of one of this daemon's waves. True if it is elected.
  [[nodiscard]] bool count(Time now, Duration wall_time, const Wave& wave, const Tally& tally,
                           Questions& questions);
  // Once it is elected: when its pre-vote had found a quorum.
  [[nodiscard]] Time polled_at() const { return std::get<Voting>(phase_).since; }
  // Once it is elected: whether its voters may have lacked committed entries.
  [[nodiscard]] bool may_lack_commits() const { return std::get<Voting>(phase_).risky; }
  [[nodiscard]] Time deadline() const;

 private:
  struct Waiting {
    Time until;
    bool ranked = false;  // `until` includes this daemon's place in the order
    bool early = false;
    bool gave_way = false;
    std::optional<NodeId> resigned;  // the last coordinator
  };
  struct PreVoting {
    Time since;
    Time news_at;  // it goes on for as long as replies come
    Shortfall shortfall;
    Time repeat_at = kNever;  // an early one may have come too early for the voters
  };
  struct Voting {
    Term term;
    Time since;
    Time news_at;  // when its best tally last grew
    Time asked_at;
    Time repeat_at;
    Duration backed;  // as in a Vote
    uint32_t most_votes = 0;
    bool hopeful = false;  // only slow disks keep it from a quorum
    bool risky = false;
  };

  void postpone(Time now);
  // False if this daemon can't be a candidate.
  bool begin_pre_vote(Time now);
  void wait(Time now, NodeId after);
  void come_forward(Time now, const Bitmap& refused);
  void note_candidate(Time now);
  // The origin of a wave has had no answer from these. True if its side is deaf.
  bool note_unheard(const Bitmap& unheard);
  void draw_patience(Time now);
  void call_vote(Time now, Term term, const Wave& pre_vote, Questions& questions);
  void ask_early(Time now, PreVoting& pre_voting, Questions& questions);
  // How many stand before this daemon, counting up to `most`.
  [[nodiscard]] uint32_t rank(NodeId self, NodeId after, const Bitmap& late, uint32_t most) const;
  [[nodiscard]] Duration delay_for_rank(NodeId self, const Bitmap& late) const;
  [[nodiscard]] PreVote pre_vote(std::optional<NodeId> deposes, bool early) const;
  [[nodiscard]] Vote vote(const Voting& voting) const;
  [[nodiscard]] Duration timeout() const { return patience_.for_election(); }

  const Log& log_;
  const Patience& patience_;
  std::variant<Waiting, PreVoting, Voting> phase_;
  NodeId after_;
  // Sides without a majority whose waves come here, but which have not heard this daemon. It gives
  // way to none of their candidates.
  Bitmap deaf_;
  AssentGate gate_;
  // Its last pre-vote has failed, but the tree may still be finding voters. Their yeses count until
  // a coordinator or a vote is heard.
  struct Lapsed {
    Time since;
    Time until;
  };
  std::optional<Lapsed> lapsed_;
  // Many candidates at once show that a wave takes longer than their turns are apart.
  struct Crowd {
    Time since{};
    int candidates = 0;  // heard since then
    int spacing = 1;     // turns are so many times further apart, until a coordinator is heard
  };
  Crowd crowd_;
  // Candidates that can't win may take turns for ever, so at this time a daemon stops giving way.
  Time patient_until_;
};

}  // namespace pset
