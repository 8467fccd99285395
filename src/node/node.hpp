// One daemon's whole protocol as a pure machine: events in, effects out. It has no socket, clock,
// thread or global randomness, so psetd and the simulator run the same code.
//
// Give it any number of events, then call flush() and carry out the effects. Call flush() again no
// later than deadline(). Messages may be lost, repeated, delayed and reordered.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "agreement/log.hpp"
#include "agreement/roster.hpp"
#include "base/arp.hpp"
#include "base/lease.hpp"
#include "base/prefetch.hpp"
#include "directory/directory.hpp"
#include "directory/family.hpp"
#include "node/compactor.hpp"
#include "node/message.hpp"
#include "node/pace.hpp"

namespace pset {

struct AppliedDirectory {
  Directory directory;
  Index index;  // of the last entry in it
};

struct NodeConfig {
  Host self;
  // The first roster, the same on every daemon at `pset init`. Later it only says whom to ask: a
  // daemon that finds a running job without a seat for its address joins it.
  std::vector<Host> hosts;
  Incarnation incarnation;  // random, new at every start; also seeds the node's draws
  Duration wall_offset{};   // time since the Unix epoch, less Time's own count
  size_t unwritten_bytes = kUnwrittenBytes;  // the most that it keeps for a disk that lags
  CompactionPolicy compaction;
  // More daemons to ask for the job, since all that `hosts` and the log name may have gone.
  std::vector<Address> contacts = {};
  // With no log of its own, it joins even if an operator has retired this host.
  bool reinstate = false;
  // For simulations too large for a copy in each daemon. Those that share a directory may find it
  // ahead of their own logs, get each batch only if they are the first, and must take no snapshots.
  std::shared_ptr<AppliedDirectory> directory = nullptr;
  RosterMaker roster_maker = {};
  // Whose leases an entry tells of. The simulator has no launchers, and names its own processes.
  Family leased_family = family_named(kLaunchersFamily);
  // That the daemon has used since its start. It tells a busy coordinator from a starved one.
  std::function<Duration()> processor_time = [] { return Duration(); };
  bool diskless = false;             // its log is in memory
  std::optional<size_t> quiet_work;  // for the simulator, whose jobs are too small to be busy
};

struct Applied {
  Index index;
  EntryPointer entry;
  Batch batch;  // entry->batch, decoded
};

// A snapshot, in place of the entries up to `index` that have not been applied.
struct Restored {
  Index index;
  Entry last;        // only its term and its time
  Attachments live;  // the job's processes
};

// What a daemon's kernel said to a probe of its port.
enum class Probed : uint8_t {
  kListening,
  kRefused,
  kUnsent  // this daemon lacked the means to ask
};

struct EndedJob {
  JobId job;
  int32_t status = 0;
};

struct Effects {
  std::vector<Send> sends;      // carry these out first: relays forward before they sync
  std::optional<Write> write;   // make it durable, then call write_finished(); one at a time
  std::vector<Address> probes;  // begin a TCP connection to each, and tell probed() what answers
  std::vector<Address> nudges;  // write to the idle standby link to each, if there is one
  std::vector<Address> side_checks;  // try to prove the side path to each, and tell side_news()
  std::vector<Address> side_probes;  // ask each on its side path, and tell side_news()
  std::vector<Address> side_nudges;  // then ask each on the connection that is held there too
  std::vector<Address> summonses;    // ask each whether its link has just flapped; tell flapped()
  std::optional<CompactionOrder> compact;  // carry it out elsewhere, then call compacted()
  std::optional<Restored> restored;        // it comes before `applied`
  // Committed entries, in order and each once from index 1 or a snapshot, all now in directory().
  // After a restart the stored ones come again, some hundreds a flush.
  std::vector<Applied> applied;
  // Asks for 'latest' up to this one are answered: directory() is new enough for them.
  std::optional<Ticket> confirmed;
  // A peer's job. A daemon without a log can't tell whether that was its own, but its processes
  // can.
  std::optional<EndedJob> ended_job;
  // As `stop` will be, once this node's processes have gone: see await_processes().
  std::optional<Error> farewell;
  // The daemon must exit: the job has ended (PSET_ENDED), or this seat is retired or taken
  // (PSET_EVICTED), or the job has lost entries that it holds as committed (PSET_CONFLICT). With
  // PSET_SYSTEM_ERROR the log could not be read.
  std::optional<Error> stop;
  std::vector<std::string> notes;  // rare events, for the daemon's log
};

struct NodeStatus {
  JobId job;  // 0 before `pset init`
  std::optional<NodeId> self;
  bool good_standing = false;
  bool in_touch = false;
  std::optional<NodeId> coordinator;  // if one has been heard lately
  Term term;
  Index last;  // above `commit` while a round is under way
  Index commit;
  Index applied;
  uint32_t children = 0;  // daemons that this one forwards to, as a relay or the coordinator
  Bitmap late;            // as the coordinator last said
  std::vector<StuckMeeting> stuck;
  // Who answered the last attempt to find a quorum that this daemon heard of, or `pset init`.
  uint32_t answering = 0;
  uint32_t standing = 0;
  uint32_t readable = 0;
  Bitmap awaited;              // whom that attempt lacked, if too many have restarted
  Bitmap voteless;             // who answered it, but can't write their logs
  uint64_t elections_won = 0;  // by this incarnation
  // The fate of this daemon's init(): nothing while it is under way.
  std::optional<Result<>> init;
  uint32_t diskless = 0;              // of those that answered it
  bool joining = false;               // its log adds a seat, and that is not committed yet
  std::optional<ArpWaits> arp_waits;  // as a coordinator last said
};

class Node {
 public:
  // `disk` must outlive the node.
  Node(NodeConfig config, const Recovered& recovered, LogReader& disk, Time now);
  ~Node();

