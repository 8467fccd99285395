// What a Client (in libpset) and a Desk (in the daemon) say to each other. A connection delivers
// its messages in order and once each, or breaks.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "directory/request.hpp"

namespace pset {

// Tells an entry from another that took its place in a job that has lost commits. Empty if unknown.
struct EntryMark {
  Term term;        // a log knows it even of an entry that compaction has dropped
  Duration time{};  // with a clock that is wrong, such a job may use a term again
  bool operator==(const EntryMark&) const = default;
  PSET_FIELDS(term, time)
};

// A committed entry as processes need it: a Batch without the layout or other nodes' attachments.
struct News {
  Index index;
  std::string batch;
  EntryMark mark;
  bool alarm = false;    // it is no entry: `batch` is an Alarm of the one after `index`
  uint64_t dropped = 0;  // so many entries just before it have been compacted away
  PSET_FIELDS(index, batch, mark, alarm, dropped)
};

// ---- To the desk ----

using TetherId = Tagged<struct TetherTag, uint64_t>;  // see local/tether.hpp

// Comes first. Only Claim and Recall may follow before the Welcome.
struct Hello {
  JobId job;                     // 0 from a newcomer
  Index index;                   // that the client has applied
  TetherId tether;               // 0 if the process has none
  EntryMark mark;                // of the entry at `index`
  BootId boot;                   // as the process sees it
  std::optional<uint32_t> rank;  // of its one attach that waits, for Welcome::attach
  JobId meant;                   // as in JobClaim::run
  PSET_FIELDS(job, index, tether, mark, boot, rank, meant)
};

// The process lives and dies with this connection.
struct Claim {
  ProcessId process;
  PSET_FIELDS(process)
};

// The program has dropped the process's handle without leaving.
struct Release {
  ProcessId process;
  PSET_FIELDS(process)
};

// The process keeps its own heartbeat, and has missed it for the whole timeout. The client says so
// again for as long as it is true.
struct Hung {
  ProcessId process;
  PSET_FIELDS(process)
};

// The desk sees to the request until the log shows its outcome, or else says Refused.
struct Submit {
  Request request;
  uint32_t attempt = 0;
  bool exposed = false;  // an earlier attempt may have reached a coordinator
  Duration timeout{};    // its caller's; 0 if there is none
  PSET_FIELDS(request, attempt, exposed, timeout)
};

// Nobody waits for the request any more.
struct Withdraw {
  RequestId request;
  PSET_FIELDS(request)
};

// Numbers rise, and an answer to one ask covers those before it.
struct AskLatest {
  uint64_t ask = 0;
  PSET_FIELDS(ask)
};

// Asks for Missed entries.
struct Fetch {
  Index first;
  PSET_FIELDS(first)
};

// Asks for a version that the client knows to be committed.
struct Recall {
  uint64_t query = 0;
  SetName set;
  PSET_FIELDS(query, set)
};

// A call waits to see this entry, of which there has been an Alarm.
struct Hurry {
  Index entry;
  PSET_FIELDS(entry)
};

// Of the entries about sets, only those about these need wake the client from now on. With no
// names every entry wakes it, as at the start of each connection.
struct Follow {
  std::vector<std::string> names;
  PSET_FIELDS(names)
};

using ToDesk = std::variant<Hello, Claim, Release, Hung, Submit, Withdraw, Arrival, Renew,
                            AskLatest, Fetch, Recall, Hurry, Follow>;

// ---- To the client ----

// The daemon serves the client's job, and has applied all that the client has.
struct Welcome {
  JobId job;
  Index index;
  std::string snapshot;  // of the view at `index`, for a newcomer
  std::vector<std::string> layout_names;
  Duration process_timeout{};
  Duration node_timeout{};
  EntryMark mark;  // of the entry at `index`, for a newcomer
  Duration meeting_limit{};
  RequestId attach;  // an id that is this client's alone, if its Hello has a rank: see AttachIds
  PSET_FIELDS(job, index, snapshot, layout_names, process_timeout, node_timeout, mark,
              meeting_limit, attach)
};

// The daemon will never serve this client again.
struct Farewell {
  pset_status status = PSET_UNREACHABLE;
  std::string message;
  int32_t job_status = 0;  // with PSET_ENDED
  Index after;  // it counts once the client has this entry, and until then the desk still fetches
  PSET_FIELDS(status, message, job_status, after)
};

[[nodiscard]] inline std::string describe_end(const End& end) {
  return fmt::format("the job has ended with status {}{}{}", end.status,
                     end.reason.empty() ? "" : ": ", end.reason);
}

// No majority is in reach, or too many changes wait, and the desk has dropped the request.
struct Refused {
  RequestId request;
  uint32_t attempt = 0;
  bool sent = false;  // whether this attempt left the node
  bool busy = false;  // too many wait
  PSET_FIELDS(request, attempt, sent, busy)
};

// A majority has answered since the request came, so it is slow and not cut off.
struct Underway {
  RequestId request;
  PSET_FIELDS(request)
};

struct LatestAnswer {
  uint64_t ask = 0;
  Index index;  // a view from here on is new enough; 0 if no majority is in reach
  PSET_FIELDS(ask, index)
};

// Consecutive entries, less those that compaction has dropped, though maybe not all that were asked
// for, and then any alarm that stands.
struct Missed {
  std::vector<News> entries;
  PSET_FIELDS(entries)
};

struct Recalled {
  uint64_t query = 0;
  pset_status status = PSET_OK;
  std::string message;
  std::string set;  // as encode_set() writes it
  PSET_FIELDS(query, status, message, set)
};

// For error messages only, so it need wake nobody.
struct Stuck {
  std::vector<StuckMeeting> meetings;
  PSET_FIELDS(meetings)
};

// The other daemons have gone, and the job may have ended unheard. Said again while it is so.
struct Forsaken {};

using ToClient = std::variant<Welcome, Farewell, Refused, LatestAnswer, Missed, Recalled, Stuck,
                              Underway, Forsaken>;

}  // namespace pset
