// The faults that must evict nobody, not even their victims.
#include "sim/faults.hpp"

namespace pset::sim {

Duration Faults::draw_up_to(Duration most) {
  return random_.pick({most, random_.between(0s, most)});
}

// Two hiccups of one machine with no rest between them would be one longer outage. Those of
// different machines may overlap as they like.
bool Faults::book(Machine machine, Duration length) {
  const Time now = cluster_.timeline().now();
  Time& until = booked_until_[machine];
  if (now < until) return false;
  until = now + length + ride_through();
  return true;
}

void Faults::freeze_for(Machine machine, Duration length, bool whole_node) {
  cluster_.daemon(machine).pause();
  if (whole_node) population_.stall_processes(machine);
  later(length, [=, this] {
    cluster_.daemon(machine).resume();
    if (whole_node) population_.resume_processes(machine);
  });
}

void Faults::stall(const Machines& victims) {
  for (const Machine machine : victims) {
    const Duration length = draw_up_to(ride_through());
    if (book(machine, length)) freeze_for(machine, length, false);
  }
}

// Up to 3 s, with the usual process timeout. Only its kernel's word keeps such a node in the job.
void Faults::starve(const Machines& victims) {
  const bool whole_node = random_.chance(0.5);
  const Duration length = draw_up_to(cluster_.shape().settings.process_timeout * 3 / 5);
  for (const Machine machine : victims) {
    if (liars_.contains(machine) || !book(machine, length)) continue;
    starved_until_[machine] = booked_until_[machine];
    freeze_for(machine, length, whole_node);
  }
}

void Faults::bounce(const Machines& victims) {
  for (const Machine machine : victims) {
    Daemon& daemon = cluster_.daemon(machine);
    const Duration length = draw_up_to(ride_through());
    if (!daemon.awake() || !book(machine, length)) continue;
    daemon.crash(Daemon::Exit::kKilled);
    later(length, [&daemon] { daemon.start(); });
  }
}

void Faults::blink_links(const Machines& victims) {
  if (random_.chance(0.5)) return blink(victims, random_.between(1, 5));
  for (const Machine machine : random_.sample(victims, 4)) {
    later(random_.between(0s, 2 * ride_through()),
          [this, machine] { blink({machine}, random_.between(1, 5)); });
  }
}

void Faults::blink(const Machines& victims, uint64_t times) {
  if (times == 0) return;
  const Duration length = draw_up_to(ride_through());
  Machines side = victims;
  // Otherwise it would be the rest who are cut off from the job.
  side.resize(std::min(side.size(), cluster_.voters().size() / 2));
  std::erase_if(side, [&](Machine machine) { return !book(machine, length); });
  if (!side.empty()) later(length, [this, cut = cluster_.isolate(side)] { cluster_.mend(cut); });
  // The rest have an outage of their own if they are no majority, or the coordinator goes in
  // company.
  const bool half = 2 * side.size() == cluster_.voters().size();
  if (side.size() > 1 && (half || std::ranges::count(side, cluster_.coordinator()) != 0)) {
    for (const Machine machine : cluster_.all_but(side)) {
      booked_until_[machine] = std::max(booked_until_[machine], booked_until_[side.front()]);
    }
  }
  later(length + ride_through(), [=, this] { blink(victims, times - 1); });
}

// Linux then can't reach the neighbours that anything on the node wrote to meanwhile, until it
// repeats its ARP requests. Behind a gateway that is everybody.
void Faults::lose_carrier(const Machines& victims) {
  const Machine machine = random_.pick(victims);
  const Shape& shape = cluster_.shape();
  const Duration length = draw_up_to(ride_through());
  const Duration unresolved_for =
      shape.has_arp ? shape.settings.with_arp(draw_up_to(length)) : Duration();
  if (!book(machine, std::max(length, unresolved_for))) {
    return later(booked_until_[machine] - cluster_.timeline().now(),
                 [this, machine] { lose_carrier({machine}); });
  }
  Machines written_to = cluster_.all_but({machine});
  if (random_.chance(0.5))
    written_to = random_.sample(written_to, random_.between(0, written_to.size()));
  cluster_.flap(machine, length, written_to, unresolved_for);
}

// The loss may begin just as the carrier returns, so that nobody has had time to notice it.
void Faults::flap_under_loss(const Machines& victims) {
  lose_carrier(victims);
  later(draw_up_to(ride_through()), [=, this] { lose_a_fifth(victims); });
}

void Faults::lose_a_fifth(const Machines& /*victims*/) {
  weather_for_a_while({.loss = 0.2, .jitter = random_.spread(10us, 5ms)});
}

// Entries have some hundred bytes, so a round then takes from milliseconds to a second.
void Faults::limit_rate(const Machines& victims) {
  const size_t rate = random_.pick({5'000, 20'000, 100'000});
  const Duration length = draw_length();
  for (const Machine machine : random_.chance(0.5) ? cluster_.all_but({}) : victims) {
    SlowLink& link = cluster_.daemon(machine).link();
    link.set_rate(rate);
    later(length, [&link] { link.set_rate(0); });
  }
}

// Most lies last for good, as a site's firewall does.
void Faults::lie_to_probes(const Machines& victims) {
  const Port port = random_.pick(kLyingPorts);
  const bool brief = random_.chance(0.3);
  for (const Machine machine : random_.chance(0.3) ? cluster_.all_but({}) : victims) {
    if (cluster_.timeline().now() < starved_until_[machine]) continue;
    liars_.insert(machine);
    Daemon& daemon = cluster_.daemon(machine);
    daemon.set_port(port);
    if (brief) later(draw_length(), [&daemon] { daemon.set_port(Port::kHonest); });
  }
}

}  // namespace pset::sim
