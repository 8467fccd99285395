// When and whom faults strike. fault_kinds.cpp, commands.cpp and hiccups.cpp have what each kind
// does.
#include "sim/faults.hpp"

namespace pset::sim {

const Faults::Kind Faults::kKinds[] = {
    {"kill a process", &Faults::kill_process, true},
    {"pause a process", &Faults::pause_process, true},
    {"kill the daemon", &Faults::kill_daemon, true},
    {"power off", &Faults::power_off, true},
    {"stall", &Faults::stall, true},
    {"starve", &Faults::starve, true},
    {"restart at once", &Faults::bounce, true},
    {"cut briefly", &Faults::blink_links, true},
    {"lose the carrier", &Faults::lose_carrier, true},
    {"flap under loss", &Faults::flap_under_loss, true},
    {"lose a fifth", &Faults::lose_a_fifth, true},
    {"lie to probes", &Faults::lie_to_probes, true},
    {"limit the rate", &Faults::limit_rate, true},
    {"narrow the path", &Faults::narrow_path, true},
    {"pause", &Faults::pause, true},
    {"reset links", &Faults::reset_links, true},
    {"light loss", &Faults::drizzle, true},
    {"join", &Faults::join, true},
    {"retire", &Faults::retire, true},
    {"replace", &Faults::replace, true},
    {"hold", &Faults::hold, true},
    {"hold at a verdict", &Faults::hold_at_a_verdict, true},
    {"drain", &Faults::drain, true},
    {"declare dead", &Faults::declare_dead, true},
    {"keep a value", &Faults::keep_value, true},
    {"recover", &Faults::recover, true},
    {"fill the disk", &Faults::fill_disk, true},
    {"hang the disk", &Faults::hang_disk, true},
    {"delete the log", &Faults::delete_log, true},
    {"empty the disk", &Faults::empty_disk, true},
    {"roll back the disk", &Faults::roll_back_disk, true},
    {"damage the disk", &Faults::damage_disk, true},
    {"slow the disk", &Faults::slow_disk, true},
    {"black out", &Faults::black_out, false},
    {"black out, and recover", &Faults::black_out_and_recover, false},
    {"partition", &Faults::partition, false},
    {"cut one way", &Faults::cut_one_way, false},
    {"fill a queue", &Faults::fill_queue, false},
    {"cut some links", &Faults::cut_some_links, false},
    {"flap", &Faults::flap_links, false},
    {"network storm", &Faults::storm, false},
    {"skew the clock", &Faults::skew_clock, false},
    {"commit narrowly, then forget", &Faults::forget_narrow_commits, false},
    {"commit narrowly, forget, and recover", &Faults::forget_and_recover, false},
};

Faults::Faults(Cluster& cluster, Population& population, Workload& workload, Operator& staff)
    : cluster_(cluster),
      population_(population),
      workload_(workload),
      operator_(staff),
      random_(cluster.random()),
      bound_(cluster),
      longest_gap_(random_.pick<Duration>({300ms, 1s, 2s, 3s})),
      longest_fault_(random_.pick<Duration>({100ms, 1s, 3s, 8s})),
      share_aimed_(random_.pick({0.0, 0.3, 0.8})) {
  const bool only_gentle = random_.chance(0.25);
  const double share = random_.pick({0.15, 0.3, 0.6});
  while (kinds_.empty()) {
    for (const Kind& kind : kKinds) {
      if (random_.chance(share) && (kind.gentle || !only_gentle)) kinds_.push_back(&kind);
    }
  }
  cluster_.on_moment = [this](Moment moment, Machine machine) { spring_traps(moment, machine); };
}

std::vector<std::string> Faults::names() {
  std::vector<std::string> names;
  for (const Kind& kind : kKinds) names.emplace_back(kind.name);
  return names;
}

void Faults::draw_only(const std::vector<std::string>& names) {
  kinds_.clear();
  for (const Kind& kind : kKinds) {
    if (std::ranges::count(names, kind.name) != 0) kinds_.push_back(&kind);
  }
}

void Faults::begin() {
  active_ = true;
  later(random_.between(0s, longest_gap_ / 2), [this] { next_fault(); });
}

void Faults::calm(const Machines& machines) {
  cluster_.mend_all();
  cluster_.network().set_weather({});
  for (const Machine machine : machines) {
    Daemon& daemon = cluster_.daemon(machine);
    daemon.set_sync_time(cluster_.shape().sync_time);
    daemon.link().set_rate(0);
    daemon.set_disk_full(false);
    daemon.set_disk_hung(false);
    daemon.skew_clock(Clock::kTrueRate, 0s);
    daemon.resume();
    population_.resume_processes(machine);
  }
}

Machine Faults::draw_stayer() {
  Machines voters = cluster_.voters();
  std::erase_if(voters, [&](Machine voter) { return bound_.leaving().contains(voter); });
  return random_.pick(voters);
}

bool Faults::roster_settled() const {
  const Machines outside = cluster_.all_but(cluster_.voters());
  // A retired node with an emptied disk may be reinstated. Its disk counts as sound from when
  // it holds the entry which makes its new seat, although that may not be committed.
  const auto gone = [&](Machine machine) {
    const Daemon& daemon = cluster_.daemon(machine);
    const std::optional<NodeId> seat = daemon.running() ? daemon.status().self : std::nullopt;
    const bool joining = seat && seat->value >= cluster_.ledger().roster().seats();
    const bool returns = cluster_.shape().reinstate && daemon.disk_lost();
    return cluster_.was_retired(machine) && !returns && !joining;
  };
  // One that was retired before and has joined again is not gone.
  const auto left = [&](Machine machine) { return std::ranges::count(outside, machine) != 0; };
  return !cluster_.can_expire() && std::ranges::all_of(outside, gone) &&
         std::ranges::all_of(bound_.leaving(), left);
}

void Faults::next_fault() {
  const Kind* kind = random_.pick(kinds_);
  if (random_.chance(share_aimed_)) {
    traps_.push_back({random_.pick(kMoments), random_.below(cluster_.size()), kind});
  } else {
    strike(*kind, draw_victims());
  }
  // Some come hard on the heels of the last, in the middle of its repair.
  const Duration gap =
      random_.chance(0.3) ? random_.spread(100us, 500ms) : random_.between(0s, longest_gap_);
  later(gap, [this] { next_fault(); });
}

void Faults::spring_traps(Moment moment, Machine machine) {
  std::erase_if(traps_, [&](Trap& trap) {
    if (trap.moment != moment || trap.skip-- > 0) return false;
    later(random_.spread(1us, 2ms), [this, machine, kind = trap.kind] {
      strike(*kind, random_.chance(0.6) ? Machines{machine} : draw_victims());
    });
    return true;
  });
}

void Faults::strike(const Kind& kind, const Machines& victims) {
  cluster_.timeline().trace("fault", "{}: n{}", kind.name, format_ranges(to_runs(victims)));
  ++count_;
  if (!kind.gentle) population_.excuse_all();
  (this->*kind.strike)(victims);
}

Machines Faults::draw_victims() {
  const size_t size = cluster_.size();
  const size_t count = random_.chance(0.5) ? 1 : random_.between(1, majority_of(size));
  Machines victims;
  if (random_.chance(0.5)) {
    victims = random_.sample(cluster_.all_but({}), count);
  } else {  // neighbours, as in a rack
    const Machine first = random_.below(size);
    while (victims.size() < count) victims.push_back((first + victims.size()) % size);
  }
  if (random_.chance(0.35)) {
    const std::optional<Machine> coordinator = cluster_.coordinator();
    if (coordinator && std::ranges::count(victims, *coordinator) == 0) victims[0] = *coordinator;
  }
  std::ranges::sort(victims);
  return victims;
}

Duration Faults::draw_length() {
  return random_.chance(0.4) ? random_.spread(100us, longest_fault_)
                             : random_.between(0s, longest_fault_);
}

void Faults::later(Duration delay, Timeline::Action action) {
  cluster_.timeline().after(delay, [this, action = std::move(action)] {
    if (active_) action();
  });
}

}  // namespace pset::sim
