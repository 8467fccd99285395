// Serves DIR/supervisor.sock, and has the log show what this node's supervisors report.
#pragma once

#include <list>

#include "daemon/local_connection.hpp"
#include "daemon/missing_supervisors.hpp"
#include "daemon/programs.hpp"
#include "node/node.hpp"

namespace pset {

class SupervisorServer {
 public:
  // `node` must outlive the server.
  SupervisorServer(uv_loop_t* loop, Node& node, Programs::LastRead last_read)
      : loop_(loop), node_(node), programs_(std::move(last_read)) {}

  // Call it before the first step(), and again for a socket that replaces this one.
  void listen(Descriptor listener);
  // Call it before the process learns that it has attached, so that it can't have exited.
  void note_attach(ProcessId process, pid_t pid);

  // Call it after each flush of the node, and no later than deadline(). True if it has given the
  // node a request.
  [[nodiscard]] bool step(Time now, const Effects& effects);
  [[nodiscard]] Time deadline() const { return retry_at_; }
  // The job has ended, and a launcher here still has ranks, which may yet call MPI_Init.
  [[nodiscard]] bool has_ranks_after_the_end() const;

 private:
  struct Connection {
    Connection(Descriptor socket, pid_t peer) : channel(std::move(socket)), charge{peer} {}

    [[nodiscard]] bool has_exit_to_log() const { return report && report->exit && !exit_is_logged; }

    supervision::Channel channel;
    Charge charge;
    Programs::SupervisorId id = 0;
    std::optional<ReadWatch> watch;
    bool readable = true;
    std::optional<supervision::Report> report;
    std::vector<size_t> idle;  // its ranks that were spares, or out, when it reported
    int64_t left = 0;          // so many of them had left then
    bool exit_is_logged = false;
  };
  struct Submission {
    RequestId id;
    Spell spell;
    bool tells_of_death = false;
    std::vector<Programs::SupervisorId> exited;  // whose exits it tells of
  };

  void accept(Time now);
  // False once it is closed.
  [[nodiscard]] bool receive(Connection& connection);
  void absorb(const Change& change);
  [[nodiscard]] Supervision sum_up(Time now, NodeId self) const;
  [[nodiscard]] bool has_unreported_member() const;
  [[nodiscard]] bool has_unreported_leave() const;
  [[nodiscard]] bool awaits_returns(Time now) const;
  void add_missing(Time now, NodeId self, Supervision& summary);
  [[nodiscard]] bool is_logged(const Supervision& summary, NodeId self) const;
  [[nodiscard]] bool submit(Time now, Supervision summary);
  void notify(Time now, bool logged, bool news);

  uv_loop_t* loop_;
  Node& node_;
  Programs programs_;
  MissingSupervisors missing_;
  Descriptor listener_;
  std::optional<ReadWatch> listening_;
  bool has_callers_ = false;
  std::list<Connection> connections_;
  std::optional<End> loss_;
  std::optional<EndedJob> ended_job_;     // as in Effects
  std::optional<Submission> submission_;  // until its outcome is applied
  std::string announced_;                 // the part of the last notices that they all shared
  bool has_death_ = false;                // of a supervisor, which the log has yet to hear of
  bool has_heard_ = false;                // from any supervisor
  bool has_submitted_ = false;            // anything, so the logged stake may be our own
  bool owns_stake_ = false;               // the log's is not from an earlier daemon of this node
  Time began_ = kNever;                   // to be in touch
  Time retry_at_ = kNever;
};

}  // namespace pset
