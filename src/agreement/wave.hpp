// The questions that an origin puts to the whole roster. docs/protocol.md says who answers yes.
#pragma once

#include <algorithm>
#include <memory>
#include <variant>
#include <vector>

#include "agreement/arp_waits.hpp"
#include "agreement/entry.hpp"
#include "agreement/lapses.hpp"
#include "agreement/patience.hpp"
#include "agreement/roster.hpp"
#include "base/bitmap.hpp"
#include "directory/alarm.hpp"

namespace pset {

// Terms and indexes from the wire stay below this, so that arithmetic on them can't wrap.
constexpr uint64_t kMaxCounter = uint64_t{1} << 62;

// Ordered as Raft orders logs by their last entries.
struct LogPosition {
  Term term;
  Index index;
  auto operator<=>(const LogPosition&) const = default;
  PSET_FIELDS(term, index)
};

// A stretch of the log as the coordinator of `term` has it. It may have no entries.
struct Segment {
  Term term;
  LogPosition after;
  std::vector<EntryPointer> entries;
  Index commit;

  [[nodiscard]] Index last() const { return Index(after.index.value + entries.size()); }
  [[nodiscard]] bool valid() const;
  PSET_FIELDS(term, after, entries, commit)
};

// How many daemons answered a wave.
struct Turnout {
  uint32_t answering = 0;
  uint32_t standing = 0;
  uint32_t readable = 0;
  PSET_FIELDS(answering, standing, readable)
};

// Renews the leases of seats whose replies to an earlier beat of the same origin have come.
struct Grant {
  uint64_t beat = 0;      // its number
  Duration round_trip{};  // from its start until those replies had all come, in real time
  Bitmap seats;
  std::vector<Incarnation> unlisted;  // who replied, of those that the roster does not name

  [[nodiscard]] bool valid() const {
    return round_trip >= Duration() && round_trip <= std::chrono::years(10);
  }
  PSET_FIELDS(beat, round_trip, seats, unlisted)
};

// What the coordinator tells every daemon with each beat.
struct Bulletin {
  Bitmap late;
  std::vector<StuckMeeting> stuck;
  Turnout turnout;
  uint32_t shift = 0;  // which of its candidates now observe each late daemon
  Delays delays;
  Lapses lapses;                // for its successor
  Duration backlog{};           // about how long a new change would wait behind others
  std::vector<Lapse> silences;  // for its successor: see Expiry::longest()
  Duration startup_spent{};     // for its successor: see Planner::startup_spent()
  Duration unbacked{};  // for how long it has been without a majority's answer, in real time
  Index ended_by;  // once the job has ended: whoever has not committed this entry says that it ails
  bool all_told = false;  // the job has ended, and no seat has yet to hear of that
  Index upheaval;         // see Applier::last_upheaval()
  Bitmap voteless;        // of the turnout: can't write their logs
  Bitmap may_stop;        // signalled daemons without which there is still a majority
  std::vector<Grant> grants;
  Duration lease_left{};  // the most of any Ousted up to `upheaval`
  Duration wall_time{};   // at which a routine beat began: see ClockLead
  Duration round_trip{};  // of recent beats
  Bitmap accused;         // have been silent for so long that this beat may complete their verdicts
  bool asks_for_arp_waits = false;    // see ArpSurvey
  std::optional<ArpWaits> arp_waits;  // its result
  Bitmap barred;  // nobody may extend these seats' leases, until a later grant leaves them out
  uint32_t voters = 0;  // for the Breadth that extends the grants in this beat

  PSET_FIELDS(late, stuck, turnout, shift, delays, lapses, backlog, silences, all_told,
              startup_spent, unbacked, ended_by, upheaval, voteless, may_stop, grants, lease_left,
              wall_time, round_trip, accused, asks_for_arp_waits, arp_waits, barred, voters)
};

// A yes reserves the daemon for this job, so that two `pset init`s can't each find a majority.
struct Census {
  static constexpr Duration kReservation = std::chrono::seconds(5);

  JobId job;
  Duration asked_at{};     // by the founder's clock, which alone reads it
  bool withdrawn = false;  // the founder has given up

  PSET_FIELDS(job, asked_at, withdrawn)
};

struct PreVote {
  LogPosition last;
  std::optional<NodeId> deposes;  // a coordinator that is known to be dead, and so owed no loyalty
  bool early = false;  // the coordinator's kernel is silent, so one missed beat ends loyalty
  // What the candidate holds as committed, and the first entries of its last few terms.
  Index commit;
  std::vector<LogPosition> term_starts;

