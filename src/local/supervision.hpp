// What a supervisor (see directory/job_status.hpp) and its daemon tell each other on
// DIR/supervisor.sock. Each message has its sender's whole state, so a new connection needs no
// history.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/descriptor.hpp"
#include "directory/unfenced_nodes.hpp"
#include "directory/world_state.hpp"
#include "directory/world_terms.hpp"
#include "local/ring.hpp"

namespace pset::supervision {

constexpr std::string_view kSocketName = "supervisor.sock";

// What the log says of a process. A rank has the greatest of those that were in the job last.
enum class Standing : uint8_t {
  kEvicted,
  kSpare,     // it has never had a rank
  kDetached,  // without leaving: it crashed, exited or closed its handle
  kExpected,  // the layout has a place for it, and it has not attached
  kMember,
  kLeft
};

// An attachment, and the OS process that made it.
struct Program {
  int32_t pid = 0;  // as the supervisor numbers them; 0 if unknown
  ProcessId process;
  Standing standing = Standing::kSpare;
  std::optional<int32_t> wait_status;  // once a wrapper has reaped it; Linux tells since 6.15
  int32_t session = 0;                 // a wrapper may have given it one of its own
  PSET_FIELDS(pid, process, standing, wait_status, session)
};

// A command that a supervisor runs without the launcher. The daemon fills in all but the first two
// and the last.
struct Rank {
  Label label;
  int32_t session = 0;  // its first process leads it; 0 before the start
  std::vector<Program> programs;
  Standing standing = Standing::kExpected;
  Index last_read;              // as in RankExit
  std::vector<Program> claims;  // attachments of which its processes have told the supervisor
  PSET_FIELDS(label, session, programs, standing, last_read, claims)
};

// From the supervisor. If it hangs up with a stake, it has died.
struct Report {
  uint64_t number = 0;
  JobId job;  // 0 until a daemon has told
  Stake stake = Stake::kNone;
  std::optional<End> loss;
  std::optional<RankExit> exit;  // to be logged
  std::vector<Rank> ranks;
  std::string memo;                        // the last that a Notice had
  Runs finished;                           // as in Supervision; logged with the next stake or exit
  std::string fenced_set;                  // the set of a launcher that has a --fence-command
  std::vector<std::string> worlds;         // to tell of, even if they have ended or left this node
  bool only_flushes = false;               // as in Supervision
  bool only_serves = false;                // as in Supervision
  std::vector<std::string> lost_outputs;   // as in Supervision
  std::optional<std::string> folder_mark;  // as in Supervision
  PSET_FIELDS(number, job, stake, loss, exit, ranks, memo, finished, fenced_set, worlds,
              only_flushes, only_serves, lost_outputs, folder_mark)
};

// What the unfenced nodes mean for a launcher that has a --fence-command.
struct FenceDuty {
  struct Host {
    std::string name;
    UnfencedNode unfenced;
    PSET_FIELDS(name, unfenced)
  };

  std::vector<Host> hosts;          // all, but only for the one launcher that is to run the command
  std::optional<UnfencedNode> own;  // if the launcher's node is among them
  PSET_FIELDS(hosts, own)
};

// What launchers need of a declared world's record.
struct WorldNews {
  WorldTerms terms;
  WorldState state;
  std::optional<End> end;
  PSET_FIELDS(terms, state, end)
};

// From the daemon.
struct Notice {
  uint64_t number = 0;  // of the last Report
  bool logged = false;  // that report is
  JobId job;
  bool in_touch = false;
  std::optional<End> ended;
  std::optional<End> concluded;
  std::vector<Rank> ranks;
  Duration clock_offset{};  // see Node::clock_offset()
  bool held = false;
  WorldState world;  // of a job that declares no worlds
  std::string memo;  // to keep for the next daemon; see daemon/missing_supervisors.hpp
  // Once the job has ended and has a loss: how many nodes' supervisors have yet to report.
  std::optional<uint32_t> unreported;
  FenceDuty fence;
  // The declared worlds that have a slot on this node, and those that the Report names. They are in
  // byte order.
  std::vector<WorldNews> worlds;
  bool stops_services = false;  // the job has ended, and no other world has ranks left

  // Null unless it is among `worlds`.
  [[nodiscard]] const WorldNews* find(std::string_view name) const;
  // Serves both kinds of job. The state of a declared world that is not among `worlds` is empty.
  [[nodiscard]] const WorldState& state_of(std::string_view name) const;
  PSET_FIELDS(number, logged, job, in_touch, ended, concluded, ranks, clock_offset, held, world,
              memo, unreported, fence, worlds, stops_services)
};

// One end of the socket. It never blocks, and a slow reader misses only outdated messages.
class Channel {
 public:
  explicit Channel(Descriptor socket) : socket_(std::move(socket)) {}

  [[nodiscard]] int descriptor() const { return socket_.get(); }
  [[nodiscard]] bool has_hung_up() const { return hung_up_; }
  // The newest message that has come since the last call.
  [[nodiscard]] std::optional<std::string> receive();
  // Does nothing if the last message was the same. False if it must be called again.
  template <class Message>
  bool send(const Message& message) {
    std::string frame;
    append_frame(frame, message);
    return send_frame(std::move(frame));
  }

 private:
  bool send_frame(std::string frame);
  bool flush();

  Descriptor socket_;
  std::string received_;
  std::string unsent_;
  std::string last_;
  bool hung_up_ = false;
};

}  // namespace pset::supervision
