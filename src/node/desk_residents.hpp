// This node's processes: which connection each lives on, and which have died or frozen.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "node/desk_types.hpp"
#include "node/node.hpp"

namespace pset {

class Residents {
 public:
  using Debugged = std::function<bool(ConnectionId)>;

  Residents(Node& node, Debugged debugged) : node_(node), debugged_(std::move(debugged)) {}

  // The process that this attach makes will be the connection's.
  void expect(ConnectionId from, RequestId request) { expected_[request] = from; }
  // The directory may not know the process yet.
  void claim(ConnectionId from, ProcessId process);
  void release(ConnectionId from, ProcessId process);
  void hung(ConnectionId from, ProcessId process);
  void pulse(ConnectionId from);
  void closed(ConnectionId connection);

  // Takes every applied change, in order.
  void absorb(const Change& change);
  void hurry(Time now) { repeater_.hurry(now); }

  // Silence is judged whenever the daemon is awake anyway, so it sets no deadline.
  void flush(Time now);
  [[nodiscard]] Time deadline() const;
  // As the directory has them.
  [[nodiscard]] const std::set<ProcessId>& live() const { return live_; }

 private:
  struct Resident {
    ConnectionId owner;  // 0 if nobody has claimed it
    Duration heard{};    // on the watch
  };
  struct Doom {
    Cause cause = Cause::kCrashed;
    bool reported = false;
  };

  void admit(const Attached& attached);
  void forget(ProcessId process);
  void advance_watch(Time now);
  void judge_silence();
  void doom(ProcessId process, Cause cause);
  [[nodiscard]] bool owns(ConnectionId connection, ProcessId process) const;
  [[nodiscard]] bool is_debugged(ConnectionId owner) const { return debugged_ && debugged_(owner); }

  Node& node_;
  Debugged debugged_;
  std::set<ProcessId> live_;
  std::map<ProcessId, Resident> residents_;
  std::map<ConnectionId, Duration> pulses_;     // on the watch
  std::map<RequestId, ConnectionId> expected_;  // 0 once the connection has closed
  std::map<ProcessId, Doom> doomed_;
  Repeater repeater_;
  // The watch runs only while this daemon does, is in touch, and evictions are not held.
  Duration watch_{};
  Duration judged_{};
  Time last_flush_ = kNever;
};

}  // namespace pset
