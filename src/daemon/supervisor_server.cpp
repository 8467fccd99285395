#include "daemon/supervisor_server.hpp"

#include <sys/socket.h>

#include <algorithm>

#include "daemon/fence_duty.hpp"
#include "directory/wholeness.hpp"
#include "local/unix_socket.hpp"
#include "wire/key.hpp"

namespace pset {
namespace {

using supervision::Notice;
using supervision::Report;

// For a full socket, or for want of descriptors.
constexpr Duration kRetryInterval = std::chrono::milliseconds(100);

int64_t count_left(const Report& report) {
  return std::ranges::count(report.ranks, supervision::Standing::kLeft,
                            &supervision::Rank::standing);
}

// Its cost follows the node's worlds, and not the job's.
std::vector<supervision::WorldNews> news_of_worlds(const Node& node, const Report& report) {
  const Directory& directory = node.directory();
  if (!directory.declares_worlds()) return {};
  std::vector<const WorldRecord*> records;
  if (const std::optional<NodeId> self = node.self()) records = directory.worlds_on(*self);
  for (const std::string& name : report.worlds) {
    if (const WorldRecord* record = directory.world(name)) records.push_back(record);
  }
  std::ranges::sort(records, {}, &WorldRecord::name);
  records.erase(std::unique(records.begin(), records.end()), records.end());
  std::vector<supervision::WorldNews> news;
  news.reserve(records.size());
  for (const WorldRecord* record : records)
    news.push_back({record->terms, record->state, record->end});
  return news;
}

// Adds what a launcher says of its worlds, as far as the log lacks it.
void add_news_of_worlds(Supervision& summary, const Report& report, const Directory& directory,
                        NodeId self) {
  summary.only_serves = summary.only_serves || report.only_serves;
  for (const std::string& name : report.lost_outputs) {
    const WorldRecord* world = directory.declares_worlds() ? directory.world(name) : nullptr;
    if (world != nullptr && !world->has_lost_output) summary.lost_outputs.push_back(name);
  }
  const std::string* logged = directory.job_status().folders().mark_of(self);
  if (report.folder_mark && (logged == nullptr || *logged != report.folder_mark))
    summary.folder_mark = report.folder_mark;
}

bool are_only_services_left(const Directory& directory) {
  const JobStatus& status = directory.job_status();
  return directory.ended() && !status.serving().empty() &&
         (status.awaited() - status.serving() - status.flushing()).empty();
}

}  // namespace

void SupervisorServer::listen(Descriptor listener) {
  listening_.reset();
  listener_ = std::move(listener);
  retry_at_ = Time();
}

void SupervisorServer::note_attach(ProcessId process, pid_t pid) {
  missing_.note_attach(process);
  const auto has_ranks = [](const Connection& one) {
    return one.report && !one.report->ranks.empty();
  };
  // After a restart, a process may be back before its supervisor is.
  const std::optional<NodeId> self = node_.self();
  const bool expects = !has_heard_ && self && node_.directory().job_status().awaited().test(*self);
  if (expects || std::ranges::any_of(connections_, has_ranks)) programs_.add(process, pid);
}

bool SupervisorServer::step(Time now, const Effects& effects) {
  if (effects.ended_job) ended_job_ = effects.ended_job;
  const bool retrying = now >= retry_at_;
  if (retrying) retry_at_ = kNever;
  if (std::exchange(has_callers_, false) || retrying) accept(now);
  bool news = retrying || effects.restored || !effects.applied.empty();
  connections_.remove_if([&](Connection& connection) {
    news = news || connection.readable;
    return std::exchange(connection.readable, false) && !receive(connection);
  });
  // A snapshot may have passed over the outcome. A repeat does no harm.
  if (effects.restored) submission_.reset();
  for (const Applied& applied : effects.applied) {
    for (const Change& change : applied.batch.changes) absorb(change);
  }

  const std::optional<NodeId> self = node_.is_replaying() ? std::nullopt : node_.self();
  if (began_ == kNever && node_.in_touch(now)) began_ = now;
  Supervision summary = self ? sum_up(now, *self) : Supervision();
  if (self) add_missing(now, *self, summary);
  if (!connections_.empty()) notify(now, self && is_logged(summary, *self), news);
  if (summary.stake == Stake::kNone && has_unreported_member()) summary.stake = Stake::kRanks;
  if (has_unreported_leave()) summary.stake = Stake::kResults;
  if (summary.stake != Stake::kRanks) summary.only_flushes = false;
  return self && !is_logged(summary, *self) && !node_.directory().concluded() &&
         submit(now, std::move(summary));
}

bool SupervisorServer::has_ranks_after_the_end() const {
  const auto launches = [](const Connection& one) { return one.charge.stake == Stake::kMembers; };
  const std::optional<NodeId> self = node_.self();
  return node_.directory().ended() && self && std::ranges::any_of(connections_, launches) &&
         has_members_on(node_.directory(), *self);
}

void SupervisorServer::accept(Time now) {
  while (Descriptor socket{
      ::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)}) {
    const auto peer = same_user_peer(socket.get());
    if (!peer) continue;
    Connection& added = connections_.emplace_back(std::move(socket), *peer);
    added.id = programs_.add_supervisor(*peer);
    added.watch.emplace(loop_, added.channel.descriptor(), [&added] { added.readable = true; });
  }
  if (errno != EAGAIN) {  // the listener stays readable, and watching it would spin
    listening_.reset();
    retry_at_ = now + kRetryInterval;
  } else if (!listening_) {
    listening_.emplace(loop_, listener_.get(), [this] { has_callers_ = true; });
  }
}

