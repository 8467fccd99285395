#include "sim/workload.hpp"

#include "sim/violation.hpp"

namespace pset::sim {
namespace {

constexpr Duration kShortestStep = 100ms;
constexpr Duration kLongestStep = 30s;
const std::vector<std::string> kScratchNames = {"a", "b", "c"};
const std::vector<std::string> kAllNames = {"ocean", "air", kCoupled, "a", "b", "c"};

// Two overlapping components and their union. The ranks above them are spares.
Layout draw_layout(Random& random, uint32_t ranks) {
  const auto working = static_cast<uint32_t>(random.between((ranks + 2) / 3, (ranks * 3 + 3) / 4));
  const auto ocean = static_cast<uint32_t>(random.between(1, working));
  const auto air_first = static_cast<uint32_t>(random.between(0, std::min(ocean, working - 1)));
  return {.sets = {{.name = "ocean", .ranks = {{0, ocean, 1}}},
                   {.name = "air",
                    .ranks = {{working - 1, working - air_first, -1}},
                    .repair = random.pick({PSET_REPAIR_REPLACE, PSET_REPAIR_SHRINK})},
                   {.name = kCoupled, .parents = {"ocean", "air"}}},
          .startup_limit = 2s,
          .meeting_limit = random.chance(0.15) ? 1500ms : 0ms};
}

SubmissionPointer submission_for(std::vector<Edit> edits) {
  return std::make_shared<Submission>(Publish{std::move(edits)});
}

}  // namespace

Workload::Workload(Cluster& cluster, Population& population)
    : cluster_(cluster),
      population_(population),
      random_(cluster.random()),
      programs_per_machine_(cluster.size() < 10 ? random_.between(1, 2) : 1),
      ranks_per_program_(cluster.size() < 10 ? random_.between(1, 2) : 1),
      longest_gap_(random_.pick<Duration>({100ms, 500ms, 500ms, 2s})),
      checking_(random_.chance(0.5)),
      share_watchful_(random_.pick({0.0, 0.0, 0.2, 1.0})),
      share_offering_(random_.chance(0.15) ? random_.pick({0.5, 1.0}) : 0.0),
      layout_(draw_layout(random_, cluster.size() * programs_per_machine_ * ranks_per_program_)),
      pace_(Random(random_).next()),
      share_plodding_(pace_.chance(0.15) ? 0.5 : 0.0),
      share_following_(pace_.pick({0.0, 0.7, 1.0})) {}

void Workload::begin() {
  for (uint32_t round = 0; round < programs_per_machine_; ++round) {
    for (const Machine machine : random_.sample(cluster_.all_but({}), cluster_.size())) {
      start_program(machine);
    }
  }
  active_ = true;
  act();
}

void Workload::refill(Machine machine) {
  while (population_.on(machine).size() < programs_per_machine_) start_program(machine);
}

void Workload::start_program(Machine machine) {
  Program& program = population_.start_program(machine);
  const bool plodding = pace_.chance(share_plodding_);
  if (plodding) program.take_long_steps();
  for (uint32_t count = 0; count < ranks_per_program_; ++count) {
    const Actor::Manner manner{random_.chance(0.5),
                               random_.chance(share_watchful_) && !plodding,
                               random_.chance(share_offering_),
                               plodding,
                               pace_.chance(share_following_),
                               pace_.chance(0.3)};
    Actor& actor = actors_.emplace_back(cluster_, program.open(next_rank_++), manner);
    if (plodding) plod(actor, Time());
  }
}

// Once the faults are over its steps are short, or no limit would hold for the next meeting.
void Workload::plod(Actor& actor, Time step_ends) {
  if (!actor.process().program().alive()) return;
  if (const Time now = cluster_.timeline().now(); now >= step_ends || !active_) {
    actor.check();
    step_ends = now + pace_.spread(kShortestStep, kLongestStep);
  }
  cluster_.timeline().after(kShortestStep, [=, this, &actor] { plod(actor, step_ends); });
}

void Workload::act() {
  if (!active_) return;
  cluster_.timeline().after(random_.spread(longest_gap_ / 256, longest_gap_), [this] { act(); });
  const uint64_t percent = random_.below(100);
  if (checking_) {
    for (Actor& actor : actors_) {
      if (!actor.plods()) actor.check();
    }
  }
  if (percent < 4) {
    meet_at_checkpoint();
  } else if (percent < 6) {
    for (Actor& actor : actors_) actor.ask_for_new_version();
  } else {
    // Calls come in small crowds, so that they overlap and merge.
    for (uint64_t crowd = random_.pick({1, 1, 2, 5}); crowd > 0; --crowd) {
      Actor& actor = actors_[random_.below(actors_.size())];
      cluster_.timeline().after(random_.spread(10us, 10ms), [this, &actor] { act_alone(actor); });
    }
  }
}

// One rank may come while it is behind on the log.
void Workload::meet_at_checkpoint() {
  Actor* late = random_.chance(0.3) ? &actors_[random_.below(actors_.size())] : nullptr;
  for (Actor& actor : actors_) {
    if (&actor != late) actor.meet_again();
  }
  if (late == nullptr) return;
  late->process().program().miss_next_entry([this, late] {
    if (active_) late->meet_without_waiting();
  });
}

void Workload::act_alone(Actor& actor) {
  if (!actor.attached() || (actor.plods() && actor.computing_on())) return;
  const uint64_t percent = random_.below(100);
  if (percent < 50) {
    actor.call(LatestCall{}, draw_timeout());
  } else if (percent < 70) {
    actor.call(LookupCall{draw_version(), random_.chance(0.3)}, draw_timeout());
  } else if (percent < 74) {
    const SetName set{kCoupled, cluster_.sets().last_version(kCoupled)};
    submit(actor, CommitCall{{set, static_cast<int64_t>(random_.below(1000))}});
  } else if (percent < 98) {
    std::vector<Edit> edits{draw_edit()};
    if (random_.chance(0.2)) edits.push_back(draw_edit());
    submit(actor, PublishCall{submission_for(std::move(edits))});
  } else {
    actor.leave();
  }
}

void Workload::submit(Actor& actor, const Call& call) {
  actor.call(call, draw_timeout(), [=, this, &actor](const Answer& answer) {
    if (answer.status != PSET_UNKNOWN || !active_) return;
    cluster_.timeline().after(random_.spread(1ms, 1s), [=, this, &actor] { submit(actor, call); });
  });
}

Edit Workload::draw_edit() {
  const SetModel& truth = cluster_.sets();
  const std::string name = random_.chance(0.1) ? "ocean" : random_.pick(kScratchNames);
  const SetModel::SetVersion* set = truth.current(name);
  std::vector<uint32_t> live;
  for (const auto& [process, seat] : truth.processes()) live.push_back(process.value);
  Edit edit{.set = {name, truth.last_version(name)}};

  if (!set && name != "ocean") {
    edit.set.version = Version();
    edit.members = to_runs(random_.sample(live, random_.between(1, 3)));
    edit.repair = random_.pick({PSET_REPAIR_REPLACE, PSET_REPAIR_SHRINK});
  } else if (!set || name == "ocean" || random_.chance(0.2)) {
    edit.kind = EditKind::kReplace;
    edit.members = {{PSET_ANY_SPARE, 1, 1}};
  } else {
    edit.kind = random_.pick({EditKind::kDelete, EditKind::kAdd, EditKind::kRemove});
    if (edit.kind != EditKind::kDelete) {
      edit.members = to_runs(random_.sample(edit.kind == EditKind::kAdd ? live : set->members, 1));
    }
  }
  return edit;
}

SetName Workload::draw_version() {
  const std::string name = random_.pick(kAllNames);
  const uint64_t next = cluster_.sets().last_version(name).value + 1;
  return {name, Version(next - random_.below(std::min<uint64_t>(next, random_.pick({3, 100}))))};
}

Duration Workload::draw_timeout() {
  return random_.chance(0.2) ? random_.spread(100us, 1s) : kForever;
}

void Workload::insist(Process& process, const Call& call, const Timeline::Action& then) {
  process.call(call, kForever, [=, this, &process](const Answer& answer) {
    if (answer.status == PSET_OK) return then();
    cluster_.timeline().after(50ms, [=, this, &process] { insist(process, call, then); });
  });
}

void Workload::observe(Machine machine, const std::function<void(Process&)>& then) {
  Process& observer = population_.start_program(machine).open(0, PSET_ROLE_OBSERVER);
  insist(observer, JoinCall{}, [then, &observer] { then(observer); });
}

std::function<bool()> Workload::probe(Machine machine) {
  const auto done = std::make_shared<bool>(false);
  const PublishCall publish{submission_for({{.set = {fmt::format("probe{}", ++probes_)}}})};
  observe(machine, [=, this](Process& observer) {
    insist(observer, publish,
           [=, this, &observer] { insist(observer, LatestCall{}, [done] { *done = true; }); });
  });
  return [done] { return *done; };
}

void Workload::end_job(Machine machine) {
  observe(machine, [this](Process& observer) { insist(observer, EndCall{}, [] {}); });
}

std::optional<std::string> Workload::unfinished() const {
  const SetModel& truth = cluster_.sets();
  const SetModel::SetVersion* coupled = truth.current(kCoupled);
  if (!coupled) return "the layout's sets have no version";
  const bool whole = std::ranges::count(coupled->members, PSET_VACANT) == 0;
  if (whole && !coupled->members.empty() && coupled->meetings.empty()) {
    return "no rank is vacant, but the ranks have not rebuilt";
  }
  for (const Actor& actor : actors_) {
    const Process& process = actor.process();
    if (!process.program().alive() || !truth.live(process.id())) continue;
    const bool must_meet = whole && std::ranges::count(coupled->members, process.id().value) != 0 &&
                           (actor.stopped() || layout_.meeting_limit > 0s);
    if (must_meet && !actor.computing_on() &&
        cluster_.daemon(process.program().machine()).running()) {
      return fmt::format("p{} waits at a meeting to which the others never come",
                         process.id().value);
    }
    if (actor.epoch() != truth.epoch()) {
      return fmt::format("p{} has not been given the current view", process.id().value);
    }
  }
  return std::nullopt;
}

}  // namespace pset::sim
