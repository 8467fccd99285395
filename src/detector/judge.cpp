#include "detector/judge.hpp"

#include <algorithm>

namespace pset {
namespace {

std::vector<std::string> sets_with(const Directory& directory, ProcessId process) {
  std::vector<std::string> names;
  if (directory.has_only_worlds()) {
    if (const WorldRecord* world = directory.world_of(process)) names.push_back(world->name());
    return names;
  }
  for (const SetPointer& set : directory.view().sets()) {
    if (set->members.rank_of(process)) names.push_back(set->id.name);
  }
  return names;
}

std::set<std::string> sets_on(const Directory& directory, NodeId node) {
  std::set<std::string> names;
  for (const ProcessId process : directory.live_processes_on(node)) {
    for (std::string& name : sets_with(directory, process)) names.insert(std::move(name));
  }
  return names;
}

}  // namespace

Judge::Judge(const Membership& membership, const Directory& directory, Patience& patience,
             Term term, Time now)
    : membership_(membership),
      directory_(directory),
      elected_at_(now),
      silence_(patience.settings(), patience, now),
      evidence_(membership.self().value_or(NodeId()), term, silence_, patience),
      burst_(patience.settings(),
             [&directory](ProcessId process) { return sets_with(directory, process); }),
      lost_nodes_(patience.settings(), {std::bind_front(sets_on, std::cref(directory)),
                                        std::bind_front(&Judge::matters, this)}) {}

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
  accused_ = is_spared(Cause::kNodeSilent) ? Bitmap() : that_matter(evidence_.accused(now));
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
  if (is_spared(Cause::kNodeSilent)) return release(now, {}, false);
  findings.dead.merge(silence_.broken());
  const LostNodes::Signs signs{.dead = that_matter(findings.dead),
                               .suspects = that_matter(findings.suspects - findings.dead),
                               .doubted = std::move(findings.doubted)};
  auto [ready, next_at] = lost_nodes_.sort(now, membership_.committed(), signs);
  weigh_at_ = std::min(weigh_at_, next_at);
  if (!ready.empty()) return release(now, std::move(ready), false);
  // Those that wait go along with any other deaths, or at the burst's limit.
  std::vector<NodeId> waiting;
  signs.dead.for_each([&](NodeId node) { waiting.push_back(node); });
  return release(now, std::move(waiting), !signs.dead.empty() || !signs.suspects.empty());
}

Bitmap Judge::that_matter(const Bitmap& nodes) const {
  Bitmap kept;
  nodes.for_each([&](NodeId node) {
    if (matters(node)) kept.set(node);
  });
  return kept;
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

}  // namespace pset
