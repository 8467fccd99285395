// The figures that follow from a story.
#include <algorithm>
#include <numeric>

#include "cli/history/chronicle.hpp"

namespace pset::cli {
namespace {

// The mean of a figure over the job's worlds, each by the time for which it held its ranks.
template <class Figure>
double mean_of_worlds(const Chronicle& job, Figure figure) {
  double sum = 0;
  double weights = 0;
  for (const Chronicle& world : job.worlds) {
    const double weight =
        world.world.value().ranks * std::chrono::duration<double>(world.last - world.begin).count();
    sum += weight * figure(world);
    weights += weight;
  }
  return weights > 0 ? sum / weights : 0;
}

TimeShares shares_of_worlds(const Chronicle& job) {
  TimeShares shares;
  for (const auto part : {&TimeShares::redone, &TimeShares::restarting, &TimeShares::down}) {
    shares.*part =
        mean_of_worlds(job, [&](const Chronicle& one) { return one.time_shares().*part; });
    shares.useful -= shares.*part;
  }
  return shares;
}

}  // namespace

Duration Fault::before_verdict() const {
  const auto count = std::min<ptrdiff_t>(std::ssize(stages.times), RepairStages::kAlarm);
  return std::accumulate(stages.times.begin(), stages.times.begin() + count, Duration());
}

std::pair<Duration, Duration> Fault::standstill(Duration last) const {
  const Duration from = time - before_verdict();
  const Duration taken = std::max(recovery.taken, outage.value_or(Duration()));
  return {from, recovery.pending() ? last : std::min(from + taken, last)};
}

std::vector<Duration> Chronicle::recoveries() const {
  std::vector<Duration> times;
  for (const Fault& fault : faults) {
    if (fault.recovery.state == Recovery::State::kRecovered) times.push_back(fault.recovery.taken);
  }
  std::ranges::sort(times);
  return times;
}

size_t Chronicle::unrecovered() const {
  return std::ranges::count_if(faults, &Recovery::pending, &Fault::recovery);
}

std::string Chronicle::slowest_host(const Fault& fault) const {
  const std::optional<NodeId>& node = fault.stages.slowest;
  return node && node->value < nodes.size() ? nodes[node->value].host.name : "";
}

std::optional<Duration> Chronicle::lost_work() const {
  std::optional<Duration> total;
  const auto add = [&](const std::optional<Duration>& lost) {
    if (lost) total = total.value_or(Duration()) + *lost;
  };
  for (const Chronicle& one : worlds) add(one.lost_work());
  if (!worlds.empty()) return total;
  add(planned_loss);
  for (const Fault& fault : faults) {
    if (fault.lost) add(fault.lost->time);
  }
  return total;
}

std::optional<double> Chronicle::share_of_faults() const {
  Duration total{};
  for (const Fault& fault : faults) total += fault.outage.value_or(Duration());
  if (total == Duration() || last <= begin) return std::nullopt;
  if (!worlds.empty())
    return mean_of_worlds(*this,
                          [](const Chronicle& one) { return one.share_of_faults().value_or(0); });
  total += lost_work().value_or(Duration()) - planned_loss.value_or(Duration());
  return std::chrono::duration<double>(total) / (last - begin);
}

double Chronicle::share_slow() const {
  return last <= begin ? 0 : std::chrono::duration<double>(time_covered(slow)) / (last - begin);
}

TimeShares Chronicle::time_shares() const {
  if (!worlds.empty()) return shares_of_worlds(*this);
  if (last <= begin) return {};
  std::vector<std::pair<Duration, Duration>> spans;
  spans.reserve(faults.size());
  for (const Fault& fault : faults) spans.push_back(fault.standstill(last));
  std::ranges::sort(spans);
  Duration restarting{};
  for (Duration counted_until = begin; const auto& [from, to] : spans) {
    restarting += std::max(to - std::max(from, counted_until), Duration());
    counted_until = std::max(counted_until, to);
  }
  TimeShares shares;
  const auto take = [&](Duration time) {
    const double share =
        std::min(std::chrono::duration<double>(time) / (last - begin), shares.useful);
    shares.useful -= share;
    return share;
  };
  shares.down = take(down);
  shares.restarting = take(restarting);
  shares.redone = take(lost_work().value_or(Duration()));
  return shares;
}

}  // namespace pset::cli
