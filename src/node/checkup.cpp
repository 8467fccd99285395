#include "node/checkup.hpp"

#include <algorithm>
#include <utility>

#include "base/lists.hpp"

namespace pset {
namespace {

// A prompt echo takes one off the suspicion, which therefore grows if over a quarter are slow.
constexpr int kSuspicionPerSlowEcho = 3;
constexpr int kSuspicionForATrial = 12;
constexpr int kRoundsBetweenIdleEchoes = 10;
constexpr int kRoundsBetweenCandidacies = 4;
constexpr int kBeatsBetweenTrials = 20;
constexpr size_t kPeers = 6;
// Entries that take half of a link of 1 Mbit/s count as a busy coordinator.
constexpr Duration kTimePerByte = std::chrono::microseconds(2);

size_t bytes_of(const Segment& segment) {
  size_t bytes = 0;
  for (const EntryPointer& entry : segment.entries) bytes += entry->batch.size();
  return bytes;
}

}  // namespace

Checkup::Checkup(const Log& log, const Patience& patience, const Election& election, Outbox& outbox,
                 std::function<Duration()> processor_time)
    : log_(log),
      patience_(patience),
      election_(election),
      outbox_(outbox),
      processor_time_(std::move(processor_time)) {}

// A gray coordinator finds many daemons late that are not, so one that watches goes on when named.
bool Checkup::is_first_heir(NodeId coordinator, const Bulletin& bulletin) const {
  const auto self = log_.membership().self();
  if (!self || *self == coordinator || log_.voteless()) return false;
  Bitmap unable = bulletin.late;
  unable.merge(bulletin.voteless);
  if (watch_ && watch_->term == log_.term()) unable.clear(*self);
  const std::vector<NodeId> heirs = election_.heirs(coordinator, unable);
  return !heirs.empty() && heirs.front() == *self;
}

void Checkup::beat(Time now, const Wave& wave, bool heir) {
  const Bulletin& bulletin = std::get<Beat>(wave.question).bulletin;
  const bool first = heir && is_first_heir(wave.origin, bulletin);
  if (watch_ && (watch_->term != log_.term() || (!first && watch_->suspicion == 0))) watch_.reset();
  if (!watch_ && first) watch_ = {wave.origin, log_.term(), now, now};
  if (!watch_) return;
  watch_->late = bulletin.late;
  const Duration gap = now - std::exchange(watch_->beat_at, now);
  const bool overdue = 2 * gap > 3 * patience_.settings().beat_interval();
  if (overdue && watch_->suspicion == 0 && now >= watch_->rest_until) {
    watch_->suspicion = kSuspicionPerSlowEcho;
    watch_->round_at = now;
  }
}

void Checkup::note_sent(const std::vector<Send>& sends) {
  for (const auto& [to, message] : sends) {
    if (!topic_of(message)) continue;
    const auto* down = std::get_if<Down>(&message.body);
    const size_t bytes = down ? bytes_of(*down->wave->segment()) : encode(message).size();
    sending_time_ += kTimePerByte * static_cast<int64_t>(bytes);
  }
}

void Checkup::send(NodeId to, Echo echo) {
  const Membership& membership = log_.membership();
  if (to != membership.self() && membership.audience().test(to))
    outbox_.send(membership.latest().host(to).address, std::move(echo));
}

void Checkup::receive(Time now, Echo echo) {
  const auto self = log_.membership().self();
  // A path that names a daemon twice would be a circle.
  if (!self || std::ranges::count(echo.path, *self) != 1 || echo.path.size() < 2) return;
  const auto place = std::ranges::find(echo.path, *self);
  if (place == echo.path.begin()) return note_return(now, echo);
  if (*self == echo.path.back()) echo.worked = sending_time_ + processor_time_();
  const NodeId next = echo.worked ? place[-1] : place[1];
  send(next, std::move(echo));
}

// One that goes by way of a peer has twice as far to go.
Duration Checkup::longest_prompt_echo() const {
  return 2 * watch_->quickest.value_or(Duration()) + patience_.settings().doubt_delay();
}

// Peers are held to a stricter limit, so that no delay which all daemons share can pass for the
// coordinator's own.
void Checkup::note_return(Time now, const Echo& echo) {
  if (!watch_ || !echo.worked || Time(echo.sent) > now) return;
  Watch& watch = *watch_;
  const Duration time = now - Time(echo.sent);
  const bool current = Time(echo.sent) == watch.round_began;
  if (echo.path.back() == watch.coordinator) {
    watch.quickest = std::min(time, watch.quickest.value_or(time));
    const bool prompt = current && time <= longest_prompt_echo();
    if (prompt) watch.score = -1;
    if (watch.trial) watch.trial->coordinator_answered(now, echo.path[1], prompt, *echo.worked);
  } else if (watch.trial) {
    const Duration longest =
        watch.quickest.value_or(Duration()) + patience_.settings().doubt_delay() / 3;
    watch.trial->peer_answered(echo.path.back(), current && time <= longest);
  }
}

std::optional<NodeId> Checkup::tick(Time now) {
  if (now < deadline()) return std::nullopt;
  // A silent coordinator is the election's matter, and one that has overrun is only busy.
  if (now >= watch_->beat_at + 5 * patience_.for_election() || patience_.for_work() > Duration() ||
      watch_->term != log_.term() || log_.voteless() || !log_.membership().self()) {
    watch_.reset();
    return std::nullopt;
  }
  const bool gray = end_round(now);
  begin_round(now);
  return gray ? std::optional(watch_->coordinator) : std::nullopt;
}

bool Checkup::end_round(Time now) {
  Watch& watch = *watch_;
  if (now >= watch.rest_until)
    watch.suspicion = std::clamp(watch.suspicion + watch.score, 0, kSuspicionForATrial);
  if (watch.trial && watch.trial->is_over()) {
    watch.suspicion = 0;
    watch.rest_until = now + kBeatsBetweenTrials * patience_.settings().beat_interval();
    watch.quickest.reset();  // the whole network may have become slower
  }
  if (watch.suspicion == 0) watch.trial.reset();
  if (watch.suspicion == kSuspicionForATrial && !watch.trial)
    watch.trial.emplace(watch.coordinator, choose_peers());
  return watch.trial && watch.trial->rounds() % kRoundsBetweenCandidacies == 0 &&
         watch.trial->finds_gray();
}

std::vector<NodeId> Checkup::choose_peers() const {
  std::vector<NodeId> peers;
  for (const Bitmap& shunned : {watch_->late, Bitmap()}) {
    for (const NodeId heir : election_.heirs(watch_->coordinator, shunned)) {
      if (heir != watch_->coordinator && heir != log_.membership().self() && peers.size() < kPeers)
        add_once(peers, heir);
    }
  }
  return peers;
}

void Checkup::begin_round(Time now) {
  Watch& watch = *watch_;
  const NodeId self = log_.membership().self().value_or(NodeId());
  Echo echo{{self, watch.coordinator}, now.time_since_epoch()};
  bool path_works = watch.quickest.has_value();
  if (watch.trial) {
    const NodeId by = watch.trial->begin_round();
    if (by != watch.coordinator) echo.path = {self, by, watch.coordinator};
    path_works = watch.trial->has_reached_coordinator(by);
    for (const NodeId peer : watch.trial->peers()) send(peer, {{self, peer}, echo.sent});
  }
  send(echo.path[1], echo);
  watch.score = path_works ? kSuspicionPerSlowEcho : 0;
  // Out of step with the beats, and so with a throttle that has their period.
  const Duration round =
      std::max(patience_.settings().beat_interval() * 47 / 100, longest_prompt_echo());
  watch.round_began = now;
  watch.round_at = now + round * (watch.suspicion == 0 ? kRoundsBetweenIdleEchoes : 1);
}

}  // namespace pset