bool SupervisorServer::receive(Connection& connection) {
  if (const std::optional<std::string> bytes = connection.channel.receive()) {
    Result<Report> report = decode<Report>(*bytes);
    if (!report) return false;
    // An earlier run's supervisor must not fail this one. Ours calls again once the log is back.
    if (report->job != JobId() && report->job != node_.job()) {
      // The log of a concluded job never comes back, so its status is all that we can tell.
      if (ended_job_ && ended_job_->job == report->job)
        std::ignore = connection.channel.send(Notice{.concluded = End{ended_job_->status}});
      return false;
    }
    has_heard_ = true;
    if (!connection.report) missing_.note_arrival(connection.charge.supervisor, report->memo);
    connection.charge.stake = report->only_flushes ? Stake::kNone : report->stake;
    if (!loss_) loss_ = report->loss;
    programs_.recall(connection.id, report->ranks);
    connection.left = count_left(*report);
    connection.idle.clear();
    for (size_t place = 0; place < report->ranks.size(); ++place) {
      if (report->ranks[place].standing <= supervision::Standing::kSpare)
        connection.idle.push_back(place);
    }
    connection.report = *std::move(report);
  }
  if (!connection.channel.has_hung_up()) return true;
  programs_.remove_supervisor(connection.id);
  const Stake stake = connection.charge.stake;
  if (stake == Stake::kNone) return false;
  has_death_ = true;
  missing_.note_death(connection.charge);
  if (stake == Stake::kResults && !loss_) loss_ = loss_of_supervisor();
  return false;
}

void SupervisorServer::absorb(const Change& change) {
  if (!submission_ || std::ranges::count(change.outcomes, submission_->id, &Outcome::request) == 0)
    return;
  if (submission_->tells_of_death) has_death_ = false;
  const std::vector<Programs::SupervisorId> exited = std::move(submission_->exited);
  submission_.reset();
  if (!change.status) return;
  owns_stake_ = owns_stake_ || change.status->stake;
  for (Connection& connection : connections_) {
    if (std::ranges::count(exited, connection.id) != 0) connection.exit_is_logged = true;
  }
}

Supervision SupervisorServer::sum_up(Time now, NodeId self) const {
  const Directory& directory = node_.directory();
  Supervision summary{.died = has_death_};
  if (!directory.job_status().loss()) summary.loss = loss_;
  for (const Connection& connection : connections_) {
    if (!connection.report) continue;
    const Report& report = *connection.report;
    Stake stake = report.stake;
    if (!report.fenced_set.empty()) summary.fences = true;
    if (stake == Stake::kMembers && !summary.fences) summary.fences = false;
    // A launcher that was replaced while it was frozen would hold up the status for ever. But
    // one without members may hold the last checkpoint.
    if (stake == Stake::kMembers) {
      const bool is_idle =
          directory.ended() && !has_members_on(directory, self) && !directory.owes_flush();
      stake = is_idle ? Stake::kNone : Stake::kRanks;
    }
    if (stake != Stake::kNone) {
      summary.only_flushes =
          report.only_flushes && (summary.only_flushes || summary.stake == Stake::kNone);
    }
    summary.stake = std::max(summary.stake, stake);
    if (report.exit && !connection.exit_is_logged) summary.exits.push_back(*report.exit);
    add_news_of_worlds(summary, report, directory, self);
    for (const Run& run : report.finished) summary.finished.push_back(run);
  }
  const Stake logged = directory.job_status().stake_of(self);
  if (owns_stake_ || logged <= summary.stake) return summary;
  if (awaits_returns(now)) {
    summary.stake = logged;
    summary.only_flushes = directory.job_status().flushing().test(self);
  } else if (!has_heard_) {
    summary.died = true;
  }
  return summary;
}

