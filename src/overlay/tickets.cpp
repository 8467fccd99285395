#include "overlay/tickets.hpp"

#include <algorithm>
#include <utility>

namespace pset {
namespace {

// Askers repeat themselves, so an old ask can be dropped.
constexpr Duration kLongestWait = std::chrono::seconds(2);
// A storm's asks all come within this time of its first, and none of them is put off.
constexpr Duration kUsualWait = std::chrono::milliseconds(50);
constexpr Duration kLongestGathering = std::chrono::milliseconds(100);

}  // namespace

void Tickets::drop_old(Time now) {
  const auto recent = [&](const Waiting& waiting) { return now < waiting.since + kLongestWait; };
  asks_.erase(asks_.begin(), std::ranges::find_if(asks_, recent));
}

void Tickets::add(Time now, Address from, Ask ask) {
  drop_old(now);
  asks_.push_back({from, ask, now, Ticket()});
  askers_[from] = ask.last || from == self_;
}

// They keep their tickets, since a later one serves them too.
bool Tickets::uncover(Time now) {
  drop_old(now);
  return uncovered_ = !asks_.empty();
}

Time Tickets::cover_at() const {
  if (asks_.empty() || (asks_.back().covered_by != Ticket() && !uncovered_)) return kNever;
  if (uncovered_ || asks_.front().covered_by == Ticket()) return {};
  const Duration overdue = covered_at_ - asks_.front().since - kUsualWait;
  return covered_at_ + std::min(overdue / 2, kLongestGathering);
}

std::optional<Ask> Tickets::cover(Time now) {
  if (cover_at() == kNever) return std::nullopt;
  const bool again = std::exchange(uncovered_, false);
  covered_at_ = now;
  last_ = last_.next();
  Ask ask{incarnation_, last_, all_in()};
  for (auto waiting = asks_.rbegin();
       waiting != asks_.rend() && (again || waiting->covered_by == Ticket()); ++waiting) {
    if (waiting->covered_by == Ticket()) waiting->covered_by = last_;
    ask.readers += waiting->ask.readers;
  }
  return ask;
}

std::optional<Ticket> Tickets::answer(const AskAnswer& answer) {
  if (answer.ask.asker != incarnation_) return std::nullopt;
  expect_the_same();
  const auto unserved = std::ranges::find_if(asks_, [&](const Waiting& waiting) {
    return waiting.covered_by == Ticket() || waiting.covered_by > answer.ask.ticket;
  });
  std::optional<Ticket> own;
  for (auto waiting = asks_.begin(); waiting != unserved; ++waiting) {
    const bool has_later = std::any_of(std::next(waiting), unserved, [&](const Waiting& other) {
      return other.from == waiting->from && other.ask.ticket >= waiting->ask.ticket;
    });
    if (has_later) continue;
    if (waiting->from == self_) {
      own = waiting->ask.ticket;
    } else {
      outbox_.send(waiting->from, AskAnswer{waiting->ask, answer.index});
    }
  }
  asks_.erase(asks_.begin(), unserved);
  return own;
}

void Tickets::expect_the_same() {
  if (askers_.empty()) return;
  expected_ = std::exchange(askers_, {});
  for (auto& [asker, last] : expected_) last = true;
}

}  // namespace pset
