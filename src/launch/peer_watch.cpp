#include "launch/peer_watch.hpp"

#include <algorithm>
#include <csignal>

#include "local/admin.hpp"
#include "storage/stored_log.hpp"

namespace pset::launch {
namespace {

using namespace std::chrono_literals;

constexpr int kLooksInAPatience = 16;
constexpr Duration kLongestStep = 1s;
constexpr Duration kLongestAnswer = 250ms;
constexpr Duration kCheckLife = 1s;

std::vector<Address> voters_in(const admin::Status& status) {
  std::vector<Address> voters;
  for (const admin::Seat& seat : status.roster) {
    if (!seat.retired) voters.push_back(seat.host.address);
  }
  return voters;
}

// Whether the log has all entries up to `known`, and no change of the roster after them.
bool keeps_roster_after(const std::filesystem::path& dir, Index known) {
  const auto log = StoredLog::open_read_only(dir);
  if (!log || !(*log)->damage().empty() || (*log)->state().last < known) return false;
  for (Index index = known; index < (*log)->state().last;) {
    const Result<IndexedEntry> next = (*log)->recall(index);
    if (!next || next->entry->roster) return false;
    index = next->index;
  }
  return true;
}

}  // namespace

Result<Identity> identity_in(const JobNote& note) {
  return load_key(note.key_file).map([&](const Key& key) {
    return Identity{note.address, key, note.identity.digests()};
  });
}

// The launcher's signals are for its own thread.
PeerWatch::PeerWatch(const std::filesystem::path& dir, Duration patience) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  thread_ = std::jthread([=, this](const std::stop_token& stop) { watch(stop, dir, patience); });
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

std::optional<Time> PeerWatch::look() {
  const std::optional<Time> since = look(own_);
  if (!since) return std::nullopt;
  {
    const std::lock_guard lock(mutex_);
    const Time now = current_time();
    if (now > checked_ + kCheckLife / 2 && !std::exchange(wants_check_, true)) bell_.notify_one();
    if (now < checked_ + kCheckLife && own_.peers == peers_) return since;
  }
  return look(strict_);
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
void PeerWatch::watch(const std::stop_token& stop, const std::filesystem::path& dir,
                      Duration patience) {
  const Duration step = std::clamp<Duration>(patience / kLooksInAPatience, 100ms, kLongestStep);
  Survey survey{PortSurvey::Proof::kHalfRefuse};
  if (const auto identity = read_job_note(dir).and_then(identity_in)) survey.greeter = *identity;
  Duration alone_for{};
  for (Time looked = current_time(); !stop.stop_requested();) {
    const Result<admin::Status> status = follow_roster(dir);
    const bool alone = status && !status->in_touch && !status->ended && look(survey);
    const Time now = current_time();
    alone_for = alone ? alone_for + std::min(now - looked, step) : Duration();
    looked = now;
    stranded_ = alone_for > patience;

    std::unique_lock lock(mutex_);
    if (!bell_.wait_for(lock, stop, step, [this] { return wants_check_; })) continue;
    lock.unlock();
    std::ignore = follow_roster(dir);
    const Time began = current_time();
    const bool kept = known_at_ && keeps_roster_after(dir, *known_at_);
    lock.lock();
    if (kept) checked_ = began;
    if (!kept) bell_.wait_for(lock, stop, kCheckLife / 2, [] { return false; });
    wants_check_ = false;
  }
}

Result<admin::Status> PeerWatch::follow_roster(const std::filesystem::path& dir) {
  auto status = admin::call(dir, admin::GetStatus{sizes_.second == 0}, kLongestAnswer);
  const auto is_news = [&] {
    return status && status->seats > 0 && status->seats >= sizes_.second &&
           std::pair(status->roster_size, status->seats) != sizes_;
  };
  if (is_news() && status->roster.empty()) {
    status = admin::call(dir, admin::GetStatus{true}, kLongestAnswer);
  }
  if (is_news()) {
    sizes_ = {status->roster_size, status->seats};
    const std::lock_guard lock(mutex_);
    peers_ = std::make_shared<const Peers>(Peers{status->host.address, voters_in(*status)});
    checked_ = {};
  }
  if (status) {
    const bool sound = status->disk_error.empty() && status->seats == sizes_.second;
    known_at_ = sound ? std::optional(status->applied) : std::nullopt;
  }
  return status;
}

}  // namespace pset::launch
