#include "links.hpp"

#include <fmt/format.h>

#include <charconv>
#include <map>
#include <set>

#include "crash.hpp"

namespace pset::mpi {
namespace {

constexpr std::string_view kPrefix = "pset-lost.";

struct Report {
  uint32_t reporter;
  Set set;  // it shrinks, so the dead drop out
};

struct Link {
  uint32_t one;
  uint32_t other;
};

std::vector<Report> reports_in(const View& view) {
  std::vector<Report> reports;
  for (const std::string& name : view.names()) {
    if (!name.starts_with(kPrefix)) continue;
    uint32_t reporter = 0;
    std::from_chars(name.data() + kPrefix.size(), name.data() + name.size(), reporter);
    if (reporter != 0) reports.push_back({reporter, view.set(name)});
  }
  return reports;
}

std::vector<Link> broken_links(const View& view, const Set& whole) {
  std::vector<Link> links;
  for (const auto& [reporter, set] : reports_in(view)) {
    if (!whole.rank(reporter)) continue;
    for (const uint32_t member : set.members()) {
      if (member != reporter && whole.rank(member)) links.push_back({reporter, member});
    }
  }
  return links;
}

// Takes the node that has lost most other nodes, until no link is left. Of two such it takes the
// one with the newer process, so a node whose links always break replaces no other but the first.
std::set<uint32_t> choose_nodes(const Process& process, const std::vector<Link>& links) {
  struct End {
    std::set<uint32_t> lost_nodes;
    uint32_t newest_process = 0;
  };
  std::map<uint32_t, End> ends;
  for (const Link& link : links) {
    for (const auto& [here, there] : {link, Link{link.other, link.one}}) {
      End& end = ends[process.describe(here).node];
      end.lost_nodes.insert(process.describe(there).node);
      end.newest_process = std::max(end.newest_process, here);
    }
  }
  std::set<uint32_t> chosen;
  while (!ends.empty()) {
    const auto worst = ends.extract(std::ranges::max_element(ends, {}, [](const auto& entry) {
      return std::pair(entry.second.lost_nodes.size(), entry.second.newest_process);
    }));
    chosen.insert(worst.key());
    for (auto& [node, end] : ends) end.lost_nodes.erase(worst.key());
    std::erase_if(ends, [](const auto& entry) { return entry.second.lost_nodes.empty(); });
  }
  return chosen;
}

// Empty if the view has all of it.
std::optional<Change> report(const View& view, uint32_t self, std::vector<uint32_t> lost) {
  if (lost.empty()) return std::nullopt;
  const std::string name = fmt::format("{}{}", kPrefix, self);
  Change change;
  if (view.version(name) == 0) {
    lost.push_back(self);
    change.create(name, lost, PSET_REPAIR_SHRINK);
    return change;
  }
  const Set earlier = view.set(name);
  std::erase_if(lost, [&](uint32_t member) { return earlier.rank(member).has_value(); });
  if (lost.empty()) return std::nullopt;
  change.add(name, earlier.version(), lost);
  return change;
}

// Any other error goes to the program.
template <typename Call>
void ignoring(pset_status status, const Call& call) {
  try {
    call();
  } catch (const Error& error) {
    if (error.status() != status) throw;
  }
}

}  // namespace

bool LinkRepair::approve(const Result& meeting, const std::vector<uint32_t>& lost) {
  report_ = report(meeting.view, process_.id(), lost);
  if (!broken_links(meeting.view, meeting.set).empty())
    to_meet_on_ = meeting.view.set(meeting.set.name());
  if (report_ || to_meet_on_) return false;
  if (meeting.set.rank(process_.id()) == 0) erase_spent_reports(meeting.view);
  return true;
}

// A death breaks connections too. The second meeting holds only if both ends have outlived the
// report, and since nobody gives it a value, the set keeps the one that it has.
bool LinkRepair::resume(Clock::time_point deadline) {
  if (report_) ignoring(PSET_CONFLICT, [&] { process_.publish(*report_, time_until(deadline)); });
  report_.reset();
  if (!to_meet_on_) return false;
  Result meeting;
  ignoring(PSET_SUPERSEDED,
           [&] { meeting = process_.meet(to_meet_on_, PSET_NO_VALUE, time_until(deadline)); });
  to_meet_on_ = {};
  if (!meeting.view) return false;
  const std::vector<Link> links = broken_links(meeting.view, meeting.set);
  const uint32_t self = process_.id();
  const auto own = std::ranges::find_if(
      links, [&](const Link& link) { return link.one == self || link.other == self; });
  if (own != links.end() && choose_nodes(process_, links).contains(process_.describe(self).node)) {
    fmt::print(stderr, "pset: MPI's connection to node {} has broken, so a spare takes this rank\n",
               process_.describe(own->one == self ? own->other : own->one).node);
    crash();
  }
  return !links.empty();
}

// Nobody waits for this. If it fails, the next rebuild tries again.
void LinkRepair::erase_spent_reports(const View& view) {
  std::vector<Report> spent = reports_in(view);
  std::erase_if(spent,
                [](const Report& one) { return one.set.size() > 1 && one.set.rank(one.reporter); });
  if (spent.empty()) return;
  Change change;
  for (const Report& one : spent) change.erase(one.set.name(), one.set.version());
  erasure_ = process_.publish_start(change);
}

}  // namespace pset::mpi
