#include "cli/history/remote_log.hpp"

#include <algorithm>
#include <utility>

#include "base/address.hpp"
#include "base/fresh_name.hpp"
#include "base/lists.hpp"
#include "base/stride.hpp"
#include "cli/failure.hpp"
#include "cli/history/job_log.hpp"
#include "directory/applied_state.hpp"
#include "launch/membership/quorum_watch.hpp"

namespace pset::cli {
namespace {

using namespace std::chrono_literals;

// Daemons may stay for only 1.5 s after the end, and many may be dead or cut off.
constexpr size_t kAskedAtOnce = 4;
constexpr int kPortsTried = 8;
// A call that no kernel takes has been given up by then.
constexpr Duration kCallTaken = 2 * LinkTimes().connect;

// Daemons tell their callers apart by where they listen.
Address with_free_port(Address address) {
  const Descriptor probe(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_in name{.sin_family = AF_INET, .sin_addr = {htonl(ip_of(address))}};
  socklen_t size = sizeof name;
  auto* generic = reinterpret_cast<sockaddr*>(&name);
  if (::bind(probe.get(), generic, size) != 0 || ::getsockname(probe.get(), generic, &size) != 0) {
    throw system_failure("call other daemons from " + ip_to_string(ip_of(address)));
  }
  return make_address(ip_of(address), ntohs(name.sin_port));
}

}  // namespace

RemoteLog::RemoteLog(const JobNote& note, JobId job, std::vector<Address> peers, Index known)
    : job_(job),
      peers_(std::move(peers)),
      has_one_run_(is_fresh_name(note.identity.name)),
      known_(known) {
  Identity self = must(launch::identity_in(note));
  PSET_ASSERT(uv_loop_init(&loop_) == 0);
  try {
    // A port that was free a moment ago may have been taken.
    for (int tries = 1; !transport_; ++tries) {
      self.address = with_free_port(self.address);
      auto opened = Transport::open(&loop_, self, *this, counters_);
      if (opened || tries == kPortsTried) transport_ = must(std::move(opened));
    }
  } catch (const Failure&) {
    close();
    throw;
  }
  timer_ = make_handle(&loop_, this, uv_timer_init);
}

RemoteLog::~RemoteLog() { close(); }

void RemoteLog::close() {
  transport_.reset();
  timer_.reset();
  uv_run(&loop_, UV_RUN_DEFAULT);
  uv_loop_close(&loop_);
}

bool RemoteLog::watch(Duration time) {
  const Time start = current_time();
  answered_ = heard_a_quorum_ = false;
  // Neighbours in the list share a rack, and fail together.
  const uint64_t stride = scattering_stride(peers_.size());
  for (size_t asked = 0; asked < std::min(kAskedAtOnce, peers_.size()); ++asked) {
    ask(start, peers_[stride * turn_++ % peers_.size()]);
  }
  for (Time now = start; !end_ && now < start + time; now = current_time()) {
    transport_->flush(now);
    const Duration rest = std::clamp(transport_->deadline(), now, start + time) - now;
    uv_update_time(&loop_);
    uv_timer_start(
        &timer_->timer, [](uv_timer_t* timer) { uv_stop(timer->loop); },
        std::chrono::ceil<std::chrono::milliseconds>(rest).count(), 0);
    uv_run(&loop_, UV_RUN_ONCE);
  }
  // Only now, since a daemon that has missed the end may answer before those that have it.
  for (const auto& [job, from] : std::exchange(seen_beating_, {})) {
    if (!has_job() && !seen_ended_.contains(job)) take_up(current_time(), job, from);
  }
  return answered_ || std::ranges::any_of(unanswered_, [&](const auto& call) {
           return call.second + kCallTaken < start;
         });
}

void RemoteLog::ask(Time now, Address peer) {
  unanswered_.emplace(peer, now);
  if (!has_job()) transport_->send(now, peer, encode(Message{job_, Ping{}}));
  // Once its job has ended, a daemon answers only a pull.
  transport_->send(now, peer, encode(Message{job_, Pull{known_, known_}}));
}

// Any other job may be an earlier run on these hosts. An empty daemon inherits no end.
void RemoteLog::seek_job(Time now, Address from, JobId job, const Pong& pong) {
  unanswered_.erase(from);
  answered_ = true;
  if (job == JobId()) {
    seen_empty_.insert(from);
  } else if (pong.ended && !seen_empty_.contains(from) && !has_one_run_) {
    seen_ended_.insert(job);
  } else if (pong.ended) {
    take_up(now, job, from);
  } else if (pong.has_beat) {
    seen_beating_.emplace(job, from);
  }
}

void RemoteLog::take_up(Time now, JobId job, Address from) {
  job_ = job;
  was_in_time_ = true;
  ask(now, from);
}

void RemoteLog::on_message(Time now, Address from, std::string_view body) {
  const Result<Message> message = decode<Message>(body);
  if (const auto* pong = message ? std::get_if<Pong>(&message->body) : nullptr; pong && !has_job())
    return seek_job(now, from, message->job, *pong);
  const auto* pulled = message ? std::get_if<Pulled>(&message->body) : nullptr;
  if (pulled == nullptr || message->job != job_) return;
  unanswered_.erase(from);
  answered_ = true;
  heard_a_quorum_ = heard_a_quorum_ || pulled->in_touch;
  if (pulled->part) return learn(now, from, *pulled->part);
  const Index before = known_;
  Index index = pulled->log.after.index;
  for (const EntryPointer& entry : pulled->log.entries) {
    index = index.next();
    if (index == known_.next() && index <= pulled->log.commit) learn(*entry);
  }
  if (pulled->in_touch && !pulled->more && !end_) was_in_time_ = true;
  if (pulled->more && known_ != before) ask(now, from);
}

// Each peer's first part comes again with every watch(), which is what ends a fetch that has
// stalled.
void RemoteLog::learn(Time now, Address from, const SnapshotPart& part) {
  if (part.index <= known_) return;
  const std::optional<SnapshotParts> parts = snapshot_.receive(now, from, part);
  if (const auto wanted = snapshot_.take_ask(now, LinkTimes().connect)) {
    transport_->send(now, wanted->first, encode(Message{job_, Pull{.part = wanted->second}}));
  }
  if (!parts) return;
  const SnapshotPointer snapshot = must(join(*parts));
  const Roster& roster = snapshot->roster;
  roster.voters().for_each([&](NodeId seat) { add_once(peers_, roster.host(seat).address); });
  end_ = must(decode<AppliedState>(snapshot->state)).directory.concluded();
  known_ = snapshot->index;
  ask(now, from);
}

void RemoteLog::on_link_lost(Time /*now*/, Address peer) { unanswered_.erase(peer); }

void RemoteLog::learn(const Entry& entry) {
  known_ = known_.next();
  if (entry.roster) {
    for (const NewSeat& seat : entry.roster->added) add_once(peers_, seat.host.address);
  }
  for (const Change& change : JobLog::batch_of(entry).changes) {
    if (!end_) end_ = conclusion_in(change);
  }
}

}  // namespace pset::cli
