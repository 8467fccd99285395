#include "launch/peer_watch.hpp"

#include <algorithm>
#include <csignal>

#include "local/admin.hpp"

namespace pset::launch {
namespace {

using namespace std::chrono_literals;

constexpr int kLooksInAPatience = 16;
constexpr Duration kLongestStep = 1s;
constexpr Duration kLongestAnswer = 250ms;

std::vector<Address> voters_in(const admin::Status& status) {
  std::vector<Address> voters;
  for (const admin::Seat& seat : status.roster) {
    if (!seat.retired) voters.push_back(seat.host.address);
  }
  return voters;
}

}  // namespace

Result<Identity> identity_in(const JobNote& note) {
  return load_key(note.key_file).map([&](const Key& key) {
    return Identity{note.address, key, note.identity.digests()};
  });
}

// The launcher's signals are for its own thread.
PeerWatch::PeerWatch(const Plan& plan) : plan_(plan) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  thread_ = std::jthread([this](const std::stop_token& stop) { watch(stop); });
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

void PeerWatch::tend(Time touch_until) {
  std::unique_lock lock(mutex_);
  if (!peers_) return;
  if (!witnesses_) witnesses_.emplace(peers_->self);
  if (std::exchange(witnessed_, peers_) != peers_) witnesses_->follow(peers_->voters);
  if (auto late = std::exchange(late_, std::nullopt)) witnesses_->note_late(std::move(*late));
  lock.unlock();
  witnesses_->tend(touch_until);
}

std::optional<Deserted> PeerWatch::look() {
  std::optional<Time> since = look(own_);
  if (!since || !witnesses_ || !witnesses_->hide_nothing()) return std::nullopt;
  std::unique_lock lock(mutex_);
  const bool outdated = outdated_;
  if (!outdated && !std::exchange(wants_check_, true)) bell_.notify_one();
  lock.unlock();
  if (outdated) since = look(strict_);
  return since ? std::optional(Deserted{*since, own_.ports->majority_seen()}) : std::nullopt;
}

std::optional<Time> PeerWatch::look(Survey& survey) {
  if (const std::lock_guard lock(mutex_); survey.peers != peers_) {
    survey.peers = peers_;
    survey.ports.emplace(peers_->self, peers_->voters, survey.proof);
    if (survey.greeter) survey.ports->greet_as(*survey.greeter);
  }
  return survey.ports ? survey.ports->look() : std::nullopt;
}

// Each look counts for one step at most, however late it comes, so a suspension counts for little.
void PeerWatch::watch(const std::stop_token& stop) {
  const Duration step =
      std::clamp<Duration>(plan_.patience / kLooksInAPatience, 100ms, kLongestStep);
  Survey survey{PortSurvey::Proof::kHalfRefuse};
  if (const auto identity = read_job_note(plan_.dir).and_then(identity_in))
    survey.greeter = *identity;
  Duration alone_for{};
  for (Time looked = current_time(); !stop.stop_requested();) {
    const Result<admin::Status> status = follow_roster();
    const bool alone = status && !status->in_touch && !status->ended && look(survey);
    const Time now = current_time();
    alone_for = alone ? alone_for + std::min(now - looked, step) : Duration();
    looked = now;
    stranded_ = alone_for > plan_.patience;

    std::unique_lock lock(mutex_);
    if (status && status->in_touch) outdated_ = false;
    if (!bell_.wait_for(lock, stop, step, [this] { return wants_check_; })) continue;
    lock.unlock();
    const bool outdated = plan_.hears_of_new_roster(job_, peers_->voters, known_at_);
    lock.lock();
    outdated_ = outdated;
    wants_check_ = false;
  }
}

Result<admin::Status> PeerWatch::follow_roster() {
  auto status = admin::call(plan_.dir, admin::GetStatus{sizes_.second == 0}, kLongestAnswer);
  const auto is_news = [&] {
    return status && status->seats > 0 && status->seats >= sizes_.second &&
           std::pair(status->roster_size, status->seats) != sizes_;
  };
  if (is_news() && status->roster.empty()) {
    status = admin::call(plan_.dir, admin::GetStatus{true}, kLongestAnswer);
  }
  if (is_news()) {
    sizes_ = {status->roster_size, status->seats};
    roster_ = status->roster;
    const std::lock_guard lock(mutex_);
    peers_ = std::make_shared<const Peers>(Peers{status->host.address, voters_in(*status)});
    outdated_ = false;
  }
  if (status && std::pair(status->roster_size, status->seats) == sizes_) {
    job_ = status->job;
    known_at_ = status->applied;
    std::set<Address> late;
    status->late.for_each([&](NodeId seat) { late.insert(roster_.at(seat.value).host.address); });
    const std::lock_guard lock(mutex_);
    late_ = std::move(late);
  }
  return status;
}

}  // namespace pset::launch
