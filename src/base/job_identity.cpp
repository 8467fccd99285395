#include "base/job_identity.hpp"

#include <charconv>
#include <cstdlib>
#include <initializer_list>

#include "base/address.hpp"
#include "base/hash.hpp"

namespace pset {
namespace {

// Up to where Linux begins to give ports to outgoing connections.
constexpr uint16_t kFirstJobPort = 20000;
constexpr uint16_t kJobPorts = 32768 - kFirstJobPort;

std::string first_set(std::initializer_list<const char*> variables, const char* otherwise = "") {
  for (const char* name : variables) {
    if (const char* value = std::getenv(name); value != nullptr && *value != '\0') return value;
  }
  return otherwise;
}

std::string scheduled_job() {
  // Each component of a heterogeneous job has an id of its own.
  const std::string slurm = first_set({"SLURM_JOB_ID_HET_GROUP_0", "SLURM_JOB_ID"});
  if (!slurm.empty()) return slurm + '.' + first_set({"SLURM_RESTART_COUNT"}, "0");
  // The elements of an LSF array share one id.
  const std::string lsf = first_set({"LSB_JOBID"});
  if (!lsf.empty()) return lsf + '.' + first_set({"LSB_JOBINDEX"}, "0");
  return first_set({"PBS_JOBID"});
}

}  // namespace

JobDigests JobIdentity::digests() const { return {hash_bytes(name), hosts}; }

JobClaim JobClaim::from_environment() {
  const std::string id = first_set({"PSET_JOB_ID"});
  return {first_set({"PSET_JOB"}), scheduled_job(),
          id.empty() ? JobId() : parse_job_id(id).value_or(JobId(UINT64_MAX))};
}

std::optional<JobId> parse_job_id(std::string_view text) {
  JobId id;
  const char* end = text.data() + text.size();
  const bool whole = std::from_chars(text.data(), end, id.value, 16).ptr == end;
  return whole && id != JobId() ? std::optional(id) : std::nullopt;
}

void claim_run(JobId run) { ::setenv("PSET_JOB_ID", fmt::format("{:016x}", run.value).c_str(), 1); }

std::string describe_job(std::string_view name) {
  return name.empty() ? "an unnamed job" : fmt::format("job {:?}", name);
}

uint16_t default_port_for(std::string_view name) {
  return name.empty() ? kDefaultPort : kFirstJobPort + hash_bytes(name) % kJobPorts;
}

}  // namespace pset
