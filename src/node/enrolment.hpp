// A daemon's claim to its own seat: asks to be seated or admitted, and says when it must go.
#pragma once

#include <optional>

#include "agreement/catch_up.hpp"
#include "directory/directory.hpp"
#include "node/upstream.hpp"

namespace pset {

class Enrolment {
 public:
  struct Start {
    bool had_past = false;   // the disk was readable
    bool reinstate = false;  // see NodeConfig
    bool listed = false;     // the first host list has its address
  };

  Enrolment(Log& log, const CatchUp& catch_up, Upstream& upstream, Host self, Start start);

  void ask_for_seat(Time now, bool in_touch);
  // Why the daemon must exit now, if it must.
  [[nodiscard]] std::optional<Error> reason_to_stop(Time now, const std::optional<End>& ended);
  [[nodiscard]] Time deadline() const { return stop_at_; }

 private:
  [[nodiscard]] bool is_retired() const;
  [[nodiscard]] bool is_other_host() const;
  void ask(Time now, const RosterRequests& request);

  Log& log_;
  const CatchUp& catch_up_;
  Upstream& upstream_;
  Host self_;
  Start start_;
  bool kept_out_ = false;  // it has seen all of the log, and its host is retired there
  std::pair<Spell, std::string> asked_;  // the last request, encoded
  std::optional<NodeId> seat_;           // the last that it has had
  Time stop_at_ = kNever;
};

}  // namespace pset