// A spare may be given a rank, meet and end the job before its supervisor has had a turn.
bool SupervisorServer::has_unreported_member() const {
  return std::ranges::any_of(connections_, [](const Connection& connection) {
    return std::ranges::any_of(connection.idle, [&](size_t place) {
      return connection.report->ranks[place].standing >= supervision::Standing::kMember;
    });
  });
}

bool SupervisorServer::has_unreported_leave() const {
  return std::ranges::any_of(connections_, [](const Connection& one) {
    return one.report && one.report->stake == Stake::kRanks && count_left(*one.report) > one.left;
  });
}

// The last daemon's supervisors get as long to come back as its processes do.
bool SupervisorServer::awaits_returns(Time now) const {
  return began_ == kNever || now - began_ < node_.settings().process_timeout;
}

void SupervisorServer::add_missing(Time now, NodeId self, Supervision& summary) {
  using Harm = MissingSupervisors::Harm;
  const JobStatus& status = node_.directory().job_status();
  if (!has_submitted_)
    missing_.inherit(status.flushing().test(self) ? Stake::kNone : status.stake_of(self));
  const Harm harm = missing_.harm(node_.directory(), self);
  if (harm == Harm::kNone || status.loss() || loss_) return;
  summary.only_flushes = false;
  if (harm == Harm::kLoss && !awaits_returns(now)) {
    summary.loss = loss_ = loss_of_supervisor();
  } else {
    const Stake least = harm == Harm::kLoss ? status.stake_of(self) : Stake::kNone;
    summary.stake = std::max({summary.stake, least, Stake::kRanks});
  }
}

bool SupervisorServer::is_logged(const Supervision& summary, NodeId self) const {
  const JobStatus& status = node_.directory().job_status();
  return summary.stake == status.stake_of(self) && !status.outdated().test(self) && !summary.died &&
         !summary.loss && summary.exits.empty() &&
         summary.only_flushes == status.flushing().test(self) &&
         (!summary.only_serves || status.serving().test(self)) && summary.lost_outputs.empty() &&
         !summary.folder_mark &&
         (!summary.fences || *summary.fences == node_.directory().unfenced().fencers().test(self));
}

bool SupervisorServer::submit(Time now, Supervision summary) {
  const Spell spell = node_.spell();
  if (spell == Spell() || (submission_ && submission_->spell == spell)) return false;
  const bool died = summary.died;
  Request request{.base = node_.applied(),
                  .action = std::move(summary),
                  .seen = node_.directory().view().epoch()};
  if (!node_.can_submit(request)) return false;
  request.id = RequestId(random_id());
  submission_ = {request.id, spell, died};
  for (const Connection& connection : connections_) {
    if (connection.has_exit_to_log()) submission_->exited.push_back(connection.id);
  }
  has_submitted_ = true;
  node_.submit(now, std::move(request));
  return true;
}

void SupervisorServer::notify(Time now, bool logged, bool news) {
  const Directory& directory = node_.directory();
  Notice notice{.logged = logged,
                .job = node_.job(),
                .in_touch = node_.in_touch(now),
                .ended = directory.ended(),
                .concluded = directory.concluded(),
                .clock_offset = node_.clock_offset(),
                .held = directory.held(),
                .world = directory.only_world().state,
                .stops_services = are_only_services_left(directory)};
  if (directory.ended() && directory.job_status().loss())
    notice.unreported = directory.job_status().awaited().count();
  // The midst of a replay would show members that have since been replaced.
  if (node_.is_replaying()) return announced_.clear();
  // Declared worlds change only with an entry, which is news, so a quiet step need not read them.
  const std::string shared = encode(notice);
  if (std::exchange(announced_, shared) == shared && !news) return;
  programs_.update(directory);
  std::vector<Charge> charges;
  for (Connection& connection : connections_) {
    if (!connection.report) continue;
    for (supervision::Rank& rank : connection.report->ranks)
      programs_.describe(connection.id, rank, directory);
    connection.charge.processes = processes_of(connection.report->ranks);
    charges.push_back(connection.charge);
  }
  if (logged) notice.memo = missing_.write_memo(now, std::move(charges));
  for (Connection& connection : connections_) {
    if (!connection.report) continue;
    notice.number = connection.report->number;
    notice.ranks = connection.report->ranks;
    notice.worlds = news_of_worlds(node_, *connection.report);
    notice.fence = fence_duty(node_, connection.report->fenced_set);
    if (!connection.channel.send(notice)) retry_at_ = now + kRetryInterval;
  }
}

}  // namespace pset
