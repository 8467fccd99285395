// A daemon's claim to its own seat: asks to be seated or admitted, and says when it must go.
#pragma once

#include <optional>

#include "agreement/catch_up.hpp"
#include "directory/directory.hpp"
#include "node/parting.hpp"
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
  // The entry that is about to retire this seat, or 0. No wave will bring word of its commit.
  [[nodiscard]] Index awaited() const;

  void await_processes(bool any) { has_processes_ = any; }
  [[nodiscard]] Parting& parting() { return parting_; }
  // Why the daemon goes, once only its own processes can still need it.
  [[nodiscard]] std::optional<Error> reason_to_part(Time now, const std::optional<End>& ended);
  // Why it must exit now, if it must. `parting` is as above.
  [[nodiscard]] std::optional<Error> reason_to_stop(Time now,
                                                    const std::optional<Error>& parting) const;
  [[nodiscard]] Time deadline(Time now) const { return parting_.deadline(now); }

 private:
  [[nodiscard]] bool is_retired() const;
  [[nodiscard]] bool is_host_retired() const;
  void ask(Time now, const RosterRequests& request);

  Log& log_;
  const CatchUp& catch_up_;
  Upstream& upstream_;
  Host self_;
  Start start_;
  std::optional<Ticket> doubt_;          // its ask for 'latest', since its host seems to be retired
  std::pair<Spell, std::string> asked_;  // the last request, encoded
  std::optional<NodeId> seat_;           // the last that it has had
  std::optional<Index> pulled_;          // what was committed when it had first caught up
  Parting parting_;
  bool has_processes_ = false;
};

}  // namespace pset
