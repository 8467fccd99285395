#include "run/meter.hpp"

#include "base/hash.hpp"
#include "rig/child.hpp"
#include "rig/system.hpp"

namespace pset::drill {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kSampleEvery = 50ms;
constexpr Nanos kCountAnswersEvery = 2ms;
constexpr Nanos kLongestStorm = 2500ms;

uint64_t messages(const std::optional<admin::Status>& status) {
  return status ? status->counters.messages_sent + status->counters.messages_received : 0;
}

uint64_t retransmissions(const std::optional<admin::Status>& status) {
  return status ? status->counters.retransmissions : 0;
}

uint64_t increase(uint64_t before, uint64_t after) { return after - std::min(before, after); }

}  // namespace

void Meter::begin() {
  const std::vector<uint32_t> nodes = cluster_.running_nodes();
  const auto statuses = survey_.statuses(nodes);
  for (size_t index = 0; index < nodes.size(); ++index) {
    const pid_t pid = cluster_.daemon(nodes[index]).pid;
    baselines_[nodes[index]] = {now(), cpu_time(pid), messages(statuses[index]),
                                retransmissions(statuses[index])};
  }
}

void Meter::end() {
  const std::vector<uint32_t> nodes = cluster_.running_nodes();
  std::vector<Usage> usages(nodes.size());
  parallel_for(nodes.size(), [&](size_t index) {
    const Child& daemon = cluster_.daemon(nodes[index]);
    const auto known = baselines_.find(daemon.node);
    const bool restarted = known == baselines_.end() || known->second.time < daemon.born;
    const Baseline before = restarted ? Baseline{daemon.born} : known->second;
    Usage& usage = usages[index];
    usage = {
        .node = daemon.node, .span = now() - before.time, .cpu = cpu_time(daemon.pid) - before.cpu};
    const auto status = survey_.status(daemon.node);
    usage.memory_kib = memory_kib(daemon.pid);
    usage.peers = status ? status->counters.peak_peers : 0;
    usage.messages = increase(before.messages, messages(status));
    usage.retransmissions = increase(before.retransmissions, retransmissions(status));
  });
  for (const Usage& usage : usages) journal_.add(usage);
  for (const auto& [epoch, repair] : survey_.logged_repairs()) {
    LoggedRepair record{epoch.value, {repair.times.begin(), repair.times.end()}};
    if (repair.slowest) record.slowest = repair.slowest->value;
    journal_.add(record);
  }
}

void Meter::sample() {
  const std::vector<uint32_t>& nodes = survey_.connected_nodes();
  if (nodes.empty()) return;
  const auto status = survey_.status(nodes[hash_number(++samples_) % nodes.size()]);
  if (!status) return;
  journal_.add(Sample{now(), status->commit.value, status->coordinator ? status->term.value : 0});
}

void Meter::keep_sampling() {
  sample();
  agenda_.at(now() + kSampleEvery, [this] { keep_sampling(); });
}

void Meter::begin_storm(uint32_t occurrence) {
  Storm storm{now(), board_.shared().storm_answers, survey_.relays()};
  // In a small job, a survey that falls into an election finds none.
  if (storm.relays.empty()) storm.relays = cluster_.running_nodes();
  for (const uint32_t slot : survey_.connected_slots()) {
    storm.answers += board_.slot(slot).id != 0 ? 1 : 0;
  }
  storm.before = survey_.statuses(storm.relays);
  storms_[occurrence] = std::move(storm);
}

void Meter::end_storm(uint32_t occurrence) { await_answers(occurrence, now() + kLongestStorm); }

void Meter::await_answers(uint32_t occurrence, Nanos deadline) {
  const Storm& storm = storms_.at(occurrence);
  if (board_.shared().storm_answers < storm.answers && now() < deadline) {
    return agenda_.at(now() + kCountAnswersEvery,
                      [this, occurrence, deadline] { await_answers(occurrence, deadline); });
  }
  const auto after = survey_.statuses(storm.relays);
  Usage busiest{.occurrence = occurrence, .span = now() - storm.begin};
  for (size_t index = 0; index < after.size(); ++index) {
    const uint64_t handled = increase(messages(storm.before[index]), messages(after[index]));
    if (!storm.before[index] || handled < busiest.messages) continue;
    busiest.node = storm.relays[index];
    busiest.messages = handled;
  }
  journal_.add(busiest);
  storms_.erase(occurrence);
}

}  // namespace pset::drill
