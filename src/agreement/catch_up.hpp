// Fetches from any peer what the log lacks, and what its disk lacks and memory has dropped. Serves
// peers that do the same. Entries that a peer has compacted come as its snapshot, and later as
// stretches of its archive. It also borrows the history that this node's readers wait for.
#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "agreement/lag.hpp"
#include "agreement/log.hpp"
#include "agreement/pushes.hpp"
#include "agreement/snapshot_fetch.hpp"
#include "agreement/topic.hpp"

namespace pset {

struct Pull {
  Index after;
  Index commit;
  Term term;
  bool seatless = false;
  bool refill = false;  // for entries that its sender knows by their terms, committed or not
  std::optional<PartWanted> part;      // in place of entries
  std::optional<LogPosition> archive;  // for the archive from `after` to this committed entry
  bool loan = false;                   // that archive is for readers, not for the disk
  [[nodiscard]] bool valid() const { return commit <= after && term.value < kMaxCounter; }
  PSET_FIELDS(after, commit, term, seatless, refill, part, archive, loan)
};

struct Pulled {
  Segment log;
  bool more = false;
  // The rest of the sender's log, if the puller has no seat or the sender no vote.
  std::optional<Segment> unmatched;
  bool refill = false;  // `log` answers such a pull, and need not be matched
  // With either of these, `log` has only the sender's term.
  std::optional<SnapshotPart> part;
  std::optional<Stretch> archive;
  bool loan = false;  // `archive` answers such a pull
  // Its sender has a coordinator. If not, and the two logs contradict each other, either may be the
  // lost one.
  bool in_touch = false;

  // Nothing if it is sure to be short.
  [[nodiscard]] std::optional<Topic> topic() const;
  PSET_FIELDS(log, more, unmatched, refill, part, archive, loan, in_touch)
};

class CatchUp {
 public:
  // `contacts` are asked in turn with the roster's daemons.
  CatchUp(Log& log, const Settings& settings, Address self, Time now,
          std::vector<Address> contacts = {});

  // `source` has, or will soon have, the log through `last`, committed through `commit`.
  void want(Time now, Address source, Index last, Index commit);
  // `peer` has refused a wave, so it may know more. A retired daemon gets no waves, and all of its
  // usual peers may have been retired with it.
  void suggest(Address peer) { source_ = source_.value_or(peer); }
  // There is no coordinator, and `peer` has a better log, or has just heard of one.
  void hurry(Time now, Address peer);
  // A peer has more to give, and is giving it.
  [[nodiscard]] bool is_fetching(Time now) const {
    return more_ || snapshot_.is_under_way() || now < log_.expected_until();
  }
  void receive(Time now, Address from, const Pulled& pulled);
  // The log has been offered a wave's segment, and was matched through `before` until then.
  void pushed(Time now, const Segment& segment, Index before);
  // Part of a long message has come. What it brings is not pulled meanwhile.
  void arriving(Time now, Address from, Topic topic);
  // A daemon that hears no coordinator also pulls now and then, to find the job, or its own end.
  [[nodiscard]] std::optional<std::pair<Address, Pull>> take_pull(Time now, bool in_touch);
  // From this entry on, waves should bring none: on a busy link their copies of what is pulled
  // would keep this daemon from gaining on the log. 0 while they are welcome.
  [[nodiscard]] Index pulls_from(Time now) const;
  // A peer that has lately sent all that it had.
  [[nodiscard]] std::optional<Address> caught_up_with(Time now) const;

  // A pull that finds nothing new waits a while, since a relay is often just ahead of its children.
  void serve(Time now, Address from, const Pull& pull);
  [[nodiscard]] std::vector<std::pair<Address, Pulled>> take_replies(Time now);

  [[nodiscard]] Time deadline() const;

 private:
  struct Waiter {
    Address peer;
    Pull pull;
    Time until;
  };

  // Whose turn it is to be asked. Contacts and seats alternate.
  struct Rota {
    uint32_t seat = 0;
    uint32_t contact = 0;
    bool seat_is_next = false;
  };
  // Pulls of one kind, which go to one peer for as long as it answers.
  struct Errand {
    std::optional<Address> server;  // it answered the last one
    Rota turn;  // its own, or each kind of pull could get every other peer for ever
    Time due{};
  };

  [[nodiscard]] bool behind() const;
  [[nodiscard]] std::optional<Address> begin(Time now, Errand& errand);
  [[nodiscard]] std::optional<std::pair<Address, Pull>> pull_loan(Time now);
  [[nodiscard]] bool disk_waits() const;
  [[nodiscard]] Time news_due() const;
  [[nodiscard]] Time refill_due() const;
  [[nodiscard]] Time history_due(const Errand& errand) const;
  // `from` has sent something useful.
  void go_on_with(Time now, Address from);
  void receive_part(Time now, Address from, const Pulled& pulled, const SnapshotPart& part);
  [[nodiscard]] std::optional<std::pair<Address, Pull>> pull_news(Time now, bool in_touch);
  [[nodiscard]] std::optional<std::pair<Address, Pull>> pull_refill(Time now);
  [[nodiscard]] std::optional<Address> next_peer(Rota& turn) const;
  [[nodiscard]] uint32_t longest_pause() const;  // between pulls, in intervals
  // Nothing while the pull should wait.
  [[nodiscard]] std::optional<Pulled> answer(const Pull& pull, bool overdue);
  [[nodiscard]] bool is_compacted(Index after);
  [[nodiscard]] std::optional<Pulled> answer_with_part(PartWanted wanted);
  [[nodiscard]] std::optional<Pulled> answer_with_archive(const Pull& pull, LogPosition through);
  [[nodiscard]] Segment read(Index after, Index through, size_t most_bytes);

  Log& log_;
  const Settings& settings_;
  Address self_;
  std::vector<Address> contacts_;
  Term wanted_term_;
  Index wanted_last_;
  Index wanted_commit_;
  bool more_ = false;
  std::optional<Address> source_;  // for the next pull
  Address asked_;                  // by the last one
  Time pull_at_;
  Time busy_until_{};      // the link is, with long messages for a laggard
  uint32_t attempts_ = 0;  // since the last useful reply
  Rota turn_;
  Address caught_up_with_;
  Time caught_up_until_{};
  Errand refill_;
  Errand loan_;
  SnapshotFetch snapshot_;
  Pushes pushes_{log_};
  Lag lag_;
  std::vector<Waiter> waiters_;
};

}  // namespace pset
