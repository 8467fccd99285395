// A launcher's part in naming the slow nodes of one world. It only measures and tells the log.
#pragma once

#include "launch/speed/speed_sampler.hpp"
#include "launch/world/rank_group.hpp"
#include "local/admin.hpp"
#include "local/supervision_client.hpp"
#include "os/background_call.hpp"

namespace pset::launch {

class SpeedWatch {
 public:
  // It keeps no reference to `world`, which the next world may overwrite.
  SpeedWatch(const Plan& plan, const World& world, const Crew& crew, Time now);

  // `held_up` says that pset itself keeps the ranks from running.
  void serve(Time now, const SupervisorLink& daemon, bool held_up);

 private:
  [[nodiscard]] SpeedSampler::Subjects subjects(const SupervisorLink& daemon) const;

  const Plan& plan_;
  const Crew& crew_;
  SetName world_;
  std::vector<size_t> positions_;  // of its ranks, among those that the Crew has started
  std::vector<Cpus> cpus_;         // of each
  uint64_t role_;
  Duration tick_;
  Time sample_from_;  // a world that is over within a tick costs no thread
  SpeedJudge judge_;
  std::optional<SpeedSampler> sampler_;
  bool was_held_up_ = false;  // since the last sample
  Errand<Result<admin::Status>> request_;
};

}  // namespace pset::launch
