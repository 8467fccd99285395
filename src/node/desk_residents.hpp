// This node's processes: which connection each lives on, and which have died or frozen.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "node/desk_types.hpp"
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
  void release(ConnectionId from, ProcessId process);
  void hung(ConnectionId from, ProcessId process);
  void pulse(ConnectionId from);
  void closed(ConnectionId connection);

  // Takes every applied change, in order.
  void absorb(const Change& change);
  void hurry(Time now) { repeater_.hurry(now); }
  // Puts off the repeats of deaths that have been reported.
  void rest_until(Time time) { repeater_.rest_until(time); }

  // Silence is judged whenever the daemon is awake. Beats at their usual pace precede the deadline.
  void flush(Time now);
  [[nodiscard]] Time deadline() const;
  // As the directory has them.
  [[nodiscard]] const std::set<ProcessId>& live() const { return live_; }

 private:
  struct Resident {
    ConnectionId owner;  // 0 if nobody has claimed it
    Duration heard{};    // on the watch
    RequestId attach;    // 0 until the directory knows the process
  };
  struct Doom {
    Cause cause = Cause::kCrashed;
    bool reported = false;
  };

  void admit(const Attached& attached);
  void forget(ProcessId process);
  void look_for_unclaimed(Time now);
  [[nodiscard]] Duration longest_step() const;
  void advance_watch(Time now);
  [[nodiscard]] bool is_deserted(Time now) const;
  void judge_silence(Time now);
  void doom(ProcessId process, Cause cause);
  [[nodiscard]] bool owns(ConnectionId connection, ProcessId process) const;

  Node& node_;
  Kernel kernel_;
  std::set<ProcessId> live_;
  std::map<ProcessId, Resident> residents_;
  std::map<ConnectionId, Duration> pulses_;     // on the watch
  std::map<RequestId, ConnectionId> expected_;  // 0 once the connection has closed
  std::map<ProcessId, Doom> doomed_;
  Repeater repeater_;
  Time look_at_ = kNever;  // for the dead among those whom nobody has claimed
  // The watch runs only while this daemon does, is in touch, and evictions are not held.
  Duration watch_{};
  Duration judged_{};
  // How long this daemon has run with nobody coming back to it, in touch or not. After a power cut,
  // the timeout of the unclaimed and the election then run side by side.
  std::optional<Duration> deserted_for_ = Duration();
  Time last_flush_ = kNever;
};

}  // namespace pset
