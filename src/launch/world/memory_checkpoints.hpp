// Joins a launcher's checkpoints in memory to its worlds, its output and its events.
#pragma once

#include <deque>

#include "fence/client.hpp"
#include "keep/service.hpp"
#include "launch/policy/options.hpp"
#include "launch/stdio/output.hpp"
#include "local/supervision_client.hpp"
#include "os/poll_set.hpp"

namespace pset::launch {

// One for each launcher, since copies outlast a world's stay on the node, and spares hold them too.
class NodeKeeper {
 public:
  // `root` is as for keep::Service. `output` is the node's own.
  NodeKeeper(const Plan& plan, std::filesystem::path root, Output& output);

  // Why it could not begin to listen, if so.
  [[nodiscard]] const Result<>& opened() const { return opened_; }
  // Call it about ten times a second.
  void serve(Time now);

  // It asks the daemon, and is false if that does not answer.
  [[nodiscard]] bool has_job_ended() const { return service_.has_job_ended(); }

  // The launcher will leave, however long its ranks take. So the last commit is flushed at once.
  void note_danger() { service_.note_danger(); }
  // For the steps of the launcher's exit: see keep::Service.
  [[nodiscard]] bool holds_last_copy() { return service_.holds_last_copy(); }
  void note_leaving() { service_.note_leaving(); }
  [[nodiscard]] bool owes_flush() { return service_.owes_flush(); }
  void give_up_flushes(std::string_view why) { service_.give_up_flushes(why); }

 private:
  friend class Keeper;

  const Plan& plan_;
  const std::filesystem::path root_;
  Output& output_;
  keep::Service service_;
  const Result<> opened_;
};

// One world's checkpoints, while it has ranks on this node.
class Keeper {
 public:
  // `plan` and `output` are the world's own.
  Keeper(NodeKeeper& node, const Plan& plan, Output& output, std::deque<Event>& events);
  Keeper(const Keeper&) = delete;
  Keeper& operator=(const Keeper&) = delete;
  ~Keeper() { kept_->release(); }

  // Before a world's ranks start. In place, also for each version once they have met on it.
  [[nodiscard]] Result<> begin(const World& world);
  void end() { kept_->end(); }

  void watch(Poller& poller);
  // Returns what to give to the ranks' fence, whose result goes to gathered(). In place the PMIx
  // server has that fence, so we have one of our own.
  [[nodiscard]] std::optional<std::string> serve(Time now);
  void gathered(std::vector<std::string_view> parts);

  // Whether ranks may start.
  [[nodiscard]] bool is_ready() const { return plan_.in_place || kept_->is_ready(); }
  // The ranks wait for their files, in place too.
  [[nodiscard]] bool is_restoring() const { return !kept_->is_ready(); }
  [[nodiscard]] Variables variables_for(uint32_t rank) const;
  // In place, a JointExit's fence takes the place of the restore's, which the daemon then refuses.
  void leave_fence() { fence_.reset(); }

  // What the world's end waits for: see keep::KeptWorld.
  [[nodiscard]] std::optional<int64_t> unsettled() const { return kept_->unsettled(); }
  [[nodiscard]] bool awaits_commit(uint32_t rank) const { return kept_->awaits_commit(rank); }
  [[nodiscard]] bool is_settling(const SupervisorLink& link);

  // Says which checkpoint goes with the job.
  void say_farewell();
  // With --flush, a program that has finished gets no 0 unless its last seal was committed.
  void report_lost_seal(SupervisorLink& link);
  // The same for one of many worlds: gives the end to be logged in place of that one.
  [[nodiscard]] End amend(const End& end);

 private:
  void serve_fence();
  [[nodiscard]] std::optional<End> lost_seal(const SetName& attempt);

  NodeKeeper& node_;
  const Plan& plan_;
  Output& output_;
  std::deque<Event>& events_;
  const std::shared_ptr<keep::KeptWorld> kept_;
  const std::string terms_;  // a digest of --flush, which all launchers of a world must agree on
  SetName world_;            // the last attempt that has begun
  std::optional<fence::Client> fence_;
};

}  // namespace pset::launch
