#include "node/desk_requests.hpp"

#include <algorithm>

#include "directory/batch_writer.hpp"

namespace pset {
namespace {

template <class Visit>
void for_each_settled(const Batch& batch, Visit visit) {
  for (const Change& change : batch.changes) {
    for (const RequestId request : change.attached.requests()) visit(request);
    for (const Outcome& outcome : change.outcomes) visit(outcome.request);
  }
}

bool can_be_refused(const Request& request) {
  return !std::holds_alternative<Attach>(request.action);
}

// Other requests come first.
Label place_in_order(const Request& request) {
  const auto* attach = std::get_if<Attach>(&request.action);
  return attach ? attach->label : Label();
}

}  // namespace

void DeskRequests::submit(Time now, ConnectionId from, const Submit& submit) {
  pending_.insert_or_assign(submit.request.id,
                            Pending{.from = from,
                                    .submit = submit,
                                    .since = now,
                                    .read_through = submit.exposed ? submit.request.base : seen_,
                                    .came_at = seen_});
}

// Reads on, as far as entries are at hand.
bool DeskRequests::is_settled(Pending& pending) {
  bool found = false;
  while (pending.read_through < pending.came_at && !found) {
    const Result<Batch> batch =
        node_.entry(pending.read_through.next()).and_then([](const EntryPointer& entry) {
          return decode<Batch>(entry->batch);
        });
    if (!batch) break;
    pending.read_through = pending.read_through.next();
    for_each_settled(*batch,
                     [&](RequestId id) { found = found || id == pending.submit.request.id; });
  }
  return found;
}

void DeskRequests::ask_latest(Time now, ConnectionId from, uint64_t ask) {
  if (!asks_.empty() && asks_.back().from == from && asks_.back().ticket == Ticket()) {
    asks_.back().number = ask;
  } else {
    asks_.push_back({from, ask, now});
  }
}

void DeskRequests::closed(ConnectionId connection) {
  std::erase_if(pending_, [&](const auto& item) { return item.second.from == connection; });
  std::erase_if(asks_, [&](const Ask& ask) { return ask.from == connection; });
}

void DeskRequests::absorb(Time now, const Applied& applied) {
  seen_ = applied.index;
  const bool new_term = term_ != applied.entry->term;
  term_ = applied.entry->term;
  if (pending_.empty()) return;
  for_each_settled(applied.batch, [&](RequestId id) { pending_.erase(id); });
  const bool queueing = has_flood_of_attaches(applied.batch);
  for (auto& [id, pending] : pending_) {
    if (new_term) {
      pending.resting_until = {};
    } else if (queueing && pending.resting_until != Time()) {
      pending.resting_until = now + kAttachRest;
    }
  }
}

void DeskRequests::confirm(Ticket ticket, DeskReplies& replies) {
  lost_touch_ = kNever;
  while (!asks_.empty() && asks_.front().ticket != Ticket() && asks_.front().ticket <= ticket) {
    const Ask& ask = asks_.front();
    proven_ = ask.since;
    if (ask.from != ConnectionId()) {
      replies.push_back({ask.from, LatestAnswer{ask.number, node_.applied()}});
    }
    asks_.pop_front();
  }
  for (const auto& [id, pending] : pending_) {
    if (can_be_refused(pending.submit.request) && pending.since < proven_) {
      replies.push_back({pending.from, Underway{id}});
    }
  }
}

void DeskRequests::hurry(Time now) {
  for (auto& [id, pending] : pending_) {
    pending.repeater.start(now);
    pending.repeater.hurry(now);
  }
}

void DeskRequests::flush(Time now, DeskReplies& replies) {
  lost_touch_ = node_.in_touch(now) ? kNever : std::min(lost_touch_, now);
  std::vector<Request> due;
  for (auto item = pending_.begin(); item != pending_.end();) {
    Pending& pending = item->second;
    if (is_settled(pending)) {
      item = pending_.erase(item);
    } else if (now >= refusal_time(pending)) {
      replies.push_back({pending.from, Refused{item->first, pending.submit.attempt, pending.sent}});
      item = pending_.erase(item);
    } else {
      if (take_turn(now, pending)) due.push_back(pending.submit.request);
      ++item;
    }
  }
  // Attaches in the order of their ranks make cohorts, which cost every daemon less.
  std::ranges::stable_sort(due, {}, place_in_order);
  for (Request& request : due) node_.submit(now, std::move(request));
  flush_asks(now, replies);
}

bool DeskRequests::take_turn(Time now, Pending& pending) {
  if (now < pending.resting_until) return false;
  const bool repeating = pending.repeater.fire(now);
  // Until its seat is committed, a node that joins would drop the request.
  const bool can_send = lost_touch_ == kNever && node_.self().has_value();
  if (!can_send || pending.read_through < pending.came_at) return false;
  if (pending.sent && !repeating) return false;
  Request& request = pending.submit.request;
  request.base = seen_;
  // Hearing a coordinator does not show that it hears us. A 'latest' does, and so tells a slow disk
  // from a one-way cut.
  if (pending.sent && can_be_refused(request)) ask_latest(now, ConnectionId(), 0);
  if (!pending.sent || can_be_refused(request)) pending.repeater.start(now);
  if (!can_be_refused(request) && pending_.size() > 1) pending.resting_until = now + kAttachRest;
  pending.sent = true;
  return true;
}

void DeskRequests::flush_asks(Time now, DeskReplies& replies) {
  // One ticket serves all who have asked since the last, and nobody who asks later.
  if (!asks_.empty() && asks_.back().ticket == Ticket()) {
    const Ticket ticket = node_.ask_latest(now);
    for (auto ask = asks_.rbegin(); ask != asks_.rend() && ask->ticket == Ticket(); ++ask) {
      ask->ticket = ticket;
    }
  }
  while (!asks_.empty() && now >= refusal_time(asks_.front().since)) {
    const Ask& ask = asks_.front();
    if (ask.from != ConnectionId()) replies.push_back({ask.from, LatestAnswer{ask.number}});
    asks_.pop_front();
  }
}

Time DeskRequests::refusal_time(const Pending& pending) const {
  if (!can_be_refused(pending.submit.request)) return kNever;
  return refusal_time(std::max(pending.since, proven_));
}

Time DeskRequests::refusal_time(Time since) const {
  return std::min(since, lost_touch_) + kPatience;
}

Time DeskRequests::deadline() const {
  Time earliest = asks_.empty() ? kNever : refusal_time(asks_.front().since);
  for (const auto& [id, pending] : pending_) {
    const Time repeat_at = std::max(pending.repeater.deadline(), pending.resting_until);
    earliest = std::min({earliest, repeat_at, refusal_time(pending)});
  }
  return earliest;
}

}  // namespace pset
