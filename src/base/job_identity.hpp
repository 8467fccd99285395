// What tells one job from another, even before either has begun.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/codec.hpp"
#include "base/ids.hpp"

namespace pset {

// As a handshake carries it.
struct JobDigests {
  uint64_t name = 0;
  uint64_t hosts = 0;
};

// Daemons with equal identities serve one job.
struct JobIdentity {
  std::string name;    // may be empty
  uint64_t hosts = 0;  // a digest of the first host list

  [[nodiscard]] JobDigests digests() const;
  bool operator==(const JobIdentity&) const = default;
  PSET_FIELDS(name, hosts)
};

// What a process's environment says of the job that it is in. Each part may be empty.
struct JobClaim {
  std::string chosen;     // $PSET_JOB
  std::string scheduled;  // the scheduler's job id, and Slurm's restart count: "1234.0"
  JobId run;              // $PSET_JOB_ID; 0 if that is not set, and no run's if it is malformed

  [[nodiscard]] static JobClaim from_environment();
  [[nodiscard]] const std::string& name() const { return chosen.empty() ? scheduled : chosen; }
};

// As `pset init` prints it.
[[nodiscard]] std::optional<JobId> parse_job_id(std::string_view text);
// Sets $PSET_JOB_ID, for this process and its children. No other thread may be running.
void claim_run(JobId run);

// `job "1234.0"`, or `an unnamed job`.
[[nodiscard]] std::string describe_job(std::string_view name);

// For hosts that are listed without a port. A named job has one of its own, so that jobs can share
// nodes.
[[nodiscard]] uint16_t default_port_for(std::string_view name);

}  // namespace pset
