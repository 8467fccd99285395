// What operators ask of a daemon on DIR/admin.sock.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "agreement/snapshot.hpp"
#include "base/bitmap.hpp"
#include "directory/flush_state.hpp"
#include "directory/layout.hpp"
#include "directory/request.hpp"
#include "directory/reserves.hpp"
#include "directory/wholeness.hpp"
#include "directory/world_record.hpp"
#include "local/admin_socket.hpp"
#include "wire/counters.hpp"

namespace pset::admin {

// Answered at once, from what this daemon knows.
struct GetStatus {
  bool roster = false;     // also fill in Status::roster and reserves
  ProcessId spare;         // of which to fill in Status::last_read
  bool tar_files = false;  // also fill in those of the open flush
  std::string world;       // of which to fill in the record, and Status::input to on_disk
  bool worlds = false;     // fill in the records of all worlds
  PSET_FIELDS(roster, spare, tar_files, world, worlds)
};

// Mints a job id and begins the job. Answered when its fate is known, which can take `patience`
// and a few seconds more.
struct Init {
  Settings settings;
  Layout layout;
  Duration patience = std::chrono::seconds(60);  // for all hosts; then a majority will do
  PSET_FIELDS(settings, layout, patience)
};

// Answered when the committed roster lacks the seats, or like Submit within 2 s.
struct Retire {
  std::vector<NodeId> nodes;
  bool forced = false;  // even if that leaves a rank vacant or a set empty
  PSET_FIELDS(nodes, forced)
};

// Answered at once. Repeat it about twice a second, until Status::in_touch. It can lose commits.
struct ForceRecovery {};

// Answered with the request's outcome, or within 2 s with PSET_NO_QUORUM or PSET_UNKNOWN.
struct Submit {
  std::variant<Hold, Drain, End, DeclareDead, Keep, GiveInput, DeclareSlots, MemoryCheckpoint,
               WorldNote, Swap, DeclareKeeper, NodesFenced, FlushNote, StartWorld, EndWorld,
               VersionSkip>
      action;
  Duration patience{};  // for slow disks: it waits so long for the outcome, while it has a quorum
  std::string world;    // for the reply, as in GetStatus
  PSET_FIELDS(action, patience, world)
};

// This daemon alone answers and exits, as on SIGTERM.
struct Shutdown {};

// The caller could not read the history after this entry. Answered at once; the daemon then looks,
// and refills its log from its peers if that is damaged.
struct CheckHistory {
  Index after;
  PSET_FIELDS(after)
};

// Answered at once with Entries, whatever the node's disk has.
struct ReadLog {
  Index after;
  PSET_FIELDS(after)
};

// The next applied ones that are kept. None while the daemon fetches them.
struct Entries {
  JobId job;
  std::vector<IndexedEntry> entries;
  PSET_FIELDS(job, entries)
};

using Request =
    std::variant<GetStatus, Init, Retire, ForceRecovery, Submit, Shutdown, CheckHistory, ReadLog>;

struct Seat {
  Host host;
  bool retired = false;
  uint32_t processes = 0;  // live ones, spares included
  // Its last DeclareKeeper, and then whether a launcher's slot or rank is among those processes.
  std::optional<Address> keeper;
  bool launched = false;
  PSET_FIELDS(host, retired, processes, keeper, launched)
};

// Since the daemon's OS process started.
struct Counters : TransportCounters {
  uint64_t syncs = 0;
  uint64_t disk_failures = 0;
  uint64_t retransmissions = 0;  // by TCP, on links to other daemons
  PSET_FIELDS(messages_sent, messages_received, bytes_sent, bytes_received, peers, peak_peers,
              links_lost, links_refused, syncs, disk_failures, retransmissions, copies_sent,
              copies_used, copies_refused)
};

// A peer's job, which has ended.
struct EndNearby {
  JobId job;
  int32_t status = 0;
  PSET_FIELDS(job, status)
};

// What the launchers of the nodes before this one have declared.
struct SlotsBefore {
  uint32_t nodes = 0;
  uint32_t slots = 0;
  bool own_are_known = false;
  PSET_FIELDS(nodes, slots, own_are_known)
};

struct Status {
  // ---- The daemon ----
  int32_t pid = 0;
  Host host;
  Counters counters;
  std::string disk_error;  // while the log can't be written
  bool listed = true;      // in the first host list; otherwise it joins
  // Its log is a copy, and of a run that it has never seen at work. That may be an earlier one.
  bool unsure = false;
  std::optional<EndNearby> end_nearby;  // as it was told while it had no log
  // It has met `pset init` or a peer without a log, so that end may be of the run before its own.
  bool next_run_shows = false;

