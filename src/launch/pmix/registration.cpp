#include "launch/pmix/registration.hpp"

#include <pmix_server.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>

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
  for (uint32_t rank = 0; rank < world.size(); ++rank) {
    const uint32_t node = world.nodes[rank];
    if (node == hosts.size()) {
      hosts.push_back(fmt::format("pset-node{}", node));
      ranks.push_back(std::to_string(rank));
    } else {
      ranks[node] += fmt::format(",{}", rank);
    }
  }
  hosts[world.nodes[world.local[0].rank]] = host_name();
  char* map = nullptr;
  require_success(PMIx_generate_regex(fmt::to_string(fmt::join(hosts, ",")).c_str(), &map),
                  "PMIx_generate_regex");
  job.add(PMIX_NODE_MAP, map, PMIX_REGEX);
  require_success(PMIx_generate_ppn(fmt::to_string(fmt::join(ranks, ";")).c_str(), &map),
                  "PMIx_generate_ppn");
  job.add(PMIX_PROC_MAP, map, PMIX_REGEX);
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
  if (!world.in_place) job.add(PMIX_NUM_NODES, std::ranges::max(world.nodes) + 1);
  if (with_maps && !world.in_place) add_maps(job, world);
  uint16_t position = 0;
  for (const LocalRank& rank : world.local) {
    job.add(PMIX_PROC_DATA, InfoList()
                                .add_rank(PMIX_RANK, rank.rank)
                                .add(PMIX_LOCAL_RANK, position)
                                .add(PMIX_NODE_RANK, position)
                                .add(PMIX_NODEID, world.node_of(rank.rank))
                                .add(PMIX_HOSTNAME, host_name())
                                .add(PMIX_APPNUM, rank.program));
    ++position;
  }
  return job;
}

RankSettings register_rank(const World& world, uint32_t rank) {
  const pmix_proc_t process = process_of(world, rank);
  require_success(
      PMIx_server_register_client(&process, geteuid(), getegid(), nullptr, nullptr, nullptr),
      "PMIx_server_register_client");
  char** settings = nullptr;
  require_success(PMIx_server_setup_fork(&process, &settings), "PMIx_server_setup_fork");
  RankSettings found;
  for (; settings != nullptr && *settings != nullptr; ++settings) {
    found.settings.emplace_back(*settings);
  }
  return found;
}

}  // namespace

pmix_proc_t process_of(const World& world, uint32_t rank) {
  pmix_proc_t process{.rank = rank};
  world.name().copy(process.nspace, PMIX_MAX_NSLEN);
  return process;
}

std::string host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

Registered register_world(const World& world, const std::string& folder, bool with_maps) {
  const pmix_data_array_t job = describe(world, folder, with_maps).to_array();
  pmix_nspace_t name{};
  world.name().copy(name, PMIX_MAX_NSLEN);
  require_success(
      PMIx_server_register_nspace(name, static_cast<int>(world.local.size()),
                                  static_cast<pmix_info_t*>(job.array), job.size, nullptr, nullptr),
      "PMIx_server_register_nspace");
  Registered registered;
  for (const LocalRank& rank : world.local) {
    registered.ranks.push_back(register_rank(world, rank.rank));
  }
  return registered;
}

}  // namespace pset::launch
