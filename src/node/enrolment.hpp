// A daemon's claim to its own seat: asks to be seated or admitted, and says when it must go.
#pragma once

#include <optional>

#include "agreement/catch_up.hpp"
#include "directory/directory.hpp"
#include "node/upstream.hpp"

namespace pset {

class Enrolment {
 public:
  // `had_past`: the disk was readable at the start.
  Enrolment(Log& log, const CatchUp& catch_up, Upstream& upstream, Host self, bool had_past);

  void ask_for_seat(Time now, bool in_touch);
  // Why the daemon must exit now, if it must.
  [[nodiscard]] std::optional<Error> reason_to_stop(Time now, const std::optional<End>& ended);
  [[nodiscard]] Time deadline() const { return stop_at_; }

 private:
  [[nodiscard]] bool is_retired() const;
  void ask(Time now, const RosterRequests& request);

  Log& log_;
  const CatchUp& catch_up_;
  Upstream& upstream_;
  Host self_;
  bool had_past_;
  std::pair<Spell, std::string> asked_;  // the last request, encoded
  std::optional<NodeId> seat_;           // the last that it has had
  Time stop_at_ = kNever;
};

}  // namespace pset
