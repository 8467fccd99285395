// This node's processes: which connection each lives on, and which have died or frozen. It says
// what it sees, for as long as it sees it and the log does not. What to publish, and when, is the
// coordinator's decision.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "desk/types.hpp"
#include "node/node.hpp"

namespace pset {

// What only the node's kernel knows of its OS processes. By default it tells nothing.
struct Kernel {
  // Asked before a connection's process is reported as frozen.
  std::function<bool(ConnectionId)> is_debugged = [](ConnectionId) { return false; };
  // The process that this attach makes, or has made, lives in that connection's OS process.
  std::function<void(RequestId, ConnectionId)> tie = [](RequestId, ConnectionId) {};
  // True only if the process is certainly dead. It may have been tied under an earlier daemon.
  std::function<bool(RequestId)> is_gone = [](RequestId) { return false; };
  BootId boot;
  // The last entry that the connection's OS process has read; 0 if that is not known.
  std::function<Index(ConnectionId)> reached = [](ConnectionId) { return Index(); };
  // Like `tie`, once the log has the process.
  std::function<void(ProcessId, ConnectionId)> lives_in = [](ProcessId, ConnectionId) {};
};

class Residents {
 public:
  Residents(Node& node, Kernel kernel) : node_(node), kernel_(std::move(kernel)) {}

  // The process that this attach makes will be the connection's.
  void expect(ConnectionId from, RequestId request);
  // An OS process that knew an earlier daemon has connected.
  void note_return() { deserted_for_.reset(); }
  // The directory may not know the process yet.
  void claim(ConnectionId from, ProcessId process);
  [[nodiscard]] bool is_claimed(ProcessId process) const {
    return live_.contains(process) && !owns(ConnectionId(), process);
  }
  void release(ConnectionId from, ProcessId process);
  void hung(Time now, ConnectionId from, ProcessId process);
  void pulse(ConnectionId from);
  void closed(ConnectionId connection);

  // The kernel knows of a death that it did not when it was last asked.
  void look_again() { look_at_ = Time(); }
  // What to log with an attach of an OS process that sees this boot id. In a container it may see
  // another than the daemon does, and then nothing says that the two end together.
  [[nodiscard]] BootId vouch_for(BootId seen) const {
    return seen == kernel_.boot ? seen : BootId();
  }

  // Takes every applied change, in order.
  void absorb(const Change& change);
  // In place of the changes after entry `after`: the job's live processes at a snapshot.
  void restore(Index after, const Attachments& live);
  // Asks for 'latest' up to this one are answered. Tell it after the changes.
  void confirm(Ticket ticket);

  // Silence is judged whenever the daemon is awake. Beats at their usual pace precede the deadline.
  void flush(Time now);
  // Only while no claim is still to be read.
  void report_missing(Time now);
  [[nodiscard]] Time deadline() const;
  // Whether some live process has yet to come back to this daemon, and is not known to be dead.
  [[nodiscard]] bool awaits_any() const;
  [[nodiscard]] size_t unclaimed() const;
  // As the directory has them.
  [[nodiscard]] const std::set<ProcessId>& live() const { return live_; }
  // The last entry that a process had read, if it came as a spare and this daemon saw it die.
  // Otherwise 0.
  [[nodiscard]] Index last_read(ProcessId process) const;

 private:
  struct Resident {
    ConnectionId owner;  // 0 if nobody has claimed it
    Duration heard{};    // on the watch
    RequestId attach;    // 0 until the directory knows the process
    Spell hung_in;       // when it was last reported as hung
    Ticket overdue;      // an ask for 'latest', made when nobody had claimed it in time
    bool came_as_spare = false;
  };
  struct Report {
    Cause cause = Cause::kCrashed;
    Spell sent_in;
  };

  void admit(const Attached& attached);
  void note_hold();
  [[nodiscard]] bool is_of_another_boot(ProcessId process) const;
  [[nodiscard]] bool is_due(ProcessId process, const Report& report) const;
  void forget(ProcessId process);
  void look_for_unclaimed(Time now);
  [[nodiscard]] Duration longest_step() const;
  // False if it stands still.
  bool advance_watch(Time now);
  [[nodiscard]] bool is_deserted(Time now) const;
  void judge_silence(Time now);
  void report(ProcessId process, Cause cause);
  void report_hang(Time now, ProcessId process, Cause cause);
  void see_die(ProcessId process, ConnectionId connection);
  [[nodiscard]] bool owns(ConnectionId connection, ProcessId process) const;

  Node& node_;
  Kernel kernel_;
  std::set<ProcessId> live_;
  std::map<ProcessId, Resident> residents_;
  std::map<ConnectionId, Duration> pulses_;     // on the watch
  std::set<ConnectionId> pulsed_;               // since the last flush
  std::map<RequestId, ConnectionId> expected_;  // 0 once the connection has closed
  std::map<ProcessId, Report> reports_;
  std::map<ProcessId, Index> last_read_;
  bool awaits_answer_ = false;  // some resident may be `overdue`
  Time look_at_ = kNever;       // for the dead among those whom nobody has claimed
  // The watch runs only while this daemon does, is in touch, and evictions are not held.
  Duration watch_{};
  Duration judged_{};
  Duration excused_at_{};  // when it last stood still for a hold, or out of touch
  // How long this daemon has run with nobody coming back to it, in touch or not. After a power cut,
  // the timeout of the unclaimed and the election then run side by side.
  std::optional<Duration> deserted_for_ = Duration();
  Time last_flush_ = kNever;
};

}  // namespace pset
