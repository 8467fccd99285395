#include "launch/environment.hpp"

#include <algorithm>
#include <array>
#include <cstdlib>

#include "base/exec_arrays.hpp"

namespace pset::launch {
namespace {

constexpr std::array kForeignPrefixes{"PMI_", "PMIX_", "OMPI_COMM_WORLD_",
                                      "PSET_CHECKPOINT=", "PSET_RANK="};

Variables mpi_defaults(const World& world, const std::string& folder) {
  return {// MPICH 5 refuses to choose between the two protocols.
          {"MPIR_CVAR_PMI_VERSION", "1"},
          // Without these, Open MPI 4 starts worlds of size 1, or asks Slurm for its peers.
          {"OMPI_MCA_schizo", "^orte,slurm"},
          {"OMPI_MCA_ess", "pmi"},
          {"OMPI_MCA_pmix", "^s1,s2,cray,flux,isolated"},
          // The key that Omni-Path wants a job's ranks to share.
          {"OMPI_MCA_orte_precondition_transports", fmt::format("{0:016x}-{0:016x}", world.stamp)},
          {"OMPI_MCA_btl_vader_backing_directory", folder},
          {"OMPI_MCA_btl_sm_backing_directory", folder},
          {"OMPI_MCA_osc_sm_backing_directory", folder},
          {"OMPI_MCA_osc_rdma_backing_directory", folder}};
}

}  // namespace

void forget_other_managers() {
  for (const std::string& setting : with_our_environment({})) {
    const auto is_prefix = [&](const char* prefix) { return setting.starts_with(prefix); };
    if (std::ranges::any_of(kForeignPrefixes, is_prefix) && !is_prefix("PMIX_MCA_")) {
      unsetenv(setting.substr(0, setting.find('=')).c_str());
    }
  }
}

std::string path_of(const Descriptor& file) {
  return fmt::format("/proc/{}/fd/{}", getpid(), file.get());
}

Variables variables_for(const Plan& plan, const World& world, const LocalRank& rank,
                        const std::filesystem::path& folder, const Descriptor& world_file) {
  Variables variables{{"PSET_DIR", plan.dir},
                      {"PSET_SET", world.set.name},
                      {"PSET_VERSION", std::to_string(world.set.version.value)},
                      {"PSET_STAMP", fmt::format("{:016x}", world.stamp)},
                      {"PSET_RESTARTS", std::to_string(world.restarts)},
                      {"PSET_SETS", fmt::format("{}", fmt::join(rank.sets, ","))},
                      {"PSET_WORLD_RANK", std::to_string(rank.rank)},
                      {"PSET_WORLD_SIZE", std::to_string(world.size())},
                      {"PSET_LOCAL_RANK", std::to_string(&rank - world.local.data())},
                      {"PSET_LOCAL_SIZE", std::to_string(world.local.size())},
                      {"PSET_WORLD_FILE", path_of(world_file)}};
  if (world.checkpoint) variables["PSET_CHECKPOINT"] = std::to_string(*world.checkpoint);
  add_defaults(variables, mpi_defaults(world, folder));
  return variables;
}

void add_defaults(Variables& variables, const Variables& defaults) {
  for (const auto& setting : defaults) {
    if (std::getenv(setting.first.c_str()) == nullptr) variables.insert(setting);
  }
}

}  // namespace pset::launch
