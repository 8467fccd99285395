#include "run/director.hpp"

#include "plan/random.hpp"
#include "rig/system.hpp"
#include "run/progress.hpp"

namespace pset::drill {
namespace {

using namespace std::chrono_literals;

// Slow preparations are made this far ahead. A storm's order then reaches every host before its
// instant, and their own timers release it.
constexpr Nanos kNotice = 300ms;
constexpr Nanos kStormCountLead = 15ms;
constexpr Nanos kLookForCoordinatorEvery = 50ms;

}  // namespace

void Director::begin(Casting& casting, Nanos start, Nanos from) {
  casting_ = &casting;
  last_strike_ = start_ = start;
  const auto& occurrences = crew_.plan.occurrences;
  std::vector<uint32_t> ours = sequence(0, occurrences.size());
  std::erase_if(ours,
                [&](uint32_t one) { return occurrences[one].at < from || !casting.concerns(one); });
  // Gates close before all else at their time: the round may be the work of an event listed
  // earlier.
  for (const uint32_t occurrence : ours) {
    const Event& event = crew_.plan.event_of(occurrence);
    if (event.during == During::kAnyTime) continue;
    const Nanos time = start + occurrences[occurrence].at;
    if (event.victims.relays || event.action == Action::kStorm) {
      crew_.agenda.at(time - kNotice, [this] { crew_.survey.find_relays(); });
    }
    crew_.agenda.at(time, [this, occurrence] { wait_at_gate(occurrence); });
  }
  for (const uint32_t occurrence : ours) {
    const Event& event = crew_.plan.event_of(occurrence);
    if (event.during != During::kAnyTime) continue;
    const Nanos time = start + occurrences[occurrence].at;
    if (event.action == Action::kStorm) {
      crew_.agenda.at(time - kNotice, [this, occurrence] { prepare_storm(occurrence); });
    } else {
      crew_.agenda.at(time, [this, occurrence, time] { take_turn(occurrence, time); });
    }
  }
}

bool Director::is_waiting() const {
  return !without_coordinator_.empty() ||
         std::ranges::any_of(at_gate_, [](const auto& gate) { return !gate.second.empty(); });
}

void Director::end() {
  ended_ = true;
  for (const auto& [during, waiting] : at_gate_) {
    if (waiting.empty()) continue;
    give_up(waiting.front(), during == During::kAgreement ? "no round began" : "no meeting began");
  }
  if (!without_coordinator_.empty()) {
    give_up(*without_coordinator_.begin(), "there was no coordinator");
  }
}

void Director::give_up(uint32_t occurrence, std::string_view cause) const {
  throw std::runtime_error(crew_.plan.complaint(occurrence, cause));
}

void Director::prepare_storm(uint32_t occurrence) {
  crew_.survey.find_relays();
  const Nanos time = std::max(start_ + crew_.plan.occurrences[occurrence].at, now() + kNotice / 4);
  crew_.agenda.at(time - kStormCountLead,
                  [this, occurrence] { crew_.meter.begin_storm(occurrence); });
  release_storm(occurrence, time);
  crew_.agenda.at(time, [this, occurrence, time] {
    record({.occurrence = occurrence, .began = time, .time = time});
    crew_.meter.end_storm(occurrence);
  });
}

void Director::release_storm(uint32_t occurrence, Nanos time) {
  crew_.board.post({.kind = Order::Kind::kStorm,
                    .at = time,
                    .occurrence = occurrence,
                    .set = crew_.plan.event_of(occurrence).set});
  Cluster::ring(crew_.cluster.hosts(crew_.cluster.joined_nodes()));
}

Gate& Director::gate_for(During during) const {
  return during == During::kAgreement ? crew_.injector.controls().syncs
                                      : crew_.board.shared().meetings;
}

// A drill that is short of CPU runs late, but keeps the file's order: a restart must not overtake
// the deaths that it is for.
void Director::take_turn(uint32_t occurrence, Nanos time) {
  std::erase_if(spans_, [&](const Span& span) { return span.end <= time; });
  Nanos turn = time;
  for (const Span& span : spans_) {
    if (span.planned_end <= crew_.plan.occurrences[occurrence].at) turn = std::max(turn, span.end);
  }
  if (turn == time) return come_due(occurrence);
  ++strikes_to_come_;
  crew_.agenda.at(turn, [this, occurrence, turn] {
    --strikes_to_come_;
    take_turn(occurrence, turn);
  });
}

void Director::come_due(uint32_t occurrence) {
  if (crew_.plan.event_of(occurrence).victims.relays) crew_.survey.find_relays();
  strike(occurrence, {});
}

void Director::wait_at_gate(uint32_t occurrence) {
  const Event& event = crew_.plan.event_of(occurrence);
  if (event.action == Action::kStorm) crew_.meter.begin_storm(occurrence);
  crew_.meter.sample();
  at_gate_[event.during].push_back(occurrence);
  if (event.during == During::kAgreement && !following_) follow_coordinator();
  gate_for(event.during).close();
}

void Director::follow_coordinator() {
  following_ = !at_gate_[During::kAgreement].empty();
  if (!following_) return;
  casting_->follow_rounds();
  crew_.agenda.at(now() + kLookForCoordinatorEvery, [this] { follow_coordinator(); });
}

void Director::watch_gates() {
  for (const During during : {During::kAgreement, During::kRebuild}) {
    if (gate_for(during).is_reached()) watch_gate(during, gate_for(during));
  }
}

void Director::watch_gate(During during, Gate& gate) {
  const Nanos since = gate.reached_at();
  // Too late for this round to be sure: wait for the next.
  if (during == During::kAgreement && now() > since + kLongestSyncHold * 3 / 4)
    return gate.let_through();
  for (const uint32_t occurrence : std::exchange(at_gate_[during], {})) strike(occurrence, since);
  gate.open();
}

void Director::strike(uint32_t occurrence, Nanos held_since) {
  const Event& event = crew_.plan.event_of(occurrence);
  if (event.action == Action::kStorm) {
    const Nanos time = now();
    release_storm(occurrence, time);
    record({.occurrence = occurrence, .began = time, .time = time, .held = now() - held_since});
    return crew_.meter.end_storm(occurrence);
  }
  if (!casting_->is_ready(occurrence)) {
    without_coordinator_.insert(occurrence);
    return crew_.agenda.at(now() + kLookForCoordinatorEvery, [this, occurrence] {
      without_coordinator_.erase(occurrence);
      crew_.plan.event_of(occurrence).during == During::kAnyTime ? come_due(occurrence)
                                                                 : wait_at_gate(occurrence);
    });
  }

  const auto choice = casting_->choose(occurrence);
  if (!choice) give_up(occurrence, choice.error().message);
  if (!*choice) return;
  const Targets& chosen = **choice;
  if (event.over == Nanos{} || chosen.empty()) return hit(occurrence, chosen, chosen, held_since);
  Random random = Random(crew_.plan.scenario.seed).stream("times", occurrence);
  Window window;
  const Nanos opens = now();
  for (const uint32_t victim : random.sample(chosen, chosen.size())) {
    // One victim is hit at once if a round or a meeting is being held for it.
    const bool at_once = window.empty() && held_since != Nanos{};
    window.emplace(opens + Nanos(at_once ? 0 : random.below(event.over.count())), victim);
  }
  ++strikes_to_come_;
  spans_.push_back({crew_.plan.occurrences[occurrence].at + event.over, opens + event.over});
  hit_due(occurrence, chosen, std::move(window), held_since);
}

void Director::hit_due(uint32_t occurrence, const Targets& chosen, Window window,
                       Nanos held_since) {
  const Action action = crew_.plan.event_of(occurrence).action;
  Targets victims;
  for (const Nanos time = now(); !window.empty() && window.begin()->first <= time;) {
    const uint32_t victim = window.extract(window.begin()).mapped();
    if (action == Action::kJoin ? crew_.plan.site.owns(victim)
                                : crew_.survey.applies(action, victim)) {
      victims.push_back(victim);
    }
  }
  std::ranges::sort(victims);
  if (!victims.empty()) hit(occurrence, victims, chosen, held_since);
  if (window.empty()) {
    --strikes_to_come_;
    return;
  }
  const Nanos next = window.begin()->first;
  crew_.agenda.at(next, [this, occurrence, chosen, window = std::move(window)]() mutable {
    hit_due(occurrence, chosen, std::move(window), {});
  });
}

void Director::hit(uint32_t occurrence, const Targets& victims, const Targets& chosen,
                   Nanos held_since) {
  const Event& event = crew_.plan.event_of(occurrence);
  if (held_since == Nanos{}) crew_.meter.sample();
  const Nanos began = now();
  Injector::Hit hit{began};
  if (event.action == Action::kPublish) {
    crew_.board.post(
        {Order::Kind::kPublish, hit.time, occurrence, victims.front(), event.set, event.count});
    Cluster::ring(crew_.cluster.hosts_of_slots(victims));
  } else {
    hit = crew_.injector.hit(event, victims, chosen);
  }
  record({.occurrence = occurrence,
          .began = began,
          .time = hit.time,
          .victims = victims,
          .held = held_since == Nanos{} ? Nanos{} : now() - held_since});
  if (!event.lasts) return;
  // On a busy machine nft can take seconds, which must not come out of the fault's time.
  const Nanos end = std::max(hit.time, hit.in_force_by) + *event.lasts;
  const Nanos due = crew_.plan.occurrences[occurrence].at + *event.lasts;
  spans_.push_back({due + event.over, end});
  // What is due within the scenario still happens, however late the strike was.
  const bool owed = due <= crew_.plan.scenario.duration;
  if (owed) ++strikes_to_come_;
  crew_.agenda.at(end, [this, occurrence, victims, owed, relieve = hit.relieve] {
    if (owed) --strikes_to_come_;
    if (ended_ && !owed) return;
    crew_.meter.sample();
    record({.occurrence = occurrence,
            .relief = true,
            .began = now(),
            .time = relieve(),
            .victims = victims});
  });
}

void Director::record(Strike strike) {
  strike.action = crew_.plan.event_of(strike.occurrence).action;
  strike.wiped = crew_.plan.event_of(strike.occurrence).disk == Disk::kEmpty;
  crew_.journal.add(strike);
  last_strike_ = std::max(last_strike_, strike.time);
  const bool on_slots = hits_processes(strike.action) || strike.action == Action::kPublish;
  const std::string victims = format_ranges(to_runs(strike.victims));
  progress("{:7.3f} s  {}{}{}", to_seconds(strike.time - start_), strike.relief ? "end of " : "",
           name_of(strike.action),
           victims.empty() ? ""
                           : fmt::format(": {} {:.60}{}", on_slots ? "slots" : "nodes", victims,
                                         victims.size() > 60 ? "..." : ""));
}

}  // namespace pset::drill