  // ---- From the network and the disk ----
  void receive(Time now, Address from, const Message& message);
  // Part of a message with this topic_of() has come.
  void arriving(Time now, Address from, Topic topic);
  // A hint that messages to or from `peer` may have been lost: a link broke or could not be made.
  void link_lost(Time now, Address peer);
  void probed(Time now, Address peer, Probed answer);
  void side_news(Time now, Address peer, SideNews news);
  // The peer says that it lost its carrier, and has had it again for so long.
  void flapped(Time now, Address peer, Duration ago);
  // With each probe: on an open link, the peer's kernel last acknowledged something so long ago,
  // and TCP last sent or resent something so long ago. The acknowledgement of a nudge is so long
  // `overdue`, or else that is 0.
  void link_open(Time now, Address peer, Duration acknowledged, Duration sent, Duration overdue);
  void write_finished(Time now);
  // In its place, or whenever the disk is found wanting. It still holds its first `intact` entries.
  // The node goes on without a vote, and writes again twice a second.
  void write_failed(Time now, Index intact);
  void compacted(Result<Compaction> done);

  // ---- For this node's processes. Each reaches the coordinator unless spell() changes first.
  // The caller then gives it again, if the log does not show its effect. ----
  // It changes with the term, and after a time out of touch. Nothing is sent while it is 0.
  [[nodiscard]] Spell spell() const;
  // False while the daemon is out of touch, has applied nothing of this term, or has no room for
  // the request. A flush can change it.
  [[nodiscard]] bool can_submit(const Request& request) const;
  void submit(Time now, Request request);
  void arrive(Time now, Arrival arrival);
  void report(Time now, const Death& death);
  // A process waits to see this entry, of which there has been an alarm. It is only a hint.
  void hurry(Time now, Index entry);
  // The node repeats this one itself, until Effects::confirmed reaches the ticket.
  // A `patient` ask starts no wave, and so may wait for the next routine beat.
  [[nodiscard]] Ticket ask_latest(Time now, bool patient = false);

  // While some are connected, it puts off its stop after the job's end or its own retirement, since
  // they may have yet to fetch the last entries. That has a limit.
  void await_processes(bool any);

