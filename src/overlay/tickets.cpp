#include "overlay/tickets.hpp"

#include <algorithm>

namespace pset {
namespace {

// Askers repeat themselves, so an old ask can be dropped.
constexpr Duration kLongestHold = std::chrono::seconds(2);

}  // namespace

void Tickets::drop_old(Time now) {
  const auto recent = [&](const Held& held) { return now < held.since + kLongestHold; };
  held_.erase(held_.begin(), std::ranges::find_if(held_, recent));
}

void Tickets::hold(Time now, Address from, Ask ask) {
  drop_old(now);
  held_.push_back({from, ask, now, Ticket()});
  askers_[from] = ask.last || from == self_;
}

// They keep their tickets, since a later one serves them too.
bool Tickets::uncover(Time now) {
  drop_old(now);
  return uncovered_ = !held_.empty();
}

std::optional<Ask> Tickets::cover() {
  const bool again = std::exchange(uncovered_, false);
  if (held_.empty() || (held_.back().covered_by != Ticket() && !again)) return std::nullopt;
  last_ = last_.next();
  for (auto held = held_.rbegin(); held != held_.rend() && held->covered_by == Ticket(); ++held) {
    held->covered_by = last_;
  }
  return Ask{incarnation_, last_, all_in()};
}

std::optional<Ticket> Tickets::answer(const AskAnswer& answer) {
  if (answer.ask.asker != incarnation_) return std::nullopt;
  expect_the_same();
  const auto unserved = std::ranges::find_if(held_, [&](const Held& held) {
    return held.covered_by == Ticket() || held.covered_by > answer.ask.ticket;
  });
  std::optional<Ticket> own;
  for (auto held = held_.begin(); held != unserved; ++held) {
    const bool has_later = std::any_of(std::next(held), unserved, [&](const Held& other) {
      return other.from == held->from && other.ask.ticket >= held->ask.ticket;
    });
    if (has_later) continue;
    if (held->from == self_) {
      own = held->ask.ticket;
    } else {
      outbox_.send(held->from, AskAnswer{held->ask, answer.index});
    }
  }
  held_.erase(held_.begin(), unserved);
  return own;
}

void Tickets::expect_the_same() {
  if (askers_.empty()) return;
  expected_ = std::exchange(askers_, {});
  for (auto& [asker, last] : expected_) last = true;
}

}  // namespace pset
