// Joins a launcher's checkpoints in memory to its worlds, its output and its events.
#pragma once

#include <deque>

#include "fence/client.hpp"
#include "flush/service.hpp"
#include "keep/service.hpp"
#include "launch/policy/options.hpp"
#include "launch/stdio/output.hpp"
#include "local/supervision_client.hpp"
#include "os/poll_set.hpp"

namespace pset::launch {

class Keeper {
 public:
  // `root` is as for keep::Service.
  Keeper(const Plan& plan, std::filesystem::path root, Output& output, std::deque<Event>& events);

  // Before a world's ranks start. In place, also for each version once they have met on it.
  [[nodiscard]] Result<> begin(const World& world);
  void end() { service_.end(); }

  void watch(Poller& poller);
  // Returns what to give to the ranks' fence, whose result goes to gathered(). In place the PMIx
  // server has that fence, so we have one of our own.
  [[nodiscard]] std::optional<std::string> serve(Time now);
  void gathered(std::vector<std::string_view> parts);

  // Whether ranks may start.
  [[nodiscard]] bool is_ready() const { return plan_.in_place || service_.is_ready(); }
  // The ranks wait for their files, in place too.
  [[nodiscard]] bool is_restoring() const { return !service_.is_ready(); }
  [[nodiscard]] Variables variables_for(uint32_t rank) const;

  // What a launcher that leaves stays for: see keep::Service.
  [[nodiscard]] std::optional<int64_t> unsettled() const { return service_.unsettled(); }
  [[nodiscard]] bool awaits_commit(uint32_t rank) const { return service_.awaits_commit(rank); }
  [[nodiscard]] bool has_job_ended() const { return service_.has_job_ended(); }
  [[nodiscard]] bool is_settling() { return service_.is_settling(); }
  [[nodiscard]] bool holds_last_copy() { return service_.holds_last_copy(); }
  // As flush::Service::is_awaited(), for as long as the log can be expected to answer.
  [[nodiscard]] bool owes_flush(const SupervisorLink& link);

  // Says which checkpoint goes with the job.
  void say_farewell();
  // With --flush, a program that has finished gets no 0 unless its last seal was committed.
  void report_lost_seal(SupervisorLink& link);

 private:
  void serve_fence();

  const Plan& plan_;
  std::filesystem::path root_;
  Output& output_;
  std::deque<Event>& events_;
  keep::Service service_;
  flush::Service* flush_ = nullptr;  // with --flush
  const std::string terms_;  // a digest of --flush, which all launchers of a world must agree on
  Version world_;
  std::optional<fence::Client> fence_;
};

}  // namespace pset::launch
