// The faults that are operators' commands.
#include "sim/faults.hpp"

namespace pset::sim {

void Faults::command(const Operator::Action& action) {
  const Machines awake = cluster_.select(&Daemon::awake);
  if (!awake.empty()) operator_.submit(random_.pick(awake), action);
}

void Faults::hold(const Machines& /*victims*/) {
  command(Hold{true});
  later(draw_length(), [this] { command(Hold{false}); });
}

// The operator reacts just as a frozen program is judged, and another death holds that verdict
// back.
void Faults::hold_at_a_verdict(const Machines& victims) {
  Program* frozen = population_.any_on(victims.front());
  if (!frozen) return;
  frozen->pause();
  later(cluster_.shape().settings.process_timeout - 100ms, [=, this] {
    kill_process(draw_victims());
    later(random_.between(100ms, 400ms), [=, this] {
      hold(victims);
      later(draw_length(), [frozen] { frozen->kill(); });
    });
  });
}

Bitmap Faults::seats_of(const Machines& machines) {
  Bitmap seats;
  for (const Machine machine : machines) {
    if (const auto seat = cluster_.ledger().roster().seat_at(address_of(machine))) seats.set(*seat);
  }
  return seats;
}

void Faults::drain(const Machines& victims) {
  Drain drain{.forced = random_.chance(0.5), .others = seats_of(victims)};
  if (drain.others.empty()) return;
  drain.others.for_each([&](NodeId seat) { drain.node = seat; });
  command(drain);
  drain.drained = false;
  later(draw_length(), [this, drain] { command(drain); });
}

// Rightly or not.
void Faults::declare_dead(const Machines& victims) {
  for (const Machine machine : victims) population_.excuse(machine);
  if (random_.chance(0.7)) power_off(victims);
  if (const Bitmap seats = seats_of(victims); !seats.empty()) command(DeclareDead{seats});
}

void Faults::keep_value(const Machines& /*victims*/) {
  const auto value = static_cast<int64_t>(random_.below(1000));
  command(Keep{{kCoupled, cluster_.sets().last_version(kCoupled)}, value});
}

void Faults::recover(const Machines& victims) {
  for (const Machine machine : random_.sample(victims, 2)) {
    operator_.recover(machine, [this] {
      return active_ &&
             bound_.allows_recovery_without(cluster_.select(std::not_fn(&Daemon::awake)));
    });
  }
}

// All restart at once but the victims, and the operator does not wait for those.
void Faults::black_out_and_recover(const Machines& victims) {
  for (const Machine machine : victims) take_down(machine, Daemon::Exit::kPowerLost);
  restart_and_recover(cluster_.all_but(victims));
}

void Faults::restart_and_recover(const Machines& machines) {
  for (const Machine machine : machines) {
    cluster_.daemon(machine).crash(Daemon::Exit::kKilled);
    cluster_.daemon(machine).start();
  }
  later(random_.between(0s, 1s), [=, this] { recover(machines); });
}

}  // namespace pset::sim
