#include "detector/judge.hpp"

#include <algorithm>

namespace pset {
namespace {

std::vector<std::string> sets_with(const View& view, ProcessId process) {
  std::vector<std::string> names;
  for (const SetPointer& set : view.sets()) {
    if (set->members.rank_of(process)) names.push_back(set->id.name);
  }
  return names;
}

}  // namespace

Judge::Judge(const Membership& membership, const Directory& directory, Patience& patience,
             Term term, Time now)
    : membership_(membership),
      settings_(patience.settings()),
      directory_(directory),
      elected_at_(now),
      silence_(patience.settings(), patience, now),
      evidence_(membership.self().value_or(NodeId()), term, silence_, patience),
      burst_(patience.settings(),
             [&directory](ProcessId process) { return sets_with(directory.view(), process); }) {}

bool Judge::is_spared(Cause cause) const {
  const bool for_silence =
      cause == Cause::kFrozen || cause == Cause::kMissing || cause == Cause::kNodeSilent;
  return directory_.ended() || (directory_.held() && for_silence);
}

void Judge::add(Time now, const Death& death) {
  const auto process = directory_.process(death.process);
  if (process && process->live && !is_spared(death.cause)) burst_.add(now, death);
}

// Observers change with every beat while a verdict is open, and slowly otherwise.
void Judge::beat(Time now, bool has_quorum) {
  silence_.beat(now, membership_.committed().voters(), has_quorum);
  lapses_ = silence_.lapses([&](NodeId node) { return matters(node); });
  shift_ += lapses_.empty() ? 1 : 8;
  accused_ = {};
  if (is_spared(Cause::kNodeSilent)) return;
  evidence_.accused(now).for_each([&](NodeId node) {
    if (matters(node)) accused_.set(node);
  });
}

void Judge::backed(Time now, Time started) {
  if (started > silence_.backed_at()) burst_.note_beat(now - started);
  silence_.backed(now, started);
}

Bulletin Judge::bulletin() const {
  Bitmap late = evidence_.unwatched();
  late.merge(silence_.late());
  // A successor may never see the release, from which they count afresh.
  return {.late = std::move(late),
          .shift = shift_ / 8,
          .lapses = held_ ? std::vector<Lapse>() : lapses_,
          .accused = accused_};
}

std::optional<Verdicts> Judge::take_verdicts(Time now) {
  // What a hold was for may have ended only just before its release.
  if (std::exchange(held_, directory_.held()) && !held_) {
    silence_.start_afresh();
    lapses_.clear();
    evidence_.start_afresh(now);
  }
  Evidence::Findings findings = evidence_.weigh(now, membership_.committed().voters());
  beat_after_ = findings.beat_after;
  weigh_at_ = findings.next_at;
  std::vector<NodeId> dead;
  bool suspects = false;
  if (!is_spared(Cause::kNodeSilent)) {
    findings.dead.merge(silence_.broken());
    findings.dead.for_each([&](NodeId node) {
      if (matters(node)) dead.push_back(node);
    });
    (findings.suspects - findings.dead).for_each([&](NodeId node) { suspects |= matters(node); });
    suspects |= is_rack_failing(now, dead, findings.doubted);
  }
  return release(now, std::move(dead), suspects);
}

std::optional<Verdicts> Judge::take_deaths(Time now) { return release(now, {}, true); }

std::optional<Verdicts> Judge::release(Time now, std::vector<NodeId> nodes, bool suspects) {
  burst_.drop([&](Cause cause) { return is_spared(cause); });
  auto deaths = burst_.take(now, {.judged = !nodes.empty(), .suspects = suspects});
  if (!deaths) return std::nullopt;
  Verdicts verdicts{*std::move(deaths), std::move(nodes), burst_.taken_since()};
  for (const NodeId node : verdicts.nodes) {
    const Time unheard_since = std::min(silence_.unanswered_since(node), verdicts.since);
    verdicts.silence =
        std::max(verdicts.silence, verdicts.since - std::max(unheard_since, elected_at_));
  }
  return verdicts;
}

// A rack loses power over seconds, which is further than witnesses see ahead. So from a rack's
// second death on, more are expected while any of its nodes is in doubt, and until it has been
// quiet: after only two, for half the time. Among deaths all over the job, those are chance.
bool Judge::is_rack_failing(Time now, const std::vector<NodeId>& dead, const Bitmap& doubted) {
  const Settings& settings = settings_;
  std::erase_if(found_at_, [&](const auto& found) {
    return now >= found.second + settings.burst_limit && std::ranges::count(dead, found.first) == 0;
  });
  for (const NodeId node : dead) found_at_.try_emplace(node, now);
  if (dead.empty() || found_at_.size() < 2) return false;

  const Roster& roster = membership_.committed();
  struct Toll {
    uint32_t deaths = 0;
    Time last = Time::min();
  };
  std::map<std::string_view, Toll> tolls;
  for (const auto& [node, time] : found_at_) {
    Toll& toll = tolls[roster.host(node).rack];
    ++toll.deaths;
    toll.last = std::max(toll.last, time);
  }
  std::erase_if(tolls, [&](const auto& toll) {
    const uint32_t deaths = toll.second.deaths;
    return toll.first.empty() || deaths < 2 || 2 * deaths <= found_at_.size();
  });
  bool failing = false;
  if (tolls.empty()) return failing;
  roster.voters().for_each([&](NodeId node) {
    const auto toll = tolls.find(roster.host(node).rack);
    if (toll == tolls.end() || found_at_.contains(node) || !matters(node)) return;
    const auto [deaths, last] = toll->second;
    const Time quiet_at = last + settings.burst_quiet / (deaths == 2 ? 2 : 1);
    if (now < quiet_at) weigh_at_ = std::min(weigh_at_, quiet_at);
    failing |= now < quiet_at || doubted.test(node);
  });
  return failing;
}

}  // namespace pset
