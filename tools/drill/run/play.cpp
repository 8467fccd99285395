#include "run/play.hpp"

#include "rig/system.hpp"
#include "run/company.hpp"

namespace pset::drill {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kStartLimit = 120s;
// After the last strike: time for a silence to be noticed, beyond its timeout.
constexpr Nanos kNoticeMargin = 1500ms;
constexpr Nanos kCalmFor = 100ms;
constexpr Nanos kAuditLimit = 15s;

// Every connected process holds the same view, and none is in a meeting that can be completed.
bool is_calm(Company& company) {
  std::optional<uint64_t> common;
  return std::ranges::all_of(company.survey.connected_slots(), [&](uint32_t slot) {
    const SlotState& state = company.board.slot(slot);
    const uint64_t epoch = state.epoch;
    if (!common) common = epoch;
    return epoch != 0 && epoch == common && !state.rebuilding;
  });
}

void start(Company& company) {
  const Nanos deadline = now() + kStartLimit;
  company.start_daemons(deadline);
  company.cluster.init_job();
  company.start_processes(deadline);
  company.job.start = company.job.ready;
  company.begin_load();
  company.injector.copy_disks();
  // The first meeting belongs to the start-up, and is left in peace unless an event is due.
  const auto& occurrences = company.plan.occurrences;
  const Nanos first = occurrences.empty() ? kLeastSettleTime : occurrences[0].at / 2;
  company.agenda.run_until([&] { return is_calm(company); },
                           company.job.start + std::min(first, kLeastSettleTime));
}

// A daemon that starts afresh gives its processes their whole timeout to come back.
bool may_wait_for_processes(const Event& event) {
  return event.action == Action::kRestart || event.action == Action::kPauseProcess ||
         event.limp.disk_full;
}

Nanos time_to_notice(const Scenario& scenario) {
  Nanos timeout = scenario.cluster.node_timeout;
  if (std::ranges::any_of(scenario.events, may_wait_for_processes)) {
    timeout = std::max(timeout, scenario.cluster.process_timeout);
  }
  return std::min(timeout + scenario.cluster.arp_wait + kNoticeMargin, kSettleLimit);
}

// Late events get the time that the promises allow them, and no more.
void settle(Company& company) {
  const Nanos notice = time_to_notice(company.plan.scenario);
  if (!company.plan.occurrences.empty()) company.agenda.run_until(company.last_strike() + notice);
  Nanos calm_since = now();
  const auto stays_calm = [&] {
    if (!is_calm(company)) calm_since = now();
    return now() >= calm_since + kCalmFor;
  };
  company.agenda.run_until(
      stays_calm, std::max(company.last_strike() + kSettleLimit, now() + kLeastSettleTime));
  company.meter.sample();
  company.job.end = now();
}

}  // namespace

void play(const Plan& plan, const Folders& folders) {
  Company company(plan, folders);
  CastingBySight casting(plan, company.board, company.survey);
  start(company);
  company.play_events(casting);
  settle(company);
  company.audit(now() + kAuditLimit);
  company.silence();
}

}  // namespace pset::drill