  [[nodiscard]] bool valid() const {
    return std::ranges::is_sorted(term_starts, {}, &LogPosition::index);
  }
  PSET_FIELDS(last, deposes, early, commit, term_starts)
};

// Sums and differences of two such times can't overflow.
constexpr bool is_clock_reading(Duration time) {
  return time >= Duration() && time < Duration::max() / 4;
}

struct Vote {
  Term term;
  LogPosition last;
  RosterDigest roster;  // of the last in the candidate's log
  Duration backed{};    // Wave::sent() of the last pre-vote or Vote that a majority has answered
  [[nodiscard]] bool valid() const { return term.value < kMaxCounter && is_clock_reading(backed); }
  PSET_FIELDS(term, last, roster, backed)
};

struct Append {
  Segment log;
  PSET_FIELDS(log)
};

struct Beat {
  Segment log;
  Index roster_index;  // of the coordinator's last roster change
  Ticket ticket;       // the coordinator's last ask for 'latest' before this beat began
  Bulletin bulletin;
  bool routine = true;  // if not, it is only for 'latest'
  PSET_FIELDS(log, roster_index, ticket, bulletin, routine)
};

struct Decision {
  Segment log;
  std::shared_ptr<const Alarm> alarm;  // of the entry after `log`; mostly null
  std::optional<Bitmap> audience;      // the only seats that it need reach; nothing means all
  PSET_FIELDS(log, alarm, audience)
};

// A candidate's report that it found no quorum, for `pset status`.
struct Shortfall {
  Turnout turnout;
  Bitmap awaited;             // by the quorum rule's second case
  Bitmap refused;             // have a better log, or a coordinator
  Bitmap voteless;            // answered, but can't write their logs
  bool has_majority = false;  // answered, each with a log of this job
  PSET_FIELDS(turnout, awaited, refused, voteless, has_majority)
};

// An operator accepts the disks of these incarnations as they are. It also asks who answers now.
struct Vouch {
  // The word lapses after this long, unless it is repeated or has led to a coordinator.
  static constexpr Duration kLasts = std::chrono::seconds(5);

  Bitmap seats;
  std::vector<Incarnation> incarnations;
  LogPosition last;  // of the origin's log, or of a better one whose daemon has no vote

  PSET_FIELDS(seats, incarnations, last)
};

// A coordinator's own work, such as the plan of a huge repair, has kept it from sending beats. It
// may have been deposed for that, and its successor will have the same work.
struct Overrun {
  Duration length{};

  [[nodiscard]] bool valid() const { return length >= Duration(); }
  PSET_FIELDS(length)
};

// The coordinator of `term` has stepped down of its own accord, so nobody need wait for its beats.
struct Resignation {
  Term term;
  PSET_FIELDS(term)
};

// When a wave began, by a clock that each origin takes over from the last wave that it has heard.
// It loses that wave's way, so a wave can seem older than it is, but not younger.
struct WaveDate {
  Incarnation clock;  // the daemon that set it going
  Duration time{};

  [[nodiscard]] bool valid() const { return is_clock_reading(time); }
  PSET_FIELDS(clock, time)
};

using Question = std::variant<Census, PreVote, Vote, Append, Beat, Decision, Shortfall, Vouch,
                              Overrun, Resignation>;
// A wave that needs only a quorum can leave part of the roster asleep.
enum class Reach { kEveryone, kMajority };

struct NewWave {
  Question question;
  Reach reach = Reach::kEveryone;
  Duration stalled{};  // as in a Wave
  WaveDate date;
};
using Questions = std::vector<NewWave>;

// Never reused: the incarnation is random, and its numbers only rise.
struct WaveId {
  Incarnation origin;
  uint64_t number = 0;
  bool operator==(const WaveId&) const = default;
  PSET_FIELDS(origin, number)
};

struct Wave {
  WaveId id;
  JobId job;
  NodeId origin;
  Duration started{};  // by the origin's running clock
  Question question;
  Duration stalled{};  // what that clock had left out by then
  WaveDate date;

  // In the origin's real time, so others can only compare it with more of the same.
  [[nodiscard]] Duration sent() const { return started + stalled; }
  [[nodiscard]] bool wants_reply() const;
  // A later wave of the same kind makes an earlier one needless.
  [[nodiscard]] size_t kind() const;
  // Null unless the origin is a coordinator.
  [[nodiscard]] const Segment* segment() const;
  [[nodiscard]] bool valid() const {
    return origin.value < kMaxNodes && is_clock_reading(started) && is_clock_reading(stalled);
  }
  PSET_FIELDS(id, job, origin, started, question, stalled, date)
};
using WavePointer = std::shared_ptr<const Wave>;

}  // namespace pset
