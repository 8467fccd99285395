// What each kind of fault does, and how it ends.
#include "sim/faults.hpp"

namespace pset::sim {

// ---- Processes and daemons ----

void Faults::kill_process(const Machines& victims) {
  for (const Machine machine : victims) {
    if (Program* program = population_.any_on(machine)) program->kill();
    later(draw_length(), [this, machine] { workload_.refill(machine); });
  }
}

void Faults::pause_process(const Machines& victims) {
  for (const Machine machine : victims) {
    if (Program* program = population_.any_on(machine)) program->pause();
    later(2 * draw_length(), [this, machine] { population_.resume_processes(machine); });
  }
}

void Faults::take_down(Machine machine, Daemon::Exit how) {
  population_.excuse(machine);
  if (how == Daemon::Exit::kPowerLost) {
    population_.power_off(machine);
  } else {
    cluster_.daemon(machine).crash(how);
  }
  later(draw_length(), [this, machine] {
    cluster_.daemon(machine).start();
    workload_.refill(machine);
  });
}

void Faults::kill_daemon(const Machines& victims) {
  for (const Machine machine : victims) take_down(machine, Daemon::Exit::kKilled);
}

void Faults::power_off(const Machines& victims) {
  const Duration window = random_.pick<Duration>({0s, 5ms, 2s});
  for (const Machine machine : victims) {
    later(random_.between(0s, window),
          [this, machine] { take_down(machine, Daemon::Exit::kPowerLost); });
  }
}

void Faults::black_out(const Machines& /*victims*/) {
  const auto how = random_.pick({Daemon::Exit::kKilled, Daemon::Exit::kPowerLost});
  for (const Machine machine : cluster_.all_but({})) take_down(machine, how);
}

void Faults::pause(const Machines& victims) {
  const bool whole_node = random_.chance(0.5);
  const Duration length = draw_length();
  for (const Machine machine : victims) {
    population_.excuse(machine);
    cluster_.daemon(machine).pause();
    if (whole_node) population_.pause_processes(machine);
    later(length, [this, machine] {
      cluster_.daemon(machine).resume();
      population_.resume_processes(machine);
    });
  }
}

void Faults::skew_clock(const Machines& victims) {
  const bool drift = random_.chance(0.25);
  for (const Machine machine : victims) {
    const Duration jump = random_.chance(0.3) ? random_.spread(1ms, 60s) : 0s;
    const auto rate = static_cast<int64_t>(random_.between(100, 3 * Clock::kTrueRate));
    cluster_.daemon(machine).skew_clock(drift ? Clock::kDriftingRate : rate, drift ? 0s : jump);
  }
}

// ---- The network ----

void Faults::cut_for_a_while(const Machines& from, const Machines& to, bool both_ways) {
  later(draw_length(), [this, cut = cluster_.cut(from, to, both_ways)] { cluster_.mend(cut); });
}

void Faults::partition(const Machines& victims) {
  cut_for_a_while(victims, cluster_.all_but(victims), true);
}

void Faults::cut_one_way(const Machines& victims) {
  const Machines others = cluster_.all_but(victims);
  const bool outward = random_.chance(0.5);
  cut_for_a_while(outward ? victims : others, outward ? others : victims, false);
}

// The delay grows by such small steps that no single beat looks late.
void Faults::fill_queue(const Machines& victims) {
  constexpr int kSteps = 100;
  const bool inbound = random_.chance(0.5);
  const Duration deepest = random_.between(100ms, 2s);
  const Duration step = random_.between(5ms, 80ms);
  for (int count = 1; count <= 2 * kSteps; ++count) {
    const Duration wait = count == 2 * kSteps ? 0s : deepest * std::min(count, kSteps) / kSteps;
    later(step * count, [=, this] {
      for (const Machine machine : victims) cluster_.network().set_queue(machine, inbound, wait);
    });
  }
}

void Faults::cut_some_links(const Machines& victims) {
  const size_t count = random_.between(1, cluster_.size());
  cut_for_a_while(victims, random_.sample(cluster_.all_but(victims), count), random_.chance(0.7));
}

void Faults::flap_links(const Machines& victims) {
  flap(victims, random_.spread(2ms, 1s), random_.between(2, 12));
}

void Faults::flap(const Machines& victims, Duration period, uint64_t times) {
  if (times == 0) return;
  later(random_.between(0s, period),
        [this, cut = cluster_.isolate(victims)] { cluster_.mend(cut); });
  later(period, [=, this] { flap(victims, period, times - 1); });
}

void Faults::narrow_path(const Machines& victims) {
  for (const Machine machine : victims) {
    population_.excuse(machine);
    cluster_.network().set_narrow(machine, true);
    later(2 * draw_length(), [this, machine] { cluster_.network().set_narrow(machine, false); });
  }
}

void Faults::reset_links(const Machines& victims) {
  for (const Machine machine : victims) cluster_.daemon(machine).reset_links();
}

void Faults::weather_for_a_while(const Weather& weather) {
  cluster_.network().set_weather(weather);
  later(3 * draw_length(), [this] { cluster_.network().set_weather({}); });
}

void Faults::drizzle(const Machines& /*victims*/) {
  weather_for_a_while({.loss = 0.01, .repeats = 0.05, .jitter = random_.spread(10us, 5ms)});
}

void Faults::storm(const Machines& /*victims*/) {
  weather_for_a_while({.loss = random_.pick({0.0, 0.05, 0.2, 0.5}),
                       .repeats = random_.pick({0.0, 0.1, 0.3}),
                       .jitter = random_.spread(100us, 200ms),
                       .stragglers = random_.pick({0.0, 0.02, 0.2})});
}

// ---- Disks ----

void Faults::slow_disk(const Machines& victims) {
  const Duration sync_time = random_.spread(10ms, 1s);
  for (const Machine machine : victims) {
    cluster_.daemon(machine).set_sync_time(sync_time);
    later(draw_length(),
          [this, machine] { cluster_.daemon(machine).set_sync_time(cluster_.shape().sync_time); });
  }
}

void Faults::fill_disk(const Machines& victims) {
  for (const Machine machine : victims) {
    cluster_.daemon(machine).set_disk_full(true);
    later(draw_length(), [this, machine] { cluster_.daemon(machine).set_disk_full(false); });
  }
}

void Faults::hang_disk(const Machines& victims) {
  for (const Machine machine : victims) {
    cluster_.daemon(machine).set_disk_hung(true);
    later(2 * draw_length(), [this, machine] { cluster_.daemon(machine).set_disk_hung(false); });
  }
}

void Faults::delete_log(const Machines& victims) {
  for (const Machine machine : victims) {
    Daemon& daemon = cluster_.daemon(machine);
    if (daemon.awake() && bound_.allows_loss(machine)) daemon.delete_log();
  }
}

void Faults::lose_disks(const Machines& victims, const std::function<void(Disk&)>& loss) {
  for (const Machine machine : victims) {
    if (!bound_.allows_loss(machine)) continue;
    take_down(machine, random_.pick({Daemon::Exit::kKilled, Daemon::Exit::kPowerLost}));
    Daemon& daemon = cluster_.daemon(machine);
    loss(daemon.disk());
    daemon.mark_disk_lost();
  }
}

void Faults::empty_disk(const Machines& victims) {
  lose_disks(victims, [](Disk& disk) { disk.roll_back(0); });
}

void Faults::roll_back_disk(const Machines& victims) {
  lose_disks(victims, [&](Disk& disk) {
    const size_t most = random_.chance(0.5) ? std::min<size_t>(disk.records(), 3) : disk.records();
    disk.roll_back(disk.records() - random_.between(0, most));
  });
}

void Faults::damage_disk(const Machines& victims) {
  lose_disks(victims, [&](Disk& disk) { disk.damage(random_.between(0, disk.records())); });
}

// A bare majority goes on alone for a while. `then` is given it, and what rolls its members' disks
// back to before that, as far as the bound allows.
void Faults::commit_narrowly(const std::function<void(const Machines&, const Forget&)>& then) {
  const Machines side = random_.sample(cluster_.voters(), majority_of(cluster_.voters().size()));
  std::map<Machine, size_t> records;
  for (const Machine machine : side) records[machine] = cluster_.daemon(machine).disk().records();
  later(random_.between(100ms, 2s), [=, this, cut = cluster_.isolate(side)] {
    then(side, [&](Machine machine) {
      lose_disks({machine}, [&](Disk& disk) {
        disk.roll_back(std::min(disk.records(), records.at(machine)));
      });
    });
    cluster_.mend(cut);
  });
}

// The worst case for a restart: as many as may be forget, while those who remember are cut off.
void Faults::forget_narrow_commits(const Machines& /*victims*/) {
  commit_narrowly([this](const Machines& side, const Forget& forget) {
    Machines remembering;
    for (const Machine machine : side) {
      if (!bound_.allows_loss(machine)) remembering.push_back(machine);
      forget(machine);
    }
    later(2s + draw_length(),
          [this, next = cluster_.isolate(remembering)] { cluster_.mend(next); });
  });
}

// The worst case for a recovery: of the two who remember, one is gone.
void Faults::forget_and_recover(const Machines& /*victims*/) {
  commit_narrowly([this](const Machines& side, const Forget& forget) {
    for (size_t next = 2; next < side.size(); ++next) forget(side[next]);
    population_.power_off(side.front());
    restart_and_recover(cluster_.all_but({side.front()}));
  });
}

// ---- The roster ----

void Faults::join(const Machines& victims) {
  for (size_t count = std::min<size_t>(victims.size(), 4); count > 0; --count) {
    Daemon& daemon = cluster_.add_machine();
    daemon.start();
    workload_.refill(daemon.machine());
  }
}

// They are away for about as long as their seats take to expire, so some come back just then.
void Faults::replace(const Machines& victims) {
  join(victims);
  const Machines lost = random_.sample(victims, std::min<size_t>(victims.size(), 4));
  const Duration length = random_.between(900ms, 3s);
  const bool asleep = random_.chance(0.5);
  for (const Machine machine : lost) {
    population_.excuse(machine);
    asleep ? cluster_.daemon(machine).pause() : population_.power_off(machine);
    later(length, [this, machine] {
      cluster_.daemon(machine).resume();
      cluster_.daemon(machine).start();
      workload_.refill(machine);
    });
  }
}

void Faults::retire(const Machines& victims) {
  // A joiner finds the job through the host list, so one of those hosts stays.
  Machines leavers = victims;
  std::erase(leavers, 0);
  const Machines awake = cluster_.select(&Daemon::awake);
  if (awake.empty() || leavers.empty() || !bound_.allow_retirement(leavers)) return;
  for (const Machine machine : leavers) population_.excuse(machine);
  cluster_.retire(random_.pick(awake), leavers);
}

}  // namespace pset::sim