  // The daemon would like to exit. may_stop() then says whether, as of the last beat, the daemons
  // that have not asked are a majority.
  void ask_to_stop();
  [[nodiscard]] bool may_stop() const;

  // ---- For operators ----
  // Begins a job on empty daemons. It waits up to `patience` for all hosts, then goes on with a
  // majority. status().init tells its fate.
  [[nodiscard]] Result<> init(Time now, const Genesis& genesis, const Layout& layout,
                              Duration patience);
  // Gives it up, unless the job has begun.
  void cancel_init();
  // Sent like submit(), and done when roster() lacks the seats. Unless it is forced, it is dropped
  // if it would leave a rank vacant or a set empty.
  void retire(Time now, const std::vector<NodeId>& nodes, bool forced = true);
  // They are known to be dead. If one is the coordinator, the election need not wait for its
  // silence.
  void told_dead(Time now, const Bitmap& nodes);
  // Vouches for the daemons that answered earlier calls, so that a majority of them is a quorum.
  // Call it about twice a second, until the job is back. It can lose commits.
  void force_recovery(Time now);

  [[nodiscard]] Effects flush(Time now);
  // The last flush and its effects took this long, by their own work. Flush again at once.
  void overran(Duration length);
  [[nodiscard]] Time deadline() const;
  // What nearly every flush reads.
  [[nodiscard]] Memory hot_memory() const;
  // In place of flush(), once the daemon is stopping: the record of commits that the disk does not
  // show yet, if there are any and no write is under way. Only readers of the log need it.
  [[nodiscard]] std::optional<Write> last_write(Time now);

  [[nodiscard]] const Directory& directory() const;
  [[nodiscard]] Index applied() const;
  // Null unless there is one of the entry after applied().
  [[nodiscard]] const Alarm* alarm() const;
  // Whether it holds committed entries that it has yet to apply.
  [[nodiscard]] bool is_replaying() const;
  [[nodiscard]] bool voteless() const;
  // It is voteless only because it has yet to fetch the history before a peer's snapshot.
  [[nodiscard]] bool lacks_history() const;
  // An applied entry, from memory, the disk or a peer; PSET_NOT_FOUND if compaction has dropped it.
  // An old one may lack meetings. These three can fail with PSET_PENDING: ask again after a later
  // flush.
  [[nodiscard]] Result<EntryPointer> entry(Index index);
  // The next such entry that is kept; PSET_NOT_FOUND if there is none.
  [[nodiscard]] Result<IndexedEntry> entry_after(Index after);
  [[nodiscard]] Result<SetPointer> history(const SetName& set);
  // Of any applied entry, even one that has been dropped.
  [[nodiscard]] Term term_at(Index index) const;
  // As committed. Before `pset init`, the host list.
  [[nodiscard]] const Roster& roster() const;
  [[nodiscard]] const Settings& settings() const;
  [[nodiscard]] JobId job() const;
  [[nodiscard]] Incarnation incarnation() const;
  // This daemon's seat, once that is committed.
  [[nodiscard]] std::optional<NodeId> self() const;
  // Whether the seat is, or once was, this node's: a retired node can join again in a new one.
  [[nodiscard]] bool is_own(NodeId seat) const;
  // Whether a coordinator that has a quorum was heard lately. Advice only.
  [[nodiscard]] bool in_touch(Time now) const;
  // What processes are told, after a flush: until when pset_check may find them in touch, should
  // this daemon say no more. Zero until it has heard a majority.
  [[nodiscard]] Time in_touch_until(Time now) const;
  // What a launcher is told, after a flush.
  [[nodiscard]] Lease lease() const;
  [[nodiscard]] const std::vector<StuckMeeting>& stuck_meetings() const;
  // About how long a new change would wait behind others, as the coordinator last said.
  [[nodiscard]] Duration backlog() const;
  // What to add to this node's steady clock for the coordinator's wall time: see ClockLead.
  [[nodiscard]] Duration clock_offset() const;
  [[nodiscard]] NodeStatus status(Time now) const;

 private:
  class Machine;
  std::unique_ptr<Machine> machine_;
};

}  // namespace pset
