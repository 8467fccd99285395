#include "launch/environment/rank_variables.hpp"

#include <algorithm>
#include <array>
#include <cstdlib>

namespace pset::launch {
namespace {

// Each is the start of a NAME=VALUE.
constexpr std::array kOuterSettings{
    "PSET_CHECKPOINT=", "PSET_RANK=", "PSET_PROGRESS_MARKS=", "SLURM_TASK_PID=", "PSET_CPUS=",
    "PSET_ROOT_ADDRESS=", "PSET_ROOT_PORT=", "PSET_IN_PLACE=", "PSET_WORLD_",
    "PSET_VERSION=", "PSET_STAMP=", "PSET_RESTARTS=", "PSET_SETS=", "PSET_DEFAULTS=",
    // An outer --keep
    "PSET_KEEP=", "PSET_KEEP_NODE=", "PSET_KEPT=", "PSET_KEPT_FROM=", "PSET_REJECTED=",
    // PMI, as Hydra, Slurm and Cray serve it
    "PMI_FD=", "PMI_PORT=", "PMI_ID=", "PMI_RANK=", "PMI_SIZE=", "PMI_JOBID=", "PMI_SPAWNED=",
    "PMI_VERSION=", "PMI_SUBVERSION=", "PMI_LOCAL_", "PMI_UNIVERSE_SIZE=", "PMI_CONTROL_",
    "PMI_SHARED_SECRET=", "HYDI_CONTROL_FD=",
    // A PMIx server
    "PMIX_NAMESPACE=", "PMIX_RANK=", "PMIX_ID=", "PMIX_SERVER_",
    "PMIX_SYSTEM_TMPDIR=", "PMIX_HOSTNAME=", "PMIX_VERSION=", "PMIX_SECURITY_MODE=",
    "PMIX_PTL_MODULE=", "PMIX_GDS_MODULE=", "PMIX_BFROP_", "PMIX_DSTORE_",
    // Open MPI's mpirun
    "OMPI_COMM_WORLD_",
    "OMPI_COMMAND=", "OMPI_ARGV=", "OMPI_APP_CTX_NUM_PROCS=", "OMPI_NUM_APP_CTX=",
    "OMPI_FIRST_RANKS=", "OMPI_FILE_LOCATION=", "OMPI_MCA_num_procs=", "OMPI_MCA_ess=^singleton",
    "OMPI_MCA_ess_base_jobid=", "OMPI_MCA_ess_base_vpid=", "OMPI_MCA_orte_app_num=",
    "OMPI_MCA_orte_ess_", "OMPI_MCA_orte_hnp_uri=", "OMPI_MCA_orte_local_daemon_uri=",
    "OMPI_MCA_orte_launch=", "OMPI_MCA_orte_num_nodes=", "OMPI_MCA_orte_jobfam_session_dir=",
    "OMPI_MCA_orte_top_session_dir=", "PRTE_LAUNCHED="};

struct Fact {
  std::string value;
  std::vector<const char*> names;
  std::vector<const char*> schedulers_names;
};

// As Slurm writes it: "16(x3),8".
std::string list_with_repeats(const std::vector<uint32_t>& counts) {
  std::vector<std::string> parts;
  for (auto run = counts.begin(); run != counts.end();) {
    const auto end = std::find_if(run, counts.end(), [&](uint32_t one) { return one != *run; });
    parts.push_back(end - run == 1 ? std::to_string(*run)
                                   : fmt::format("{}(x{})", *run, end - run));
    run = end;
  }
  return fmt::to_string(fmt::join(parts, ","));
}

// Likewise "nid[007,001-004],login", since a variable holds only 128 KiB.
std::string host_list(const std::vector<std::string>& hosts) {
  constexpr size_t kMaxDigits = 9;
  std::string list;
  std::optional<std::string> open;  // the stem before the last bracket, if the list ends in one
  std::string last;                 // that bracket's last number
  for (const std::string& host : hosts) {
    const std::string stem = host.substr(0, host.find_last_not_of("0123456789") + 1);
    const std::string number = host.substr(stem.size());
    if (number.empty() || number.size() > kMaxDigits || hosts.size() == 1) {
      list += ',' + host;
      open.reset();
    } else if (std::exchange(open, stem) != stem) {
      list += fmt::format(",{}[{}]", stem, number);
    } else {
      const bool follows = number.size() == last.size() && std::stoi(number) == std::stoi(last) + 1;
      list.pop_back();
      if (follows && list.ends_with('-' + last)) list.resize(list.size() - last.size() - 1);
      list += fmt::format("{}{}]", follows ? '-' : ',', number);
    }
    last = number;
  }
  return list.erase(0, 1);
}

std::vector<Fact> facts_about(const World& world, const LocalRank& rank) {
  const std::vector<uint32_t> ranks_by_node = world.ranks_by_node();
  std::vector<uint32_t> neighbours;
  std::ranges::transform(world.local, std::back_inserter(neighbours), &LocalRank::rank);
  return {
      {std::to_string(rank.rank),
       {"PSET_WORLD_RANK", "OMPI_COMM_WORLD_RANK"},
       {"SLURM_PROCID", "PALS_RANKID", "FLUX_TASK_RANK"}},
      {std::to_string(world.size()),
       {"PSET_WORLD_SIZE", "OMPI_COMM_WORLD_SIZE", "OMPI_WORLD_SIZE", "OMPI_UNIVERSE_SIZE"},
       {"SLURM_NTASKS", "SLURM_NPROCS", "SLURM_STEP_NUM_TASKS", "FLUX_JOB_SIZE"}},
      {std::to_string(&rank - world.local.data()),
       {"PSET_LOCAL_RANK", "OMPI_COMM_WORLD_LOCAL_RANK", "OMPI_COMM_WORLD_NODE_RANK",
        "MPI_LOCALRANKID"},
       {"SLURM_LOCALID", "PALS_LOCAL_RANKID", "FLUX_TASK_LOCAL_ID"}},
      {std::to_string(world.local.size()),
       {"PSET_LOCAL_SIZE", "OMPI_COMM_WORLD_LOCAL_SIZE", "OMPI_WORLD_LOCAL_SIZE",
        "MPI_LOCALNRANKS"},
       {"PALS_LOCAL_SIZE"}},
      {std::to_string(world.node_of(rank.rank)), {}, {"SLURM_NODEID", "PALS_NODEID"}},
      {std::to_string(ranks_by_node.size()),
       {},
       {"SLURM_NNODES", "SLURM_STEP_NUM_NODES", "SLURM_JOB_NUM_NODES", "FLUX_JOB_NNODES"}},
      {host_list(world.hosts), {}, {"SLURM_STEP_NODELIST", "SLURM_NODELIST", "SLURM_JOB_NODELIST"}},
      {list_with_repeats(ranks_by_node), {}, {"SLURM_TASKS_PER_NODE", "SLURM_STEP_TASKS_PER_NODE"}},
      {fmt::to_string(fmt::join(neighbours, ",")), {}, {"SLURM_GTIDS"}}};
}

}  // namespace

Variables rank_variables(const World& world, const LocalRank& rank) {
  Variables variables;
  for (const Fact& fact : facts_about(world, rank)) {
    if (fact.value.empty()) continue;
    for (const char* name : fact.names) variables[name] = fact.value;
    for (const char* name : fact.schedulers_names) {
      if (std::getenv(name) != nullptr) variables[name] = fact.value;
    }
  }
  return variables;
}

bool is_of_outer_manager(std::string_view setting) {
  return std::ranges::any_of(kOuterSettings,
                             [&](const char* start) { return setting.starts_with(start); });
}

}  // namespace pset::launch
