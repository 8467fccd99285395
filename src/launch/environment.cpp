#include "launch/environment.hpp"

#include <algorithm>
#include <array>
#include <cstdlib>

#include "base/exec_arrays.hpp"
#include "launch/pmix_messages.hpp"

namespace pset::launch {
namespace {

constexpr std::array kForeignPrefixes{"PMI_", "PMIX_", "OMPI_COMM_WORLD_",
                                      "PSET_CHECKPOINT=", "PSET_RANK="};

bool is_set(const char* name) { return std::getenv(name) != nullptr; }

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

bool has_any(std::initializer_list<const char*> paths) {
  return std::ranges::any_of(paths, [](const std::filesystem::path& path) {
    std::error_code missing;
    return exists(path, missing) && !(is_directory(path) && is_empty(path));
  });
}

// Each rank's MPI_Init would find out again what this node has, which takes most of a restart.
Variables shortcuts(const std::filesystem::path& topology) {
  static const bool has_gpu = has_any({"/dev/nvidiactl", "/dev/kfd", "/dev/dri/renderD128"});
  static const bool has_fabric = has_any({"/sys/class/infiniband", "/sys/class/cxi", "/dev/kgni0"});
  Variables variables;
  if (has_gpu) return variables;  // our hwloc may not see it as the program's would
  if (!is_set("HWLOC_XMLFILE") && exists(topology)) {
    // libxml2 divides by zero as it starts, which a program may trap. hwloc has a reader of its
    // own.
    variables = {
        {"HWLOC_XMLFILE", topology}, {"HWLOC_THISSYSTEM", "1"}, {"HWLOC_LIBXML_IMPORT", "0"}};
  }
  if (has_fabric) return variables;
  variables["UCX_MEM_EVENTS"] = "no";  // they only serve memory that is registered with a device
  if (!is_set("OMPI_MCA_pml") && !is_set("OMPI_MCA_mtl") && !is_set("OMPI_MCA_btl")) {
    variables["OMPI_MCA_mtl"] = "^psm,psm2,ofi";
    variables["OMPI_MCA_btl"] = "^ofi,openib,uct,usnic";
  }
  return variables;
}

// $LD_PRELOAD can't hold a space or a colon, and ld.so expands a dollar sign.
std::filesystem::path plain_name_for(const std::filesystem::path& library,
                                     const std::filesystem::path& folder) {
  if (library.native().find_first_of(" :$") == std::string::npos) return library;
  std::filesystem::path link = folder / library.filename();
  std::error_code made_already;
  create_symlink(library, link, made_already);
  return link;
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
                        const std::filesystem::path& folder) {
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
                      {"PSET_WORLD_FILE", world_file_in(folder)}};
  // Whatever the user has set: an address reaches other nodes only through a fence.
  variables["OMPI_MCA_pmix_base_async_modex"] = "0";
  variables["OMPI_MCA_pmix_base_collect_data"] = "1";
  if (world.checkpoint) variables["PSET_CHECKPOINT"] = std::to_string(*world.checkpoint);
  if (!plan.preload.empty()) {
    const char* others = std::getenv("LD_PRELOAD");
    variables["LD_PRELOAD"] =
        fmt::format("{}:{}", others ? others : "", plain_name_for(plan.preload, folder).string());
    // Or else AddressSanitizer refuses to start behind a preloaded library.
    const char* options = std::getenv("ASAN_OPTIONS");
    variables["ASAN_OPTIONS"] = fmt::format("verify_asan_link_order=0:{}", options ? options : "");
  }
  add_defaults(variables, mpi_defaults(world, folder));
  add_defaults(variables, shortcuts(topology_file(folder)));
  return variables;
}

void add_defaults(Variables& variables, const Variables& defaults) {
  for (const auto& setting : defaults) {
    if (!is_set(setting.first.c_str())) variables.insert(setting);
  }
}

}  // namespace pset::launch
