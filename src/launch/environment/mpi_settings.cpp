#include "launch/environment/mpi_settings.hpp"

#include <algorithm>
#include <cstdlib>

#include "base/address.hpp"
#include "base/exec_arrays.hpp"
#include "base/hash.hpp"
#include "base/job_identity.hpp"
#include "launch/environment/rank_variables.hpp"
#include "launch/environment/root_port.hpp"
#include "launch/pmi/pmix_process.hpp"
#include "local/rank_report.hpp"

namespace pset::launch {
namespace {

// Has a digest of each setting that a launcher has given its ranks as a default. A job that a rank
// submits inherits them, and must not take them for the user's.
constexpr const char* kDefaultsVariable = "PSET_DEFAULTS";

std::string mark_of(std::string_view setting) {
  return fmt::format("{:08x},", static_cast<uint32_t>(hash_bytes(setting, 0)));
}

bool is_set(const char* name) { return std::getenv(name) != nullptr; }

std::string value_of(const char* name) {
  const char* value = std::getenv(name);
  return value ? value : "";
}

// Adds those of `defaults` that the user has not set.
void add_defaults(Variables& variables, const Variables& defaults) {
  for (const auto& setting : defaults) {
    if (!is_set(setting.first.c_str()) && variables.insert(setting).second)
      variables[kDefaultsVariable] += mark_of(setting.first + '=' + setting.second);
  }
}

// A preloaded profiler brings the program's MPI library along, and PMIX_INSTALL_PREFIX names that
// library's plugins. Neither fits the libpmix of pset-pmix.
bool is_only_for_ranks(std::string_view setting) {
  return setting.starts_with("LD_PRELOAD=") || setting.starts_with("LD_AUDIT=") ||
         (setting.starts_with("PMIX_") && !setting.starts_with("PMIX_MCA_"));
}

Variables mpi_defaults(const World& world) {
  return {// MPICH 5 refuses to choose between the two protocols.
          {"MPIR_CVAR_PMI_VERSION", "1"},
          // Without these, Open MPI 4 starts worlds of size 1, or asks Slurm for its peers.
          {"OMPI_MCA_schizo", "^orte,slurm"},
          {"OMPI_MCA_ess", "pmi"},
          {"OMPI_MCA_pmix", "^s1,s2,cray,flux,isolated"},
          // The key that Omni-Path wants a job's ranks to share.
          {"OMPI_MCA_orte_precondition_transports", fmt::format("{0:016x}-{0:016x}", world.stamp)},
          // As under mpirun. PSM's signal handlers would turn a crash into an exit with 1.
          {"HFI_NO_BACKTRACE", "1"},
          {"IPATH_NO_BACKTRACE", "1"}};
}

bool has_any(std::initializer_list<const char*> paths) {
  return std::ranges::any_of(paths, [](const std::filesystem::path& path) {
    std::error_code missing;
    return exists(path, missing) && !(is_directory(path) && is_empty(path));
  });
}

bool has_gpu() {
  static const bool found = has_any({"/dev/nvidiactl", "/dev/kfd", "/dev/dri/renderD128"});
  return found;
}

bool has_gpu_or_fabric() { return has_fabric() || has_gpu(); }

// Each rank's MPI_Init would find out again what this node has, which takes most of a restart.
Variables shortcuts(const std::filesystem::path& topology) {
  Variables variables;
  if (has_gpu()) return variables;  // our hwloc may not see it as the program's would
  if (!is_set("HWLOC_XMLFILE") && exists(topology)) {
    // libxml2 divides by zero as it starts, which a program may trap. hwloc has a reader of its
    // own.
    variables = {
        {"HWLOC_XMLFILE", topology}, {"HWLOC_THISSYSTEM", "1"}, {"HWLOC_LIBXML_IMPORT", "0"}};
  }
  // Those events only serve memory that is registered with a device.
  if (!has_gpu_or_fabric()) variables["UCX_MEM_EVENTS"] = "no";
  return variables;
}

// Defaults for Open MPI go in a file, since a variable would overrule the user's and the site's
// files. Those win over one that mca_base_param_file_prefix names. Open MPI 4 and 5 check that this
// file exists, join it to their list with a colon, and then split the list at commas. So it is read
// only if its name ends in a comma, and under the name without.
constexpr const char* kParameterFile = "mca-params.conf";
constexpr const char* kListedParameterFile = "mca-params.conf,";

std::string parameters_for(const Plan& plan, const World& world,
                           const std::filesystem::path& folder) {
  std::string text;
  for (const char* part : {"btl_vader", "btl_sm", "osc_sm", "osc_rdma"}) {
    text += fmt::format("{}_backing_directory = {}\n", part, folder.string());
  }
  // The other component asks for every peer's node, and prints a line for each that is remote.
  text += "topo = basic\n";
  // Looking for devices that the node lacks takes most of MPI_Init.
  if (!has_gpu_or_fabric() && !is_set("OMPI_MCA_pml"))
    text += "mtl = ^psm,psm2,ofi\nbtl = ^ofi,openib,uct,usnic\n";
  if (!plan.shared_cores) return text;
  // Pretend nodes reach each other on loopback, which MPI libraries pass over.
  if (!is_set("OMPI_MCA_btl_tcp_if_exclude")) text += "btl_tcp_if_include = lo\n";
  const uint32_t ranks = world.in_place ? plan.layout_ranks : world.size();
  // Any number of other worlds may come to share those cores.
  if (plan.many_worlds || ranks > *plan.shared_cores) text += "mpi_yield_when_idle = 1\n";
  return text;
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

Variables root_variables(const World& world) {
  const std::optional<uint16_t> port = root_port_of(world);
  if (!world.root || !port) return {};
  return {{"PSET_ROOT_ADDRESS", ip_to_string(ip_of(*world.root))},
          {"PSET_ROOT_PORT", std::to_string(*port)}};
}

// Slurm's or Cray's libpmi would look for its own process manager.
Variables libpmi_variables(const std::filesystem::path& library) {
  std::string path = library.parent_path();
  // ld.so would split such a name, and look for libraries in folders that are not ours.
  if (path.empty() || path.find_first_of(":;$") != std::string::npos) return {};
  if (const std::string others = value_of("LD_LIBRARY_PATH"); !others.empty()) path += ':' + others;
  Variables variables{{"LD_LIBRARY_PATH", path}};
  if (is_set("I_MPI_PMI_LIBRARY")) variables["I_MPI_PMI_LIBRARY"] = library;
  return variables;
}

}  // namespace

bool has_fabric() {
  static const bool found = has_any({"/sys/class/infiniband", "/sys/class/cxi", "/dev/kgni0"});
  return found;
}

Variables clear_environment() {
  Variables exported;
  const std::string defaults = value_of(kDefaultsVariable);
  for (const std::string& setting : with_our_environment({})) {
    const bool stale =
        is_of_outer_manager(setting) || defaults.find(mark_of(setting)) != std::string::npos;
    if (!stale && !is_only_for_ranks(setting)) continue;
    if (!stale) add_setting(exported, setting);
    unsetenv(setting.substr(0, setting.find('=')).c_str());
  }
  return exported;
}

std::map<std::filesystem::path, std::string> files_for(const Plan& plan, const World& world,
                                                       const std::filesystem::path& folder) {
  const std::string text = parameters_for(plan, world, folder);
  return {{folder / kParameterFile, text}, {folder / kListedParameterFile, text}};
}

Variables variables_for(const Plan& plan, const World& world, const LocalRank& rank,
                        const std::filesystem::path& folder) {
  Variables variables{{"PSET_DIR", plan.dir}, {"PSET_SET", world.set.name}};
  if (world.in_place) {
    variables.insert(
        {{"PSET_IN_PLACE", "1"}, {"PSET_LAUNCH", "0"}, {"PSET_RANK", std::to_string(rank.rank)}});
  } else {
    variables.insert({{"PSET_WORLD_JOB", std::to_string(plan.job.value)},
                      {"PSET_VERSION", std::to_string(world.set.version.value)},
                      {"PSET_STAMP", fmt::format("{:016x}", world.stamp)},
                      {"PSET_RESTARTS", std::to_string(world.restarts)},
                      {"PSET_SETS", fmt::format("{}", fmt::join(rank.sets, ","))},
                      {"PSET_WORLD_FILE", world_file_in(folder)}});
  }
  variables["PSET_SUPERVISED"] = fmt::format("{:016x}", plan.job.value);
  variables.merge(rank_variables(world, rank));
  variables.merge(root_variables(world));
  variables.merge(libpmi_variables(plan.libpmi));
  if (plan.copy) variables["PSET_WORLD_COPY"] = std::to_string(*plan.copy);
  if (plan.parameter) variables["PSET_WORLD_PARAMETER"] = *plan.parameter;
  const auto [share, shares] = plan.share_for(world, &rank - world.local.data());
  variables.merge(plan.binder.variables_for(share, shares));
  // MVAPICH2 would bind the rank again, to one core of its own choice.
  if (variables.contains(kCpusVariable)) add_defaults(variables, {{"MV2_ENABLE_AFFINITY", "0"}});
  variables.insert(plan.exported.begin(), plan.exported.end());
  // Whatever the user has set: an address reaches other nodes only through a fence.
  variables["OMPI_MCA_pmix_base_async_modex"] = "0";
  variables["OMPI_MCA_pmix_base_collect_data"] = "1";
  if (world.checkpoint) variables["PSET_CHECKPOINT"] = std::to_string(*world.checkpoint);
  if (!plan.preload.empty()) {
    variables["LD_PRELOAD"] += ":" + plain_name_for(plan.preload, folder).string();
    variables[kMarksVariable] = folder;
    // Or else AddressSanitizer refuses to start behind a preloaded library.
    variables["ASAN_OPTIONS"] = "verify_asan_link_order=0:" + value_of("ASAN_OPTIONS");
  }
  add_defaults(variables, {{"OMPI_MCA_mca_base_param_file_prefix", folder / kListedParameterFile}});
  add_defaults(variables, mpi_defaults(world));
  add_defaults(variables, shortcuts(topology_file(folder)));
  if (plan.shared_cores)
    add_defaults(variables, {{"FI_TCP_IFACE", "lo"}, {"FI_SOCKETS_IFACE", "lo"}});
  return variables;
}

}  // namespace pset::launch
