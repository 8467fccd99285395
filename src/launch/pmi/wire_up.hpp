// What MPI_Init needs from its process manager, for one node's ranks of one world: a PMI-1 server,
// a PMIx server, and the fences that join them to the other nodes'.
#pragma once

#include <deque>
#include <filesystem>
#include <memory>
#include <vector>

#include "fence/client.hpp"
#include "launch/pmi/pmi_server.hpp"
#include "launch/pmi/pmix_process.hpp"
#include "launch/policy/group_lifecycle.hpp"
#include "local/mpi_watch.hpp"
#include "os/poll_set.hpp"
#include "os/spawn.hpp"
#include "wrapper/rank_outcome.hpp"

namespace pset::launch {

class WireUp {
 public:
  // Where all of the node's ranks wait for other nodes'. MPI_Init has the first fence.
  enum class Wait : uint8_t { kNone, kFirstFence, kLaterFence };

  // `world` must outlive it. Without a helper it offers only PMI-1. In place it has no fence.
  WireUp(const World& world, std::optional<fence::Client> fence, std::unique_ptr<Helper> helper,
         std::deque<Event>& events);
  // For one that was made without. No rank may have started.
  void use_helper(std::unique_ptr<Helper> helper);

  // Whether ranks can start.
  [[nodiscard]] bool is_ready() const { return !helper_ || registered_; }
  // Connects a rank that is about to start, and returns its end of the socket. `position` is in
  // World::local.
  [[nodiscard]] Result<Descriptor> connect(size_t position, Command& command);

  // Is told which process begins MPI_Init over PMI-1, and when that has come to a barrier.
  std::function<void(size_t position, pid_t sender, bool begun)> on_pmi_init;
  // The same for PMIx, whose server does not know the process.
  std::function<void(size_t position)> on_pmix_init;
  // Tells when a rank called MPI_Abort, or else kNever.
  std::function<Time(size_t position)> time_of_abort;

  // Enters a fence of the launcher's own, before any rank has started.
  void gather(std::string_view bytes) { enter_fence(Speaker::kKeep, bytes); }
  // Is given every node's bytes of such a fence.
  std::function<void(const std::vector<std::string_view>& parts)> on_gathered;
  // While the ranks' fences are held, no rank of the world can finish MPI_Init.
  void hold_fences(bool held);

  void watch(Poller& poller);
  // If `afresh`, it first takes in what the rank has said.
  [[nodiscard]] MpiProgress progress(size_t position, bool afresh);
  // `how` is the kind of the rank's verdict.
  void note_exit(size_t position, Ending::Kind how);
  // For a break that the rank has not told by PMI.
  void note_break(size_t position, AbortCause cause);
  // Reports the aborts that it has held back for long enough, or `all` of them.
  void release_aborts(Time now, bool all);
  [[nodiscard]] Time next_release() const;
  // Once the ranks are gone.
  [[nodiscard]] std::optional<fence::Client> take_fence() { return std::move(fence_); }
  [[nodiscard]] std::unique_ptr<Helper> take_helper() { return std::move(helper_); }
  [[nodiscard]] Stage stage(size_t position) const { return progress_[position].stage; }
  [[nodiscard]] Wait wait_for_peers() const;
  // Ranks of this node wait in a fence for one that has exited without MPI_Finalize.
  [[nodiscard]] bool is_deserted() const;
  [[nodiscard]] bool speaks_pmi() const { return speaker_ == Speaker::kPmi; }
  // Null if there is none.
  [[nodiscard]] const Helper* helper() const { return helper_.get(); }

 private:
  // The first byte of a node's part of a fence.
  enum class Speaker : char { kNone = 'N', kPmi = '1', kPmix = 'X', kKeep = 'K', kDeserter = 'D' };
  struct Abort {
    Ending::Kind kind = Ending::Kind::kAborted;
    uint32_t rank = 0;
    int status = 1;
    Time time;
    Duration lag{};  // it counts as so much later
  };

  struct Doubt {
    MpiProgress progress;  // of the rank, as it reported a LastMessageLost
    Time looked;
    Duration lasted{};
  };

  void judge_doubts(Time now);
  void check_no_vain_wait();
  // All, if one is that rank's.
  void release_aborts_for(uint32_t rank);
  void note_desertion(size_t position, Ending::Kind how);
  void check_not_alone(size_t position);
  void serve_ranks();
  void serve_rank(size_t position);
  void serve_helper();
  void serve_fence();
  void lose_fence(const Error& error);
  void handle(Speaker speaker, const ProtocolEvent& event);
  void enter_fence(Speaker speaker, std::string_view bytes);
  [[nodiscard]] bool is_next_of_mpi() const;
  [[nodiscard]] bool is_next_held() const;
  void give_next();
  void finish_fence(const fence::Gathered& gathered);
  void report(Ending::Kind kind, uint32_t rank, int status = 1, Duration ago = {});
  [[nodiscard]] size_t position_of(uint32_t rank) const;

  const World& world_;
  std::deque<Event>& events_;
  std::optional<fence::Client> fence_;  // until it fails
  std::unique_ptr<Helper> helper_;
  std::optional<Registered> registered_;
  PmiServer pmi_;
  std::vector<Connection> connections_;
  ReadySet requests_;  // on those, by position
  std::vector<MpiProgress> progress_;
  std::set<size_t> finished_;
  std::deque<Abort> aborts_;
  std::set<size_t> exited_;           // positions
  std::map<uint32_t, Doubt> doubts_;  // by rank
  Speaker speaker_ = Speaker::kNone;
  bool held_ = false;
  bool has_deserter_ = false;        // a rank of this node has exited without MPI_Finalize
  bool has_deserted_ = false;        // and the fence has been told
  bool met_deserter_ = false;        // another node's has, and has failed a fence of our ranks
  bool has_passed_fence_ = false;    // one of MPI's
  std::optional<size_t> first_out_;  // of those, the one that ran the fewest MPI programs
  std::deque<std::string> parts_;    // for our open fences; the first is given, or held
  std::vector<fence::Gathered> gathered_;  // which pmi_ points into
};

}  // namespace pset::launch
