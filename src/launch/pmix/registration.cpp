#include "launch/pmix/registration.hpp"

#include <pmix_server.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>

#include "launch/pmix/accept_filter.hpp"
#include "launch/pmix/info_list.hpp"

namespace pset::launch {
namespace {

std::vector<uint32_t> local_ranks(const World& world) {
  std::vector<uint32_t> ranks;
  ranks.reserve(world.local.size());
  for (const LocalRank& rank : world.local) ranks.push_back(rank.rank);
  return ranks;
}

void add_maps(InfoList& job, const World& world) {
  std::vector<std::string> hosts;
  std::vector<std::string> ranks;
  uint32_t rank = 0;
  for (const NodeMap::Run& run : world.nodes.runs()) {
    if (run.node == hosts.size()) hosts.push_back(fmt::format("pset-node{}", run.node));
    ranks.resize(hosts.size());
    std::string& list = ranks[run.node];
    for (const uint32_t end = rank + run.ranks; rank < end; ++rank)
      list += fmt::format("{}{}", list.empty() ? "" : ",", rank);
  }
  hosts[world.node_of(world.local[0].rank)] = host_name();
  char* map = nullptr;
  require_success(PMIx_generate_regex(fmt::to_string(fmt::join(hosts, ",")).c_str(), &map),
                  "PMIx_generate_regex");
  job.add(PMIX_NODE_MAP, map, PMIX_REGEX);
  require_success(PMIx_generate_ppn(fmt::to_string(fmt::join(ranks, ";")).c_str(), &map),
                  "PMIx_generate_ppn");
  job.add(PMIX_PROC_MAP, map, PMIX_REGEX);
}

// From these, Open MPI tells which ranks share a socket, a NUMA node or a cache.
std::string locality_of(const std::vector<uint32_t>& cpus) {
  pmix_cpuset_t set{};
  require_success(
      PMIx_Parse_cpuset_string(fmt::format("hwloc:{}", fmt::join(cpus, ",")).c_str(), &set),
      "PMIx_Parse_cpuset_string");
  char* locality = nullptr;
  require_success(PMIx_server_generate_locality_string(&set, &locality),
                  "PMIx_server_generate_locality_string");
  return locality != nullptr ? locality : "";
}

InfoList describe(const World& world, const std::string& folder, bool with_maps) {
  InfoList job;
  job.add(PMIX_JOBID, world.name())
      .add(PMIX_JOB_SIZE, world.size())
      .add(PMIX_UNIV_SIZE, world.size())
      .add(PMIX_MAX_PROCS, world.size())
      .add(PMIX_LOCAL_SIZE, static_cast<uint32_t>(world.local.size()))
      .add(PMIX_LOCAL_PEERS, fmt::to_string(fmt::join(local_ranks(world), ",")))
      .add_rank(PMIX_LOCALLDR, world.local[0].rank)
      .add(PMIX_TMPDIR, folder)
      .add(PMIX_NSDIR, folder)
      .add_flag(PMIX_TDIR_RMCLEAN);
  if (!world.in_place) job.add(PMIX_NUM_NODES, static_cast<uint32_t>(world.ranks_by_node().size()));
  if (with_maps) add_maps(job, world);
  uint16_t position = 0;
  for (const LocalRank& rank : world.local) {
    InfoList process;
    process.add_rank(PMIX_RANK, rank.rank)
        .add(PMIX_LOCAL_RANK, position)
        .add(PMIX_NODE_RANK, position)
        .add(PMIX_NODEID, world.node_of(rank.rank))
        .add(PMIX_HOSTNAME, host_name())
        .add(PMIX_APPNUM, rank.program);
    if (!rank.cpus.empty()) process.add(PMIX_LOCALITY_STRING, locality_of(rank.cpus));
    job.add(PMIX_PROC_DATA, process);
    ++position;
  }
  return job;
}

pmix_proc_t process_in(const std::string& job, uint32_t rank) {
  pmix_proc_t process{.rank = rank};
  job.copy(process.nspace, PMIX_MAX_NSLEN);
  return process;
}

// With `done`, it returns at once, and libpmix takes the description before anything later.
void register_job(const std::string& name, const World& world, const InfoList& description,
                  pmix_op_cbfunc_t done = nullptr) {
  const pmix_data_array_t job = description.to_array();
  require_success(
      PMIx_server_register_nspace(process_in(name, 0).nspace, static_cast<int>(world.local.size()),
                                  static_cast<pmix_info_t*>(job.array), job.size, done, nullptr),
      "PMIx_server_register_nspace");
}

// libpmix gives settings only for a job that it knows. They hold for any other, but for its name.
RankSettings register_rank(const World& world, uint32_t rank, const std::string& known_job) {
  const pmix_proc_t process = process_of(world, rank);
  require_success(
      PMIx_server_register_client(&process, geteuid(), getegid(), nullptr, nullptr, nullptr),
      "PMIx_server_register_client");
  const pmix_proc_t known = process_in(known_job, rank);
  char** settings = nullptr;
  require_success(PMIx_server_setup_fork(&known, &settings), "PMIx_server_setup_fork");
  RankSettings found;
  for (; settings != nullptr && *settings != nullptr; ++settings) {
    found.settings.emplace_back(*settings);
  }
  found.settings.push_back("PMIX_NAMESPACE=" + world.name());
  return found;
}

}  // namespace

pmix_proc_t process_of(const World& world, uint32_t rank) { return process_in(world.name(), rank); }

std::string host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

Registered register_world(const World& world, const std::string& folder, Maps maps) {
  const bool defers = maps == Maps::kAtFirstCall;
  const std::string known_job = defers ? "pset-empty" : world.name();
  register_job(known_job, world,
               defers ? InfoList().add(PMIX_JOBID, known_job)
                      : describe(world, folder, maps == Maps::kAtOnce));
  if (defers) {
    before_first_caller([world, folder] {
      const auto check = [](pmix_status_t status, void* /*context*/) {
        require_success(status, "PMIx_server_register_nspace");
      };
      register_job(world.name(), world, describe(world, folder, true), check);
    });
  }
  Registered registered;
  for (const LocalRank& rank : world.local) {
    registered.ranks.push_back(register_rank(world, rank.rank, known_job));
  }
  return registered;
}

}  // namespace pset::launch
