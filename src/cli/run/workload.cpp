#include "cli/run/workload.hpp"

#include <set>

#include "base/duration.hpp"
#include "cli/daemons.hpp"
#include "cli/failure.hpp"
#include "cli/words.hpp"

namespace pset::cli {

Workload ranks_for(const Venue& venue, const Layout& layout, uint32_t spares,
                   const std::vector<std::string>& program) {
  if (program.empty()) throw Failure(PSET_BAD_ARGUMENT, "program is required; see pset run --help");
  must(launch::find_program(program[0]));
  std::set<uint32_t> all;
  for (const LayoutSet& set : layout.sets) {
    const std::vector<uint32_t> named = expand(set.ranks);
    all.insert(named.begin(), named.end());
  }
  for (const uint32_t rank : expand(layout.spares)) all.insert(rank);
  if (all.empty()) throw Failure(PSET_BAD_ARGUMENT, "the layout names no rank to launch");
  for (uint32_t spare = 0; spare < spares; ++spare) all.insert(*all.rbegin() + 1);

  Workload workload;
  for (const uint32_t rank : all) {
    workload.processes.push_back(
        {fmt::format("rank {}", rank),
         {.arguments = program,
          .variables = {{"PSET_DIR", node_directory(venue.state, rank % venue.nodes)},
                        {"PSET_RANK", std::to_string(rank)},
                        {"PSET_LAUNCH", "0"}}},
         venue.state / fmt::format("rank{}.pid", rank),
         rank});
  }
  return workload;
}

Workload launchers_for(const Venue& venue, const Layout& layout, LaunchFlags flags, Duration grace,
                       const std::vector<std::string>& program) {
  const uint32_t ranks = named_ranks(layout);
  if (flags.slots == 0 && ranks == 0 && layout.declares_worlds())
    throw Failure(PSET_BAD_ARGUMENT, "the layout names no rank, so give --slots");
  if (flags.slots == 0) flags.slots = std::min((ranks - 1) / venue.nodes + 1, launch::kMaxSlots);
  const launch::Plan plan = flags.plan(layout, program);
  if (!layout.declares_worlds() && std::ranges::count(plan.layout_sets, plan.set) == 0) {
    throw unknown_name("set", plan.set, plan.layout_sets);
  }
  if (uint64_t{flags.slots} * venue.nodes < ranks) {
    throw Failure(PSET_BAD_ARGUMENT, "the layout has {} ranks, which don't fit on {} of {}", ranks,
                  counted(venue.nodes, "node"), counted(flags.slots, "slot"));
  }
  // To fail before anything starts.
  std::ignore = flags.binding.binder({0, venue.nodes + venue.spare_nodes}, flags.slots);

  Workload workload;
  for (uint32_t node = 0; node < venue.nodes + venue.spare_nodes; ++node) {
    const std::filesystem::path dir = node_directory(venue.state, node);
    std::vector<std::string> words{
        program_beside_us("pset"), "launch", "--supervised", "--dir", dir, "--grace",
        format_duration(grace)};
    words.push_back(fmt::format("--first-rank={}", node * flags.slots));
    std::ranges::move(flags.words(), std::back_inserter(words));
    if (!program.empty()) words.emplace_back("--");
    words.insert(words.end(), program.begin(), program.end());
    workload.processes.push_back({fmt::format("node {}'s launcher", node),
                                  {.arguments = std::move(words), .reads_input = true},
                                  dir / "launcher.pid"});
  }
  return workload;
}

}  // namespace pset::cli
