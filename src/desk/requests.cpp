#include "desk/requests.hpp"

#include <algorithm>

#include "directory/batch_parts.hpp"

namespace pset {
namespace {

constexpr int kProbesInAPatience = 5;
constexpr size_t kReadsInAFlush = 2048;
// A publish may spend one part in so many of its timeout behind others. A queue as long as the
// timeout would leave every caller in doubt, and outlast the overload by as long.
constexpr int kBacklogsInATimeout = 8;
// A further request costs each daemon of the job about this much, so an attach waits as long for
// the next of its node's, in whole milliseconds.
constexpr Duration kGatheringForASeat = std::chrono::microseconds(2);
constexpr int kLullsInAGathering = 10;

bool can_be_refused(const Request& request) {
  return !std::holds_alternative<Attach>(request.action);
}

// The coordinator drops a node's waiting attaches when it takes the node for dead.
bool takes_for_dead(const Batch& batch, const std::set<ProcessId>& locals) {
  return std::ranges::any_of(batch.changes, [&](const Change& change) {
    return std::ranges::any_of(change.departed, [&](const Departed& departed) {
      return (departed.cause == Cause::kNodeSilent || departed.cause == Cause::kNodeDead) &&
             !departed.among(locals).empty();
    });
  });
}

// Other requests come first.
Label place_in_order(const Request& request) {
  const auto* attach = std::get_if<Attach>(&request.action);
  return attach ? attach->label : Label();
}

}  // namespace

void DeskRequests::submit(Time now, ConnectionId from, Submit submit, DeskReplies& replies) {
  const RequestId id = submit.request.id;
  withdraw(id);
  if (is_too_much(submit)) {
    return replies.push_back({from, Refused{id, submit.attempt, false, true}});
  }
  pending_bytes_ += sizeof(Pending) + weight_of(submit.request);
  at_rest_in_.reset();
  if (std::holds_alternative<Attach>(submit.request.action)) gather_attaches(now);
  const Index read_through = submit.exposed ? submit.request.base : seen_;
  pending_.emplace(id, Pending{.from = from,
                               .submit = std::move(submit),
                               .since = now,
                               .read_through = read_through,
                               .came_at = seen_});
}

void DeskRequests::gather_attaches(Time now) {
  const Duration lull = std::chrono::floor<std::chrono::milliseconds>(
      kGatheringForASeat * node_.roster().voters().count());
  gathering_since_ = std::min(gathering_since_, now);
  gathered_at_ = std::min(now + lull, gathering_since_ + kLullsInAGathering * lull);
}

bool DeskRequests::is_too_much(const Submit& submit) const {
  if (urgency_of(submit.request) != Urgency::kChange) return false;
  const bool hurried =
      submit.timeout > Duration() && std::holds_alternative<Publish>(submit.request.action);
  return pending_bytes_ >= kMostBytes ||
         (hurried && node_.backlog() > submit.timeout / kBacklogsInATimeout);
}

void DeskRequests::withdraw(RequestId request) {
  if (const auto item = pending_.find(request); item != pending_.end()) erase(item);
}

DeskRequests::Pendings::iterator DeskRequests::erase(Pendings::iterator item) {
  pending_bytes_ -= sizeof(Pending) + weight_of(item->second.submit.request);
  return pending_.erase(item);
}

// Reads on, as far as entries are at hand.
bool DeskRequests::is_settled(Pending& pending) {
  for (; pending.read_through < pending.came_at && reads_left_ > 0; --reads_left_) {
    const Result<IndexedEntry> next = node_.entry_after(pending.read_through);
    if (!next && next.error().status == PSET_NOT_FOUND) pending.read_through = pending.came_at;
    const Result<bool> settled = next.and_then([&](const IndexedEntry& found) {
      return settles(found.entry->batch, pending.submit.request);
    });
    if (!settled) break;
    if (*settled) return true;
    pending.read_through = next->index;
  }
  return false;
}

void DeskRequests::ask_latest(Time now, ConnectionId from, uint64_t ask) {
  if (!asks_.empty() && asks_.back().from == from && asks_.back().ticket == Ticket()) {
    asks_.back().number = ask;
  } else {
    asks_.push_back({from, ask, now});
  }
}

void DeskRequests::closed(ConnectionId connection) {
  for (auto item = pending_.begin(); item != pending_.end();) {
    item = item->second.from == connection ? erase(item) : std::next(item);
  }
  std::erase_if(asks_, [&](const Ask& ask) { return ask.from == connection; });
}

std::vector<ConnectionId> DeskRequests::absorb(const Applied& applied,
                                               const std::set<ProcessId>& locals) {
  seen_ = applied.index;
  if (pending_.empty()) return {};
  at_rest_in_.reset();
  std::vector<ConnectionId> senders;
  const auto is_own = [&](NodeId seat) { return node_.is_own(seat); };
  for (const Change& change : applied.batch.changes) {
    for (const Attached& attached : change.attached.rows_on(is_own)) withdraw(attached.request);
    for (const Outcome& outcome : change.outcomes) {
      const auto item = pending_.find(outcome.request);
      if (item == pending_.end()) continue;
      senders.push_back(item->second.from);
      erase(item);
    }
    outcomes_ += change.attached.size() + change.outcomes.size();
  }
  const bool dropped = takes_for_dead(applied.batch, locals);
  for (auto& [id, pending] : pending_) {
    // After so many outcomes, the coordinator can't tell it from a repeat of an earlier one.
    if (dropped || outcomes_ >= pending.sent_after + kRememberedOutcomes) pending.sent_in = {};
  }
  return senders;
}

// Those entries may hold the outcome of any request that has ever left a node.
void DeskRequests::skip_through(Index index) {
  for (auto& [id, pending] : pending_) {
    if (!pending.sent && !pending.submit.exposed) continue;
    if (pending.read_through >= pending.came_at) {
      pending.read_through = std::max(pending.read_through, seen_);
    }
    pending.came_at = index;
    pending.sent_in = {};
  }
  seen_ = index;
  at_rest_in_.reset();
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
  for (auto& [id, pending] : pending_) {
    if (!can_be_refused(pending.submit.request) || pending.since >= proven_) continue;
    if (!std::exchange(pending.reassured, true)) replies.push_back({pending.from, Underway{id}});
  }
}

void DeskRequests::flush(Time now, DeskReplies& replies) {
  lost_touch_ = node_.in_touch(now) ? kNever : std::min(lost_touch_, now);
  reads_left_ = kReadsInAFlush;
  slow_ = !asks_.empty() && now >= asks_.front().since + kPatience / kProbesInAPatience;
  if (now >= gathered_at_) gathering_since_ = gathered_at_ = kNever;
  if (at_rest_in_ != node_.spell()) flush_pending(now, replies);
  flush_asks(now, replies);
}

void DeskRequests::flush_pending(Time now, DeskReplies& replies) {
  std::vector<Pending*> due;
  for (auto item = pending_.begin(); item != pending_.end();) {
    Pending& pending = item->second;
    if (is_settled(pending)) {
      item = erase(item);
    } else if (now >= refusal_time(pending)) {
      replies.push_back({pending.from, Refused{item->first, pending.submit.attempt, pending.sent}});
      item = erase(item);
    } else {
      if (lost_touch_ == kNever && is_due(pending)) due.push_back(&pending);
      if (now >= probe_time(pending)) ask_latest(probed_ = now, ConnectionId(), 0);
      ++item;
    }
  }
  // Attaches in the order of their ranks go as one request.
  std::ranges::stable_sort(due, {}, [](const Pending* pending) {
    return std::pair(place_in_order(pending->submit.request), pending->since);
  });
  send(now, due);
  const auto rests = [&](const auto& item) {
    const Pending& pending = item.second;
    return !can_be_refused(pending.submit.request) && pending.sent_in == node_.spell() &&
           pending.read_through >= pending.came_at;
  };
  if (std::ranges::all_of(pending_, rests)) at_rest_in_ = node_.spell();
}

bool DeskRequests::is_due(const Pending& pending) const {
  return pending.sent_in != node_.spell() && pending.read_through >= pending.came_at &&
         !is_held_back(pending) && node_.can_submit(pending.submit.request);
}

// A job that is slow to answer 'latest' is not given changes too, until it has answered an ask
// that came after them. If it does not, they are refused, and their callers know that none was
// sent.
bool DeskRequests::is_held_back(const Pending& pending) const {
  if (std::holds_alternative<Attach>(pending.submit.request.action)) return gathered_at_ != kNever;
  return slow_ && pending.since >= proven_ &&
         urgency_of(pending.submit.request) == Urgency::kChange;
}

void DeskRequests::send(Time now, const std::vector<Pending*>& due) {
  for (auto first = due.begin(), end = first; first != due.end(); first = end) {
    ++end;
    if (!is_due(**first)) continue;
    Request request = (*first)->submit.request;
    while (end != due.end() && add_follower(request, (*end)->submit.request)) ++end;
    request.base = seen_;
    node_.submit(now, std::move(request));
    for (Pending* pending : std::span(first, end)) {
      pending->sent = true;
      pending->sent_in = node_.spell();
      pending->sent_after = outcomes_;
    }
  }
}

// Hearing a coordinator does not show that it hears us. A 'latest' does, and so tells a slow disk
// or a long queue from a one-way cut.
Time DeskRequests::probe_time(const Pending& pending) const {
  if (!can_be_refused(pending.submit.request)) return kNever;
  return std::max(pending.since, probed_) + kPatience / kProbesInAPatience;
}

void DeskRequests::flush_asks(Time now, DeskReplies& replies) {
  // One ticket serves all who have asked since the last, and nobody who asks later.
  if (!asks_.empty() && asks_.back().ticket == Ticket()) {
    const bool only_probes =
        std::ranges::all_of(asks_, [](const Ask& ask) { return ask.from == ConnectionId(); });
    // With a long election timeout, a probe that waited for a beat would get requests refused.
    const bool beats_suffice =
        2 * node_.settings().beat_interval() < kPatience / kProbesInAPatience;
    const Ticket ticket = node_.ask_latest(now, only_probes && beats_suffice);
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
  if (reads_left_ == 0) return {};
  Time earliest = asks_.empty() ? kNever : refusal_time(asks_.front().since);
  if (at_rest_in_ == node_.spell()) return earliest;
  for (const auto& [id, pending] : pending_) {
    if (is_due(pending)) return {};
    earliest = std::min({earliest, gathered_at_, probe_time(pending), refusal_time(pending)});
  }
  return earliest;
}

}  // namespace pset
