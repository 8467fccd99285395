#include "local/supervision_client.hpp"

#include <algorithm>

#include "directory/limits.hpp"
#include "local/end_note.hpp"
#include "local/job_note.hpp"

namespace pset::launch {
namespace {

constexpr Duration kConnectInterval = std::chrono::milliseconds(50);
constexpr Duration kLongestStep = std::chrono::seconds(1);

}  // namespace

void SupervisorLink::set_stake(Stake stake) {
  stake_ = stake;
  stake = owes_output_ ? Stake::kResults : std::max(stake, least_);
  if (std::exchange(report_.stake, stake) != stake) ask();
}

void SupervisorLink::set_least_stake(Stake least) {
  least_ = least;
  set_stake(stake_);
}

void SupervisorLink::note_only_flushes() {
  if (!std::exchange(report_.only_flushes, true)) ask();
}

void SupervisorLink::note_only_serves() {
  if (!std::exchange(report_.only_serves, true)) ask();
}

void SupervisorLink::note_lost_output(const std::string& world) {
  if (std::ranges::count(report_.lost_outputs, world) > 0) return;
  report_.lost_outputs.push_back(world);
  ask();
}

void SupervisorLink::note_folder_mark(std::string mark) {
  report_.folder_mark = std::move(mark);
  ask();
}

void SupervisorLink::owe_output(bool owes) {
  owes_output_ = owes;
  set_stake(stake_);
}

void SupervisorLink::note_loss(End loss) {
  if (report_.loss) return;
  loss.reason.resize(std::min<size_t>(loss.reason.size(), kMaxReasonBytes));
  report_.loss = std::move(loss);
  ask();
}

void SupervisorLink::note_finished(const Runs& processes) {
  for_each_number(processes, [&](uint32_t id) { append(report_.finished, id); });
  ask();
}

void SupervisorLink::log_exit(const RankExit& exit) {
  report_.exit = exit;
  ask();
}

size_t SupervisorLink::add_rank(Label label) {
  report_.ranks.push_back({label});
  ask();
  return report_.ranks.size() - 1;
}

void SupervisorLink::set_session(size_t rank, pid_t session) {
  report_.ranks[rank].session = session;
  ask();
}

void SupervisorLink::claim(size_t rank, const supervision::Program& program) {
  report_.ranks[rank].claims.push_back(program);
  ask();
}

void SupervisorLink::follow_world(std::string name) {
  report_.worlds.push_back(std::move(name));
  ask();
}

void SupervisorLink::unfollow_world(std::string_view name) {
  const auto found = std::ranges::find(report_.worlds, name);
  if (found != report_.worlds.end()) report_.worlds.erase(found);
  ask();
}

void SupervisorLink::serve(Time now) {
  if (!channel_ && !notice_.concluded && now >= connect_at_) {
    connect_at_ = now + kConnectInterval;
    connect();
  }
  if (channel_) {
    receive(*channel_);
    if (channel_->has_hung_up()) channel_.reset();
  }
  send();
  const Duration step = std::min(now - std::min(now, std::exchange(served_, now)), kLongestStep);
  out_of_touch_for_ = is_current() && notice_.in_touch ? Duration() : out_of_touch_for_ + step;
}

void SupervisorLink::send() {
  if (channel_ && !is_current()) channel_->send(report_);
}

void SupervisorLink::connect() {
  const JobClaim claim = JobClaim::from_environment();
  if (report_.job == JobId()) report_.job = claim.run;
  if (report_.job == JobId() && holds_another_runs_end(dir_, {})) return;
  Result<Descriptor> socket = connect_to_job(dir_, supervision::kSocketName, claim, Intent::kLook);
  if (socket) {
    channel_.emplace(*std::move(socket));
    return ask();
  }
  // Without the job's id, the note could be an earlier run's.
  if (report_.job == JobId()) return;
  if (const auto status = read_end_note(dir_, report_.job)) notice_.concluded = End{*status};
}

void SupervisorLink::receive(supervision::Channel& channel) {
  const std::optional<std::string> bytes = channel.receive();
  if (!bytes) return;
  Result<supervision::Notice> notice = decode<supervision::Notice>(*bytes);
  if (!notice) return;
  // A daemon without the job's log knows only the status, as an end note does.
  if (notice->concluded && notice->job == JobId()) {
    notice_.concluded = std::move(notice->concluded);
    return;
  }
  notice_ = *std::move(notice);
  // A daemon that hears no majority may have copied an earlier run's log.
  if (notice_.in_touch) report_.job = notice_.job;
  if (!notice_.memo.empty()) report_.memo = std::move(notice_.memo);
  // An older notice lacks the ranks and sessions that have been added since.
  if (notice_.number == report_.number) report_.ranks = std::move(notice_.ranks);
}

}  // namespace pset::launch
