// Tells daemons that have gone from those that a firewall or a cut hides. It keeps idle connections
// to a few daemons. A daemon's kernel closes them when it goes, and a firewall does not, since no
// packet passes. So a daemon whose connection is open, and whose port takes no call, is hidden.
#pragma once

#include <list>
#include <optional>
#include <random>
#include <set>
#include <vector>

#include "wire/prober.hpp"

namespace pset::launch {

class Witnesses {
 public:
  explicit Witnesses(Address self);
  Witnesses(Witnesses&&) = delete;
  ~Witnesses();

  // From now on it calls these.
  void follow(std::vector<Address> voters);
  // Voters that have not answered the coordinator lately, and so make poor witnesses.
  void note_late(std::set<Address> late) { late_ = std::move(late); }
  // Call it at each tick. Connections are renewed only as `touch_until` moves on, so those from
  // before an outage last through it.
  void tend(Time touch_until);
  // Whether most could be called before the outage, and each of those has gone or takes calls now.
  // Takes the answers so far, and asks again; it does not wait.
  [[nodiscard]] bool hide_nothing();

 private:
  class Witness;

  struct Group {
    std::list<Witness> members;
    size_t needed = 0;  // so many stand for half of the other voters
  };

  [[nodiscard]] Group call_group();
  void recall();

  uv_loop_t loop_{};
  Address self_;
  std::vector<Address> others_;
  std::set<Address> late_;
  std::optional<Prober> prober_;
  Group newer_;
  Group older_;
  std::list<Witness> recalled_;  // second calls to those whose connection has closed
  Time touch_until_;
  Time renew_at_;  // of touch_until
  Time ask_at_;
  std::minstd_rand random_{std::random_device()()};
};

}  // namespace pset::launch
