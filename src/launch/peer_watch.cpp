#include "launch/peer_watch.hpp"

#include <algorithm>
#include <condition_variable>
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
PeerWatch::PeerWatch(const std::filesystem::path& dir, Duration patience) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  thread_ = std::jthread([=, this](const std::stop_token& stop) { watch(stop, dir, patience); });
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

std::optional<Time> PeerWatch::look() { return look(own_); }

std::optional<Time> PeerWatch::look(Survey& survey) {
  if (const std::lock_guard lock(mutex_); survey.peers != peers_) {
    survey.peers = peers_;
    survey.ports.emplace(peers_->self, peers_->voters, survey.proof);
    if (survey.greeter) survey.ports->greet_as(*survey.greeter);
  }
  return survey.ports ? survey.ports->look() : std::nullopt;
}

// Each look counts for one step however late it comes, so a suspension counts for little.
void PeerWatch::watch(const std::stop_token& stop, const std::filesystem::path& dir,
                      Duration patience) {
  const Duration step = std::clamp<Duration>(patience / kLooksInAPatience, 100ms, kLongestStep);
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopping;
  Survey survey{PortSurvey::Proof::kHalfRefuse};
  if (const auto identity = read_job_note(dir).and_then(identity_in)) survey.greeter = *identity;
  std::pair<uint32_t, uint32_t> known;  // voters and seats: no two rosters have both alike
  Duration alone_for{};
  do {
    auto status = admin::call(dir, admin::GetStatus{known.second == 0}, kLongestAnswer);
    const auto is_news = [&] {
      return status && status->seats > 0 && status->seats >= known.second &&
             std::pair(status->roster_size, status->seats) != known;
    };
    if (is_news() && status->roster.empty()) {
      status = admin::call(dir, admin::GetStatus{true}, kLongestAnswer);
    }
    if (is_news()) {
      known = {status->roster_size, status->seats};
      const std::lock_guard guard(mutex_);
      peers_ = std::make_shared<const Peers>(Peers{status->host.address, voters_in(*status)});
    }
    const bool alone = status && !status->in_touch && !status->ended && look(survey);
    alone_for = alone ? alone_for + step : Duration();
    stranded_ = alone_for > patience;
  } while (!stopping.wait_for(lock, stop, step, [&] { return stop.stop_requested(); }));
}

}  // namespace pset::launch
