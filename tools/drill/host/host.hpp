// An OS process that holds some of one node's simulated processes, on one thread that sleeps until
// the library, the drill or a timer wakes it. It is part of every time that the drill measures.
#pragma once

#include <poll.h>

#include <span>

#include "host/traffic.hpp"

namespace pset::drill {

struct HostConfig {
  std::filesystem::path board;
  std::filesystem::path journal;
  std::string daemon_folder;
  pset_role role = PSET_ROLE_LAYOUT;
  std::vector<uint32_t> slots;
};

class Host {
 public:
  // The doorbell signal must have been blocked since the program began.
  explicit Host(const HostConfig& config);
  [[noreturn]] void run();

 private:
  void take_turns();
  bool for_all(bool (Actor::*step)());
  void pass_gate();
  void sleep();
  void poll_until(Nanos deadline, std::span<pollfd> waits);
  void answer_doorbell();
  void obey(const Order& order);
  void read_views();
  void finish();
  // Reads every version of the layout's sets, or an even sample of many, one after another.
  void audit(Actor& actor, uint32_t set, uint64_t version);
  void report_finished();

  Board board_;
  Journal journal_;
  bool witness_;
  Reader reader_;
  Stage stage_;
  std::deque<Actor> actors_;
  Starvation starvation_;
  Errands errands_;
  Traffic traffic_;
  int doorbell_;
  uint64_t next_order_;
  bool load_begun_ = false;
};

}  // namespace pset::drill
