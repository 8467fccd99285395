#include "cli/commands/node_watch.hpp"

#include <sys/stat.h>

#include <thread>

#include "base/fresh_name.hpp"
#include "cli/daemons.hpp"
#include "cli/history/job_log.hpp"
#include "cli/which_run.hpp"
#include "launch/membership/quorum_watch.hpp"
#include "local/end_note.hpp"

namespace pset::cli {
namespace {

// Daemons wait for longer than this for a node that has not heard of the end.
constexpr Duration kSurelyTold = std::chrono::seconds(10);

}  // namespace

Sight NodeWatch::look() {
  if (const Result<> ours = check_directory(); !ours) return look_elsewhere(ours.error());
  const auto status = admin::call(dir_, admin::GetStatus{peers_.empty()}, kWaitInterval);
  if (!status && status.error().status == PSET_CONFLICT) return look_elsewhere(status.error());
  if (status && is_another(status->job)) {
    return look_elsewhere(
        Error{PSET_CONFLICT, fmt::format("another run has taken {}", dir_.string())});
  }
  if (status && end_in(*status)) return {end_in(*status)};
  if (status) learn_from(*status);
  if (status && status->end_nearby && status->end_nearby->job == run()) {
    return {End{status->end_nearby->status}};
  }
  if (status && job_ == JobId()) return look_beside_empty_daemon(*status);
  if (status && status->in_touch) {
    remote_.reset();
    survey_.reset();
    std::this_thread::sleep_for(kWaitInterval);
    return {.stall = stall_in(*status)};
  }
  if (status || has_daemon(dir_)) {
    if (peers_.empty() && log_has_changed()) {
      if (std::optional<End> end = learn_from_log(status.has_value())) return {end};
    }
    std::optional<End> end = look_elsewhere(std::nullopt).end;
    if (!end && may_have_missed_the_end()) {
      return {.lost = Error{PSET_UNREACHABLE,
                            "the job's other daemons went while this node was out of touch, so "
                            "it may have ended; another node's log would tell"}};
    }
    return {.end = std::move(end), .stall = status ? stall_in(*status) : Stall()};
  }
  if (log_has_changed()) {
    if (std::optional<End> end = learn_from_log(false)) return {end};
  }
  // A slow disk may have kept the end from the log.
  if (const std::optional<int32_t> noted = read_end_note(dir_, run())) {
    const Result<> ours = check_owner(dir_);
    return ours ? Sight{End{*noted}} : look_elsewhere(ours.error());
  }
  return look_elsewhere(Error{
      PSET_UNREACHABLE,
      fmt::format("no daemon answers in {} or on the job's other nodes, and no log there shows "
                  "the job's end",
                  dir_.string())});
}

// A job that may have ended must not be requeued.
Sight NodeWatch::look_beside_empty_daemon(const admin::Status& status) {
  std::this_thread::sleep_for(kWaitInterval);
  const EmptyWatch::Verdict verdict =
      (empty_ ? *empty_ : empty_.emplace(dir_, patience_, kWaitInterval)).look(status);
  return {.lost = verdict.lost,
          .stall = verdict.alone || was_told_of_its_end(status) ? Stall() : stall_in(status)};
}

bool NodeWatch::finds_no_majority(const std::vector<Address>& among) {
  if (!survey_ && note_) {
    survey_.emplace(note_->address, among);
    if (const auto identity = launch::identity_in(*note_)) survey_->greet_as(*identity);
  }
  return survey_ && survey_->finds_no_majority();
}

// Daemons that are gone so soon after this one last heard them did not go for the job's end. Any
// later, that looks just like their crash, or a restart of them all.
bool NodeWatch::may_have_missed_the_end() {
  if (peers_.empty() || !finds_no_majority(peers_)) return false;
  const Time now = current_time();
  if (now < accounted_until_) accounted_until_ = now + kSurelyTold;
  return now >= accounted_until_;
}

// An earlier job may still have it, and a later one may take it.
Result<> NodeWatch::check_directory() {
  const Result<JobNote> note = find_job_note(dir_);
  if (note_ && note && note->identity != note_->identity) {
    const bool was_over = remote_ && remote_->end() && !remote_->was_in_time();
    if (current_time() >= sure_at_ && !was_over) {
      return fail(PSET_CONFLICT, "another job has taken {}", dir_.string());
    }
    note_.reset();
    remote_.reset();
    survey_.reset();
    empty_.reset();
    peers_.clear();
    hosts_.clear();
    job_ = {};
    known_ = {};
  }
  if (note_) return {};
  return check_job(dir_, JobClaim::from_environment(), Intent::kTakePart).map([&] {
    if (note) note_ = *note;
  });
}

void NodeWatch::follow(JobId job) {
  if (std::exchange(job_, job) == job) return;
  remote_.reset();
  survey_.reset();
}

void NodeWatch::learn_from(const admin::Status& status) {
  if (!knows_its_job(status)) {
    if (hosts_.empty()) hosts_ = hosts_in(status);
    return;
  }
  follow(status.job);
  if (status.in_touch) meant_ = status.job;
  sure_at_ = Time();
  if (status.since_in_touch) {
    accounted_until_ =
        std::max(accounted_until_, current_time() - *status.since_in_touch + kSurelyTold);
  }
  // The remote log must not miss the entries that add seats.
  const std::pair sizes(status.roster_size, status.seats);
  if (sizes != std::exchange(sizes_, sizes)) peers_.clear();
  for (const admin::Seat& seat : status.roster) {
    if (!seat.retired) peers_.push_back(seat.host.address);
  }
  known_ = status.applied;
}

// A long log takes too long to read at every look.
bool NodeWatch::log_has_changed() {
  struct stat facts {};
  if (::stat((dir_ / "log").c_str(), &facts) != 0) return false;
  const LogStamp stamp{facts.st_ino, facts.st_size, facts.st_mtim.tv_sec, facts.st_mtim.tv_nsec};
  return std::exchange(log_stamp_, stamp) != stamp;
}

// The log may be damaged, or be moved as it is read. Other nodes can still tell. A second call
// to a frozen daemon would last for longer than those stay after the job's end.
std::optional<End> NodeWatch::learn_from_log(bool has_answered) {
  if (is_another(run_id_in(dir_))) return std::nullopt;
  Roster roster;
  try {
    JobLog log = has_answered ? JobLog(dir_) : JobLog::from_files(dir_);
    if (log.lacks_entries()) progress(log.gap());
    if (std::optional<End> end = log.end(); end || !peers_.empty()) return end;
    known_ = log.last();
    for (auto next = log.after(Index()); next; next = log.after(next->index)) {
      const EntryPointer& entry = next->entry;
      if (entry->genesis) follow(entry->genesis->job);
      if (entry->roster) roster = roster.changed(*entry->roster);
    }
  } catch (const Failure& failure) {
    if (failure.status() == PSET_BAD_ARGUMENT) throw;
    progress(failure.what());
  }
  roster.voters().for_each([&](NodeId seat) { peers_.push_back(roster.host(seat).address); });
  return std::nullopt;
}

// `lost` is what to say if no daemon is there either.
Sight NodeWatch::look_elsewhere(const std::optional<Error>& lost) {
  const std::vector<Address>& hosts = hosts_.empty() && note_ ? note_->some_hosts : hosts_;
  const std::vector<Address>& peers = job_ == JobId() ? hosts : peers_;
  if (!remote_ && note_ && !peers.empty()) {
    try {
      remote_.emplace(*note_, run(), peers, known_);
    } catch (const Failure& failure) {
      // This node's address, or the key file, may be back at the next look.
      if (!std::exchange(told_of_no_calls_, true)) progress(failure.what());
    }
  }
  if (!remote_) {
    std::this_thread::sleep_for(kWaitInterval);
    return {.lost = lost};
  }
  // Empty daemons stay for ever, but too few of them can begin no job.
  const bool alive =
      remote_->watch(kWaitInterval) && (remote_->has_job() || !finds_no_majority(hosts));
  // This node has missed that end, but it is older than this command all the same.
  const bool is_meant = meant_ != JobId() || sure_at_ == Time() || remote_->was_in_time() ||
                        patience_ == Duration::zero() || is_part_of_a_rank(run()) ||
                        is_fresh_name(note_->identity.name);
  if (remote_->end() && !is_meant) {
    std::this_thread::sleep_for(kWaitInterval);
    return {.lost = Error{PSET_CONFLICT, no_new_run(dir_, run()).what()}};
  }
  return {.end = remote_->end(),
          .lost = alive ? std::nullopt : lost,
          .is_searching = remote_->has_open_calls()};
}

}  // namespace pset::cli