  // ---- As in NodeStatus ----
  JobId job;  // 0 before `pset init`
  std::optional<NodeId> self;
  bool good_standing = false;
  bool in_touch = false;
  std::optional<NodeId> coordinator;
  Term term;
  Index last;
  Index commit;
  Index applied;
  uint32_t children = 0;
  Bitmap late;
  std::vector<StuckMeeting> stuck;
  uint32_t answering = 0;
  uint32_t standing = 0;
  uint32_t readable = 0;
  Bitmap awaited;
  Bitmap voteless;
  uint64_t elections_won = 0;
  bool joining = false;
  uint32_t diskless = 0;
  std::optional<ArpWaits> arp_waits;

  // ---- As committed ----
  Settings settings;
  uint32_t roster_size = 0;  // seats that vote; before `pset init`, the host list's length
  uint32_t seats = 0;        // ever given out
  std::vector<Seat> roster;  // by NodeId, retired seats too; only if asked for
  Bitmap absent;
  Epoch epoch;
  uint32_t live = 0;                 // processes, as Directory::live_count()
  uint32_t spares = 0;               // usable or not
  Reserves reserves;                 // only if asked for
  uint64_t vacant_ranks = 0;         // of the sets that are not unions
  std::vector<std::string> emptied;  // such sets that have had members, and now have no rank
  Hindrance hindrance = Hindrance::kNone;
  bool held = false;
  Bitmap drained;
  std::optional<End> ended;           // as Directory::concluded()
  std::optional<End> ending;          // the end, while it is provisional
  Bitmap supervised;                  // as JobStatus::awaited()
  bool has_results_at_stake = false;  // on some node, as while a rank that has left still runs
  bool declares_worlds = false;
  std::vector<WorldRecord> worlds;        // those that were asked for and exist, in byte order
  std::vector<std::string> owed_flushes;  // the worlds whose debt some launcher must see to
  // The next six are of the world that was asked for by name, or of the only one of a job that
  // declares none.
  std::optional<InputMark> input;
  std::optional<MemoryCheckpoint> in_memory;
  FlushState flush;
  WorldState world;
  std::optional<WorldCheckpoint> checkpoint;
  std::optional<WorldCheckpoint> on_disk;
  std::optional<Address> keeper;            // as in this node's Seat
  std::optional<SlotsBefore> slots_before;  // until the layout's sets all exist

  std::optional<Duration> since_in_touch;  // in real time; nothing if this daemon never was
  Index last_read;                         // by that spare, if this daemon saw it die; otherwise 0
  bool stays_for_ranks = false;            // it would exit, but launched ranks need it
  bool standstill = false;                 // see planning/vigils.hpp
  bool deserted = false;                   // there is one, and no set has a member
  bool may_wake = false;                   // there is one, but some of its waits have a timeout

  PSET_FIELDS(pid, host, counters, disk_error, job, self, good_standing, in_touch, coordinator,
              term, last, commit, applied, children, late, stuck, answering, standing, readable,
              elections_won, joining, diskless, arp_waits, settings, roster_size, roster, epoch,
              live, spares, held, drained, ended, awaited, absent, reserves, vacant_ranks, emptied,
              listed, seats, since_in_touch, hindrance, voteless, unsure, end_nearby,
              next_run_shows, last_read, input, stays_for_ranks, ending, supervised, slots_before,
              in_memory, world, checkpoint, on_disk, keeper, standstill, deserted,
              has_results_at_stake, flush, declares_worlds, worlds, owed_flushes, may_wake)
};

struct Failure {
  pset_status status = PSET_BAD_ARGUMENT;
  std::string message;
  PSET_FIELDS(status, message)
};

using Reply = std::variant<Failure, Status, Entries>;

// Each message begins with this. A daemon skips fields that it does not know, so one of another
// release would do half of what it is asked. No older release can decode its first byte.
constexpr std::string_view kBanner{"\0pset admin 3\n", 14};

template <class Message>
[[nodiscard]] std::string with_banner(const Message& message) {
  return std::string(kBanner) + encode(message);
}

// One synchronous call to the daemon that owns `dir`; returns its status after the request. Fails
// with the request's own error, with PSET_UNREACHABLE if no daemon is there or it hangs up, or with
// PSET_TIMED_OUT. A daemon of another job or release gives PSET_CONFLICT.
[[nodiscard]] Result<Status> call(const std::filesystem::path& dir, const Request& request,
                                  Duration timeout = std::chrono::seconds(5));
[[nodiscard]] Result<Entries> read_log(const std::filesystem::path& dir, const ReadLog& request,
                                       Duration timeout);

}  // namespace pset::admin
