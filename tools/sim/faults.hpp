// Strikes a cluster at random. Each seed turns on only some kinds of fault, which finds more than
// always mixing them all, and aims some at the coordinator and at moments in the protocol.
#pragma once

#include "sim/disk_bound.hpp"
#include "sim/operator.hpp"
#include "sim/workload.hpp"

namespace pset::sim {

class Faults {
 public:
  Faults(Cluster& cluster, Population& population, Workload& workload, Operator& staff);

  [[nodiscard]] static std::vector<std::string> names();
  // At least one must be among names().
  void draw_only(const std::vector<std::string>& names);
  void begin();
  // No new fault starts, and none ends by itself.
  void stop() { active_ = false; }
  // Ends what slows or disturbs `machines` and the network, but starts no daemon.
  void calm(const Machines& machines);
  [[nodiscard]] uint32_t count() const { return count_; }
  // A voter that nobody has asked to retire.
  [[nodiscard]] Machine draw_stayer();
  // Whether the voters are sure to stay as they are.
  [[nodiscard]] bool roster_settled() const;
  [[nodiscard]] const DiskBound& bound() const { return bound_; }

 private:
  struct Kind {
    const char* name;
    void (Faults::*strike)(const Machines& victims);
    bool gentle;  // excuses no eviction but its victims'
  };
  struct Trap {
    Moment moment;
    uint64_t skip;  // so many such moments pass first
    const Kind* kind;
  };
  static const Kind kKinds[];

  void next_fault();
  void spring_traps(Moment moment, Machine machine);
  void strike(const Kind& kind, const Machines& victims);
  [[nodiscard]] Machines draw_victims();
  [[nodiscard]] Duration draw_length();
  void later(Duration delay, Timeline::Action action);
  void take_down(Machine machine, Daemon::Exit how);
  void lose_disks(const Machines& victims, const std::function<void(Disk&)>& loss);
  using Forget = std::function<void(Machine)>;
  void commit_narrowly(const std::function<void(const Machines&, const Forget&)>& then);
  void cut_for_a_while(const Machines& from, const Machines& to, bool both_ways);
  void flap(const Machines& victims, Duration period, uint64_t times);
  void weather_for_a_while(const Weather& weather);

  void kill_process(const Machines& victims);
  void pause_process(const Machines& victims);
  void kill_daemon(const Machines& victims);
  void power_off(const Machines& victims);
  void black_out(const Machines& victims);
  void pause(const Machines& victims);
  void partition(const Machines& victims);
  void cut_one_way(const Machines& victims);
  void fill_queue(const Machines& victims);
  void cut_some_links(const Machines& victims);
  void flap_links(const Machines& victims);
  void narrow_path(const Machines& victims);
  void reset_links(const Machines& victims);
  void drizzle(const Machines& victims);
  void storm(const Machines& victims);
  void slow_disk(const Machines& victims);
  void fill_disk(const Machines& victims);
  void hang_disk(const Machines& victims);
  void delete_log(const Machines& victims);
  void empty_disk(const Machines& victims);
  void roll_back_disk(const Machines& victims);
  void damage_disk(const Machines& victims);
  void forget_narrow_commits(const Machines& victims);
  void forget_and_recover(const Machines& victims);
  void skew_clock(const Machines& victims);
  void join(const Machines& victims);
  void retire(const Machines& victims);
  void replace(const Machines& victims);

  // In commands.cpp.
  void restart_and_recover(const Machines& machines);
  void hold(const Machines& victims);
  void hold_at_a_verdict(const Machines& victims);
  void drain(const Machines& victims);
  void declare_dead(const Machines& victims);
  void keep_value(const Machines& victims);
  void recover(const Machines& victims);
  void black_out_and_recover(const Machines& victims);
  [[nodiscard]] Bitmap seats_of(const Machines& machines);
  void command(const Operator::Action& action);

  // In hiccups.cpp.
  [[nodiscard]] Duration ride_through() const { return cluster_.shape().settings.node_timeout / 2; }
  [[nodiscard]] Duration draw_up_to(Duration most);
  [[nodiscard]] bool book(Machine machine, Duration length);
  void freeze_for(Machine machine, Duration length, bool whole_node);
  void blink(const Machines& victims, uint64_t times);
  void stall(const Machines& victims);
  void starve(const Machines& victims);
  void bounce(const Machines& victims);
  void blink_links(const Machines& victims);
  void lose_carrier(const Machines& victims);
  void flap_under_loss(const Machines& victims);
  void lose_a_fifth(const Machines& victims);
  void limit_rate(const Machines& victims);
  void lie_to_probes(const Machines& victims);

  Cluster& cluster_;
  Population& population_;
  Workload& workload_;
  Operator& operator_;
  Random& random_;
  DiskBound bound_;
  std::vector<const Kind*> kinds_;
  Duration longest_gap_;
  Duration longest_fault_;
  double share_aimed_;
  bool active_ = false;
  uint32_t count_ = 0;
  std::vector<Trap> traps_;
  std::map<Machine, Time> booked_until_;   // by a hiccup
  std::map<Machine, Time> starved_until_;  // by one that only an honest port excuses
  std::set<Machine> liars_;                // their ports have lied, ever
};

}  // namespace pset::sim
