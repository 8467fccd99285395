#include "cli/stranding.hpp"

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <mutex>

#include "local/admin.hpp"

namespace pset::cli {
namespace {

using namespace std::chrono_literals;

constexpr size_t kAskedAtOnce = 64;
constexpr int kLooksInAPatience = 16;
constexpr Duration kLongestAnswer = 250ms;

std::vector<Address> voters_in(const admin::Status& status) {
  std::vector<Address> voters;
  for (const admin::Seat& seat : status.roster) {
    if (!seat.retired) voters.push_back(seat.host.address);
  }
  return voters;
}

}  // namespace

PortSurvey::PortSurvey(Address self, std::vector<Address> voters) : voters_(std::move(voters)) {
  PSET_ASSERT(uv_loop_init(&loop_) == 0);
  prober_.emplace(&loop_, self, [this](const Prober::Answer& answer) {
    if (!answer.listening) refusing_.insert(answer.from);
  });
}

PortSurvey::~PortSurvey() {
  prober_.reset();
  uv_run(&loop_, UV_RUN_DEFAULT);
  uv_loop_close(&loop_);
}

bool PortSurvey::finds_no_majority() {
  uv_run(&loop_, UV_RUN_NOWAIT);
  const bool none = !voters_.empty() && 2 * refusing_.size() >= voters_.size();
  const Time now = current_time();
  prober_->tick(now);
  for (size_t asked = 0; asked < std::min(kAskedAtOnce, voters_.size()); ++asked) {
    const Address voter = voters_[turn_++ % voters_.size()];
    refusing_.erase(voter);
    prober_->probe(now, voter);
  }
  return none;
}

// The command's signals are for its own thread.
StrandWatch::StrandWatch(const std::filesystem::path& dir, Duration patience) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  thread_ = std::jthread([=, this](const std::stop_token& stop) { watch(stop, dir, patience); });
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

// Each look counts for one step however late it comes, so a suspension counts for little.
void StrandWatch::watch(const std::stop_token& stop, const std::filesystem::path& dir,
                        Duration patience) {
  const Duration step = std::max<Duration>(patience / kLooksInAPatience, 100ms);
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopping;
  std::optional<PortSurvey> survey;
  Duration alone_for{};
  bool was_out = false;
  while (!stopping.wait_for(lock, stop, step, [&] { return stop.stop_requested(); })) {
    const auto status = admin::call(dir, admin::GetStatus{was_out && !survey}, kLongestAnswer);
    was_out = status && !status->in_touch && !status->ended;
    if (!was_out) {
      survey.reset();
    } else if (!survey && !status->roster.empty()) {
      survey.emplace(status->host.address, voters_in(*status));
    }
    alone_for = survey && survey->finds_no_majority() ? alone_for + step : Duration();
    stranded_ = alone_for > patience;
  }
}

}  // namespace pset::cli
