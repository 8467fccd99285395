#include "launch/membership/quorum_watch.hpp"

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <mutex>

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

// Each look counts for one step at most, however late it comes, so a suspension counts for little.
void PeerWatch::watch(const std::stop_token& stop) {
  const Duration step =
      std::clamp<Duration>(plan_.patience / kLooksInAPatience, 100ms, kLongestStep);
  std::mutex mutex;
  std::unique_lock lock(mutex);
  Duration alone_for{};
  for (Time looked = current_time(); !stop.stop_requested();) {
    const bool alone = is_alone();
    const Time now = current_time();
    alone_for = alone ? alone_for + std::min(now - looked, step) : Duration();
    looked = now;
    stranded_ = alone_for > plan_.patience;
    std::condition_variable_any().wait_for(lock, stop, step, [] { return false; });
  }
}

bool PeerWatch::is_alone() {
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
    survey_.emplace(status->host.address, voters_in(*status));
    if (const auto identity = find_job_note(plan_.dir).and_then(identity_in))
      survey_->greet_as(*identity);
  }
  return status && !status->in_touch && !status->ended && survey_ && survey_->finds_no_majority();
}

}  // namespace pset::launch
