#include "desk/desk.hpp"

#include <algorithm>
#include <utility>

#include "base/overloaded.hpp"
#include "desk/news.hpp"

namespace pset {
namespace {

constexpr size_t kMissedBytes = size_t{256} << 10;  // in one reply, unless one entry is larger
constexpr size_t kMissedEntries = 1024;

constexpr std::string_view kLostCommits =
    "the job has lost commits that this process has seen: too many disks were lost, or a recovery "
    "was forced";

News to_news(const Alarm& alarm) {
  return {.index = alarm.entry.previous(), .batch = encode(alarm), .alarm = true};
}

}  // namespace

Desk::Desk(Node& node, Kernel kernel)
    : node_(node),
      residents_(node, std::move(kernel)),
      requests_(node),
      meetings_(node),
      attach_ids_(node.incarnation().value) {}

void Desk::receive(Time now, ConnectionId from, ToDesk message) {
  if (const auto* hello = std::get_if<Hello>(&message)) {
    if (hello->job != JobId()) residents_.note_return();
    if (connections_.try_emplace(from, Connection{*hello}).second) unattended_.insert(from);
    return;
  }
  const auto found = connections_.find(from);
  if (found == connections_.end() || found->second.dismissed) return;
  Connection& connection = found->second;
  if (auto* recall = std::get_if<Recall>(&message)) {
    connection.recalls.push_back(std::move(*recall));
    unattended_.insert(from);
  } else if (connection.welcomed) {
    serve(now, from, std::move(message));
  } else if (const auto* claim = std::get_if<Claim>(&message)) {
    connection.claims.push_back(claim->process);
  }
}

void Desk::serve(Time now, ConnectionId from, ToDesk message) {
  std::visit(Overloaded{
                 [&](const Claim& claim) { residents_.claim(from, claim.process); },
                 [&](const Release& release) { residents_.release(from, release.process); },
                 [&](const Hung& hung) { residents_.hung(now, from, hung.process); },
                 [&](Submit& submit) {
                   if (auto* attach = std::get_if<Attach>(&submit.request.action)) {
                     attach->boot = residents_.vouch_for(connections_.at(from).hello.boot);
                     attach->followers = 0;  // no connection would answer for them
                     residents_.expect(from, submit.request.id);
                   }
                   // An earlier attempt's outcome may be in an entry that it has slept through.
                   if (submit.exposed) followers_.wake(from);
                   requests_.submit(now, from, std::move(submit), replies_);
                 },
                 [&](const Withdraw& withdraw) { requests_.withdraw(withdraw.request); },
                 [&](const Arrival& arrival) { meetings_.arrive(now, arrival, residents_.live()); },
                 [&](const Renew& renew) { meetings_.renew(now, renew.set); },
                 [&](const Hurry& hurry) {
                   if (hurry.entry == node_.applied().next()) node_.hurry(now, hurry.entry);
                 },
                 [&](const AskLatest& ask) { requests_.ask_latest(now, from, ask.ask); },
                 [&](const Fetch& fetch) {
                   connections_.at(from).fetch = fetch.first;
                   connections_.at(from).doubt = {};
                   unattended_.insert(from);
                 },
                 [&](Follow& follow) { followers_.follow(from, std::move(follow)); },
                 [](const Hello&) {},
                 [](const Recall&) {},
             },
             message);
}

void Desk::closed(ConnectionId connection) {
  connections_.erase(connection);
  unattended_.erase(connection);
  requests_.closed(connection);
  followers_.closed(connection);
  residents_.closed(connection);
}

void Desk::before_flush(Time now) {
  residents_.flush(now);
  const auto has_claims = [&](ConnectionId id) { return !connections_.at(id).claims.empty(); };
  if (std::ranges::none_of(unattended_, has_claims)) residents_.report_missing(now);
  requests_.flush(now, replies_);
  meetings_.flush(now, residents_.live());
  node_.await_processes(!connections_.empty() || residents_.awaits_any());
  if (!node_.in_touch(now) || node_.is_replaying()) return;
  for (const ConnectionId id : unattended_) {
    Connection& connection = connections_.at(id);
    if (connection.doubt == Ticket() && connection.needed() > node_.applied()) {
      connection.doubt = node_.ask_latest(now);
    }
  }
}

DeskEffects Desk::after_flush(Time /*now*/, const Effects& effects) {
  DeskEffects out;
  if (effects.ended_job && effects.ended_job->job != JobId()) ended_job_ = effects.ended_job;
  if (effects.restored) restore(*effects.restored);
  for (const Applied& applied : effects.applied) {
    absorb(applied);
    if (has_audience_)
      out.news.push_back(to_news(node_, applied.index, *applied.entry, applied.batch));
  }
  const Alarm* alarm = has_audience_ ? node_.alarm() : nullptr;
  if (alarm && std::exchange(alarmed_, alarm->order()) != alarm->order()) {
    out.news.push_back(to_news(*alarm));
    followers_.note(*alarm);
  }
  if (effects.restored || !effects.applied.empty()) meetings_.prune();
  replayed_ = replayed_ || (node_.applied() != Index() && !node_.is_replaying());
  if (effects.confirmed) {
    requests_.confirm(*effects.confirmed, replies_);
    residents_.confirm(*effects.confirmed);
  }
  confirmed_ = effects.confirmed.value_or(confirmed_);

  std::erase_if(unattended_, [&](ConnectionId id) {
    Connection& connection = connections_.at(id);
    attend(id, connection);
    return connection.dismissed ||
           (connection.welcomed && connection.recalls.empty() && !connection.fetch);
  });
  tell_stuck();
  if (const auto& reason = effects.stop ? effects.stop : effects.farewell) dismiss_all(*reason);
  out.replies = std::exchange(replies_, {});
  choose_whom_to_wake(out);
  return out;
}

void Desk::choose_whom_to_wake(DeskEffects& out) {
  if (!followers_.must_wake_any()) return;
  out.wakes_all = followers_.must_wake_all();
  if (!out.wakes_all) {
    for (const auto& [id, connection] : connections_) {
      if (followers_.must_wake(id)) out.woken.push_back(id);
    }
  }
  followers_.clear();
}

Time Desk::deadline() const {
  return std::min({residents_.deadline(), requests_.deadline(), meetings_.deadline()});
}

void Desk::absorb(const Applied& applied) {
  // A term's first entry makes any standing alarm void, and so concerns all who have heard that.
  if (has_audience_ && applied.entry->term != mark_.term) followers_.wake_all();
  mark_ = mark_of(*applied.entry);
  if (has_audience_ && !applied.entry->batch.empty())
    followers_.note(applied.batch, residents_.live());
  for (const ConnectionId sender : requests_.absorb(applied, residents_.live()))
    followers_.wake(sender);
  for (const Change& change : applied.batch.changes) residents_.absorb(change);
}

// Clients fetch what they have missed from the archive.
void Desk::restore(const Restored& restored) {
  mark_ = mark_of(restored.last);
  followers_.wake_all();
  residents_.restore(requests_.seen(), restored.live);
  requests_.skip_through(restored.index);
}

void Desk::attend(ConnectionId id, Connection& connection) {
  if (const Hello& hello = connection.hello;
      ended_job_ && hello.job == ended_job_->job && node_.job() != hello.job) {
    const int32_t status = ended_job_->status;
    return dismiss(id, {PSET_ENDED, describe_end({status}), status, hello.index.next()});
  }
  if (node_.applied() == Index()) return;
  const JobId job = node_.job();
  if (strangers_wait_ && connection.hello.job != job) return;
  const bool newcomer = connection.hello.job == JobId();
  if (!newcomer && connection.hello.job != job) {
    return dismiss(id, {PSET_UNREACHABLE, "this node's daemon serves another job"});
  }
  if (const JobId meant = connection.hello.meant; newcomer && meant != JobId() && meant != job) {
    return dismiss(
        id, {PSET_BAD_ARGUMENT,
             fmt::format("this node's daemon serves job {:016x}, and PSET_JOB_ID names another",
                         job.value)});
  }
  const std::optional<bool> lost = has_lost_commits(connection);
  if (lost == true) return dismiss(id, {PSET_SYSTEM_ERROR, std::string(kLostCommits)});
  // Its first view would not show the end, as the entry does to those who follow the log.
  if (const std::optional<End>& end = node_.directory().ended();
      end && newcomer && !connection.welcomed) {
    return dismiss(id, {PSET_ENDED, describe_end(*end), end->status});
  }
  std::erase_if(connection.claims, [&](ProcessId process) {
    // It may yet turn out to have that id from lost commits.
    if (!lost && residents_.is_claimed(process)) return false;
    residents_.claim(id, process);
    return true;
  });
  // A newcomer that was given a view from the midst of a replay would have to follow the rest.
  const bool ready = newcomer ? replayed_ : lost.has_value();
  if (!connection.welcomed && ready) {
    has_audience_ = connection.welcomed = true;
    told_stuck_.clear();
    const std::optional<uint32_t> rank = connection.hello.rank;
    replies_.push_back(
        {id, Welcome{job, node_.applied(), newcomer ? node_.directory().view().snapshot() : "",
                     node_.directory().layout_names(), node_.settings().process_timeout,
                     node_.settings().node_timeout, mark_, node_.directory().layout().meeting_limit,
                     rank ? attach_ids_.next(*rank) : RequestId()}});
  }
  answer_recalls(id, connection.recalls);
  // The client may have heard of the entry from an earlier daemon, before this one has it.
  if (connection.fetch && send_missed(id, *connection.fetch)) connection.fetch.reset();
}

std::optional<bool> Desk::has_lost_commits(const Connection& connection) {
  if (connection.needed() > node_.applied()) {
    const bool up_to_date = connection.doubt != Ticket() && connection.doubt <= confirmed_;
    return up_to_date ? std::optional(true) : std::nullopt;
  }
  const Hello& hello = connection.hello;
  if (connection.welcomed || hello.mark == EntryMark() || hello.index == Index()) return false;
  if (hello.index == node_.applied()) return hello.mark != mark_;
  if (hello.mark.term != node_.term_at(hello.index)) return true;
  const Result<EntryPointer> entry = node_.entry(hello.index);
  // Compaction has dropped it, and left no more to compare.
  if (!entry && entry.error().status == PSET_NOT_FOUND) return false;
  return entry ? std::optional(hello.mark != mark_of(**entry)) : std::nullopt;
}

// A daemon that is behind its client answers what it can, and the rest once it has caught up.
void Desk::answer_recalls(ConnectionId to, std::vector<Recall>& recalls) {
  const bool caught_up = connections_.at(to).welcomed;
  std::erase_if(recalls, [&](const Recall& recall) {
    const Version known = node_.directory().view().last_version(recall.set.name);
    if (!caught_up && known < recall.set.version) return false;
    Recalled answer = look_up(recall);
    if (answer.status == PSET_PENDING) return false;
    replies_.push_back({to, std::move(answer)});
    return true;
  });
}

Recalled Desk::look_up(const Recall& recall) {
  if (const std::string* kept = recent_.find(recall.set)) return {recall.query, PSET_OK, "", *kept};
  const Result<SetPointer> found = node_.history(recall.set);
  if (!found) return {recall.query, found.error().status, found.error().message};
  Recalled answer{recall.query, PSET_OK, "", encode_set(**found)};
  recent_.keep(recall.set, answer.set);
  return answer;
}

Missed Desk::missed_from(Index first) {
  Missed missed;
  size_t bytes = 0;
  for (Index after = std::max(first, Index(1)).previous();
       bytes < kMissedBytes && missed.entries.size() < kMissedEntries;) {
    const Result<IndexedEntry> next = node_.entry_after(after);
    if (!next) break;
    const auto& [index, entry] = *next;
    const Result<Batch> batch = decode<Batch>(entry->batch);
    if (!batch) break;
    bytes += entry->batch.size();
    missed.entries.push_back(to_news(node_, index, *entry, *batch));
    missed.entries.back().dropped = index.previous().value - std::exchange(after, index).value;
  }
  return missed;
}

bool Desk::send_missed(ConnectionId to, Index first) {
  Missed missed = missed_from(first);
  if (missed.entries.empty()) return false;
  if (const Alarm* alarm = node_.alarm()) missed.entries.push_back(to_news(*alarm));
  replies_.push_back({to, std::move(missed)});
  return true;
}

void Desk::dismiss(ConnectionId id, Farewell farewell) {
  Connection& connection = connections_.at(id);
  connection.dismissed = farewell.after == Index() || !connection.welcomed;
  if (!std::exchange(connection.bidden_farewell, true))
    replies_.push_back({id, std::move(farewell)});
}

// After any other reason to stop, another daemon may serve the same processes.
void Desk::dismiss_all(const Error& reason) {
  const std::optional<End>& end = node_.directory().ended();
  Farewell farewell{reason.status, reason.message, end ? end->status : 0, node_.applied()};
  if (reason.status == PSET_CONFLICT) {
    farewell = {PSET_SYSTEM_ERROR, std::string(kLostCommits)};
  } else if (reason.status != PSET_ENDED && reason.status != PSET_EVICTED) {
    return;
  }
  for (const auto& [id, connection] : connections_) {
    if (!connection.bidden_farewell) dismiss(id, farewell);
  }
}

void Desk::tell_forsaken() {
  for (const auto& [id, connection] : connections_) replies_.push_back({id, Forsaken{}});
}

void Desk::tell_stuck() {
  if (meetings_.empty() || node_.stuck_meetings().empty()) return;
  const Stuck stuck{meetings_.stuck()};
  if (stuck.meetings.empty()) return;
  std::string bytes = encode(stuck);
  if (bytes == told_stuck_) return;
  told_stuck_ = std::move(bytes);
  for (const auto& [id, connection] : connections_) {
    if (connection.welcomed) replies_.push_back({id, stuck});
  }
}

}  // namespace pset
