#include "launch/world/peer_waits.hpp"

#include "launch/membership/async_calls.hpp"

namespace pset::launch {

// A node that has passed the last fence may report its ranks' exits before our result has come.
constexpr Duration kTimeForResult = std::chrono::seconds(3);
// Ranks may compute for a while before they write their results.
constexpr Duration kShortestQuiet = std::chrono::seconds(30);

bool PeerWaits::serve(Time now) {
  const Duration elapsed = timer_.lap(now);
  const supervision::Notice& notice = daemon_.notice();
  const WorldState& logged = notice.state_of(plan_.set);
  // In place the world's nodes are unknown here, and no rank hears of a loss after the job's end.
  if (plan_.in_place && notice.unreported) return have_ranks_fallen_quiet(now, elapsed);
  if (plan_.in_place || logged.set != world_.set) {
    in_init_for_ = deserted_for_ = {};
    return false;
  }
  const size_t nodes = world_.ranks_by_node().size();
  const WireUp::Wait wait = crew_.wait_for_peers();

  in_init_for_ = wait == WireUp::Wait::kFirstFence ? in_init_for_ + elapsed : Duration();
  if (const auto answer = request_.take(); answer && !*answer) told_of_ = {};
  const bool is_long = plan_.init_limit != Duration() && in_init_for_ >= plan_.init_limit;
  if (is_long && logged.current && !request_.is_out() && told_of_ != world_.set) {
    told_of_ = world_.set;
    submit(request_, plan_.dir, {WorldNote{world_.set, InitAwaited{}}});
  }
  if (size_t{2} * logged.in_init.count() >= nodes) crew_.note_awaited();

  const bool waits = wait != WireUp::Wait::kNone;
  const bool lacks_node = notice.unreported && *notice.unreported < nodes;
  if (lacks_node && have_ranks_fallen_quiet(now, elapsed)) return true;
  // Before the job's end, a rank that skips MPI_Finalize fails its world anyway.
  const bool is_deserted = (waits && lacks_node) || (notice.ended && crew_.is_deserted());
  deserted_for_ = is_deserted ? deserted_for_ + elapsed : Duration();
  return deserted_for_ >= kTimeForResult || (waits && logged.lacks_nodes);
}

// Nothing shows a wait in any other MPI call. The job has failed already, so its ranks are left
// alone only for as long as they write.
bool PeerWaits::have_ranks_fallen_quiet(Time now, Duration elapsed) {
  quiet_for_ += elapsed;
  if (now < measure_at_) return false;
  measure_at_ = now + std::chrono::seconds(1);
  const uint64_t written = crew_.bytes_written();
  if (std::exchange(written_, written) != written) quiet_for_ = {};
  return quiet_for_ >= std::max(kShortestQuiet, plan_.policy.grace);
}

}  // namespace pset::launch
