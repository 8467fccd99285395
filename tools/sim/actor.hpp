// What a well-behaved rank does: attach, rebuild, compute until the set changes, and again. It
// comes back as a spare when it is out.
#pragma once

#include "sim/program.hpp"

namespace pset::sim {

// The union on which all ranks meet.
inline const std::string kCoupled = "coupled";

class Actor {
 public:
  struct Manner {
    bool restless = false;  // it dawdles, and makes calls with short timeouts
    // A second thread waits for each new view. Otherwise it checks whenever its program wakes.
    bool watchful = false;
    bool offering = false;   // it makes a standing offer, and so brings no values
    bool plodding = false;   // while it computes it notices nothing, until check() is called
    bool following = false;  // it says that it cares only about the union
    bool pooled = false;     // after each attach it finds its set as pset_rebuild_any does
  };

  Actor(Cluster& cluster, Process& process, Manner manner);
  Actor(const Actor&) = delete;

  // Any call, beside those of the main loop.
  void call(Call call, Duration timeout, Process::Then then = {});
  // These do nothing unless the actor is computing.
  void meet_again();
  void meet_without_waiting();
  void ask_for_new_version();
  void leave();
  // Stops computing unless pset_check says that all is well, as the documented loop does.
  void check();

  [[nodiscard]] Process& process() const { return process_; }
  [[nodiscard]] bool plods() const { return manner_.plodding; }
  [[nodiscard]] bool attached() const { return process_.id() != ProcessId(); }
  // The version on which it last met, while it computes.
  [[nodiscard]] const SetName* computing_on() const { return computing_ ? &held_ : nullptr; }
  // A check has stopped it, and it has not met since.
  [[nodiscard]] bool stopped() const { return stopped_; }
  // The newest that it has been given, or could have for the asking.
  [[nodiscard]] Epoch epoch() const;

 private:
  void join();
  void watch();
  void look_for_change();
  void rebuild(Version newer_than);
  void attend(const Call& meeting);
  void attended(const Call& meeting, const Answer& answer);
  void attend_again(Call meeting);
  void soon(Timeline::Action action);
  [[nodiscard]] int64_t draw_value();
  [[nodiscard]] bool shut() const {
    return process_.program().client().session().closed.has_value();
  }

  Timeline& timeline_;
  Random& random_;
  Process& process_;
  Manner manner_;
  bool watching_ = false;
  bool computing_ = false;
  bool stopped_ = false;
  bool must_rebuild_ = false;  // once it has collected the meeting that it is at
  SetName held_;
};

}  // namespace pset::sim
