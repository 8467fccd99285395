// What a well-behaved rank does: attach, rebuild, compute until the set changes, and again. A
// second thread waits for each new view. It comes back as a spare when it is out.
#pragma once

#include "sim/program.hpp"

namespace pset::sim {

// The union on which all ranks meet.
inline const std::string kCoupled = "coupled";

class Actor {
 public:
  // A restless actor dawdles, and makes calls with short timeouts.
  Actor(Cluster& cluster, Process& process, bool restless);
  Actor(const Actor&) = delete;

  // Any call, beside those of the main loop.
  void call(Call call, Duration timeout, Process::Then then = {});
  // These do nothing unless the actor is computing.
  void meet_again();
  void ask_for_new_version();
  void leave();
  // Stops computing unless pset_check says that all is well, as the documented loop does.
  void check();

  [[nodiscard]] Process& process() const { return process_; }
  [[nodiscard]] bool attached() const { return process_.id() != ProcessId(); }
  // The version on which it last met, while it computes.
  [[nodiscard]] const SetName* computing_on() const { return computing_ ? &held_ : nullptr; }
  // It stopped because it was out of touch, and has not met since.
  [[nodiscard]] bool astray() const { return astray_; }

 private:
  void join();
  void watch();
  void look_for_change();
  void rebuild(Version newer_than);
  void attend(const Call& meeting);
  void attended(const Call& meeting, const Answer& answer);
  void soon(Timeline::Action action);
  [[nodiscard]] int64_t draw_value();
  [[nodiscard]] bool shut() const {
    return process_.program().client().session().closed.has_value();
  }

  Timeline& timeline_;
  Random& random_;
  Process& process_;
  bool restless_;
  bool watching_ = false;
  bool computing_ = false;
  bool astray_ = false;
  SetName held_;
};

}  // namespace pset::sim
