// What an OS process knows of its job and its daemon. Its calls are judged by this alone.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/calls.hpp"
#include "client/forewarning.hpp"
#include "client/queries.hpp"

namespace pset {

struct Session {
  enum class Stage : uint8_t { kDisconnected, kGreeting, kWelcomed };

  Stage stage = Stage::kDisconnected;
  Time heard;                                                   // the daemon's last sign of life
  std::string trouble = "the daemon has not been reached yet";  // while disconnected
  std::optional<Answer> closed;                                 // why nothing will ever come again

  bool torn = false;  // it was closed amid an entry, so the replica is no view of the job
  bool ended_by_program = false;  // as in the End
  JobId job;
  std::vector<std::string> layout_names;
  Duration process_timeout = std::chrono::seconds(1);
  Duration node_timeout = std::chrono::seconds(1);
  Duration meeting_limit{};
  // Until then the replica counts as current, though the daemon restarts or entries are being
  // fetched.
  Time in_touch_until;
  Time forsaken_at;  // when the daemon last said so
  Replica replica;
  EntryMark mark;   // of the replica's last entry
  Index announced;  // the newest entry known to exist
  Forewarning forewarning;
  Queries queries;
  std::vector<StuckMeeting> stuck;

  [[nodiscard]] bool behind() const { return replica.index() < announced; }
  // Whether a check has told the attachment of a version that the replica lacks.
  [[nodiscard]] bool owes(const Attachment& attachment) const {
    return forewarning.owes(attachment.promise);
  }
};

}  // namespace pset
