#include "launch/membership/read_world.hpp"

#include <algorithm>
#include <set>

#include "base/address.hpp"
#include "client/handles.hpp"
#include "launch/membership/async_calls.hpp"

namespace pset::launch {
namespace {

std::vector<std::string> sets_of(const pset_view& view, uint32_t member) {
  std::vector<size_t> indexes(pset_view_sets_of(&view, member, nullptr, 0));
  pset_view_sets_of(&view, member, indexes.data(), indexes.size());
  std::vector<std::string> names;
  names.reserve(indexes.size());
  for (const size_t index : indexes) names.emplace_back(pset_view_name(&view, index));
  return names;
}

uint32_t node_of(pset_process& reader, uint32_t member) {
  pset_member_info info{};
  pset_describe(&reader, member, &info);
  return info.node;
}

std::vector<NodeMap::Run> nodes_of(pset_process& reader, const pset_set& set) {
  std::vector<NodeMap::Run> runs;
  for_each_member_run(reader, set, [&](const MemberRun& run) {
    const uint32_t node = run.first ? run.first->node : 0;
    if (runs.empty() || runs.back().node != node) runs.push_back({node});
    runs.back().ranks += run.count;
  });
  return runs;
}

// In the order of their first ranks. None if one can't be found out.
std::vector<Host> hosts_of(const Plan& plan, const std::vector<NodeMap::Run>& runs) {
  std::vector<Host> hosts;
  std::set<uint32_t> seen;
  for (const NodeMap::Run& run : runs) {
    if (!seen.insert(run.node).second) continue;
    std::optional<Host> host = plan.host_of(NodeId(run.node));
    if (!host) return {};
    hosts.push_back(*std::move(host));
  }
  return hosts;
}

std::string name_of(pset_process& reader, const pset_result& meeting, uint32_t rank) {
  const uint32_t member = pset_set_member(meeting.set, rank);
  return name_rank(rank, places_of(*meeting.view, member, pset_set_name(meeting.set)),
                   node_of(reader, member));
}

Result<uint32_t> program_of(const Plan& plan, const LocalRank& rank) {
  const auto found = std::ranges::find_if(plan.programs, [&](const Program& program) {
    return program.set.empty() || std::ranges::count(rank.sets, program.set) > 0;
  });
  if (found != plan.programs.end()) return found - plan.programs.begin();
  if (!plan.program_name.empty()) {
    return fail(PSET_BAD_ARGUMENT, "the launcher on {} has no --program {}=COMMAND", plan.node_name,
                plan.program_name);
  }
  if (plan.programs.empty()) {
    return fail(PSET_BAD_ARGUMENT,
                "the launchers have no one command for it; name one with pset start --program");
  }
  return fail(PSET_BAD_ARGUMENT, "there is no program for rank {}, which is only in {}", rank.rank,
              fmt::join(rank.sets, ", "));
}

}  // namespace

std::vector<Place> places_of(const pset_view& view, uint32_t member, std::string_view whole) {
  std::vector<Place> places;
  for (const std::string& name : sets_of(view, member)) {
    if (name == whole) continue;
    places.push_back(
        {name, static_cast<uint32_t>(pset_set_rank(set_in(view, name).get(), member))});
  }
  return places;
}

std::vector<std::string> name_nodes_only_in(const Plan& plan, pset_process& reader,
                                            const pset_set& before, const pset_set& after) {
  std::set<uint32_t> lost;
  for_each_member_run(reader, before, [&](const MemberRun& run) {
    if (run.first) lost.insert(run.first->node);
  });
  for (const NodeMap::Run& run : nodes_of(reader, after)) lost.erase(run.node);
  std::vector<std::string> names;
  for (const uint32_t node : lost) {
    const std::optional<Host> host = plan.host_of(NodeId(node));
    names.push_back(fmt::format("node {}{}", node, host ? " (" + host->name + ")" : ""));
  }
  return names;
}

Result<Met> read_meeting(const Plan& plan, pset_process& reader, const pset_result& meeting,
                         std::span<const uint32_t> slot_ids) {
  if (const size_t size = pset_set_size(meeting.set); size > kMaxWorldSize) {
    return fail(PSET_BAD_ARGUMENT, "a world has {} ranks at most, not {}", kMaxWorldSize, size);
  }
  const std::vector<NodeMap::Run> nodes = nodes_of(reader, *meeting.set);
  World world{.set = {plan.set, Version(pset_set_version(meeting.set))},
              .stamp = pset_set_stamp(meeting.set),
              .restarts = pset_set_meetings(meeting.set) - 1,
              .shape = digest_of(meeting.set->set->members.slots()),
              .nodes = NodeMap(nodes),
              .long_pmi_lines = plan.long_pmi_lines,
              .view = *meeting.view->view,
              .latest_view = [link = reader.link] { return link->read_lease().view; }};
  for (const Host& host : hosts_of(plan, nodes)) {
    world.hosts.push_back(host.name.substr(0, host.name.find(':')));
    world.ips.push_back(ip_of(host.address));
  }
  if (const int64_t value = pset_set_committed(meeting.set); value != PSET_NO_VALUE) {
    world.checkpoint = value;
  }
  if (const auto root = plan.host_of(NodeId(node_of(reader, pset_set_member(meeting.set, 0)))))
    world.root = root->address;
  world.root_port = meeting.set->past.root_port;
  for (uint32_t slot = 0; slot < slot_ids.size(); ++slot) {
    const int64_t rank = pset_set_rank(meeting.set, slot_ids[slot]);
    if (rank < 0) continue;
    LocalRank local{static_cast<uint32_t>(rank), slot, sets_of(*meeting.view, slot_ids[slot])};
    const Result<uint32_t> program = program_of(plan, local);
    if (!program) return tl::unexpected(program.error());
    local.program = *program;
    world.self = NodeId(node_of(reader, slot_ids[slot]));
    world.local.push_back(std::move(local));
  }
  std::ranges::sort(world.local, {}, &LocalRank::rank);
  for (size_t position = 0; position < world.local.size(); ++position) {
    const auto [share, shares] = plan.share_for(world, position);
    world.local[position].cpus = plan.binder.cpus_for(share, shares);
  }
  const Ending least = Ending::unpack(meeting.value);
  return Met{std::move(world), least, name_of(reader, meeting, least.rank)};
}

}  // namespace pset::launch
