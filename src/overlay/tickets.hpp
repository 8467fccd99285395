// Asks for 'latest' on their way up, and answers on their way down.
//
// An ask may use only a beat that began after it. So a daemon takes a new ticket for the asks that
// it holds at that moment, and an answer to that ticket, or a later one, serves just those.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "overlay/message.hpp"

namespace pset {

class Tickets {
 public:
  Tickets(Address self, Incarnation incarnation, Outbox& outbox)
      : self_(self), incarnation_(incarnation), outbox_(outbox) {}

  // `from` is a child, or this daemon itself.
  void add(Time now, Address from, Ask ask);
  // Whether just those have asked who did before the last answer, and each has said that it expects
  // no more. A job tends to repeat itself, be it with one reader or with a storm.
  [[nodiscard]] bool all_in() const { return !askers_.empty() && askers_ == expected_; }
  // When the asks that are not covered yet should be; kNever if there are none. The longer the
  // oldest has waited, the longer new ones gather, so a job that is slow to answer is not asked
  // ever more.
  [[nodiscard]] Time cover_at() const;
  // One ask that stands for all that wait and not yet covered.
  [[nodiscard]] std::optional<Ask> cover(Time now);
  // The way up has changed, so the next cover is for all that wait. False if there are none.
  bool uncover(Time now);
  // Passes the answer on to children. Returns the newest of this daemon's own asks that it serves.
  std::optional<Ticket> answer(const AskAnswer& answer);

 private:
  struct Waiting {
    Address from;
    Ask ask;
    Time since;
    Ticket covered_by;
  };
  using Askers = std::map<Address, bool>;  // each with its newest Ask::last

  void drop_old(Time now);
  void expect_the_same();

  Address self_;
  Incarnation incarnation_;
  Outbox& outbox_;
  std::vector<Waiting> asks_;  // oldest first
  Ticket last_;
  Time covered_at_{};
  bool uncovered_ = false;
  Askers askers_;  // since the last answer
  Askers expected_;
};

}  // namespace pset
