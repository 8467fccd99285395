// All that plays a plan on one machine, and the steps that every way of playing it has.
#pragma once

#include "run/director.hpp"

namespace pset::drill {

// Time for the job to settle after the last strike, and the least that it gets after the load.
constexpr Nanos kSettleLimit = kCatchUpLimit + std::chrono::milliseconds(500);
constexpr Nanos kLeastSettleTime = std::chrono::seconds(3);

struct Company {
  Company(const Plan& plan, const Folders& folders);

  // Waits until `is_done` has held for each of `items`. Throws at the deadline.
  void await_all(std::vector<uint32_t> items, const std::function<bool(uint32_t)>& is_done,
                 std::string_view what, Nanos deadline);
  // These start this machine's share of the first nodes, and wait for it.
  void start_daemons(Nanos deadline);
  void start_processes(Nanos deadline);
  // From job.start on.
  void begin_load();
  // Until the scenario's duration is over. Occurrences due before `from` are left out.
  void play_events(Casting& casting, Nanos from = {});
  // Has the processes ask for the latest view, and the witnesses read every version back.
  void audit(Nanos deadline);
  // Stopped first, nothing sees or logs the others' deaths.
  void silence() const;

  [[nodiscard]] Nanos last_strike() const { return director_.last_strike(); }

  const Plan& plan;
  Agenda agenda;
  Journal journal;
  Board board;
  Job job;
  FaultLog faults;
  Cluster cluster;
  Injector injector;
  Survey survey;
  Meter meter;

 private:
  void on_signal();
  void report_time(Nanos time);

  Director director_;
};

}  // namespace pset::drill
