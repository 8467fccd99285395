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
  uint32_t one;  // has reported the other
  uint32_t other;
  auto operator<=>(const Link&) const = default;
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

std::set<Link> broken_links(const View& view, const Set& whole) {
  std::set<Link> links;
  for (const auto& [reporter, set] : reports_in(view)) {
    if (!whole.rank(reporter)) continue;
    for (const uint32_t member : set.members()) {
      if (member != reporter && whole.rank(member)) links.insert({reporter, member});
    }
  }
  return links;
}

// Takes the node that has lost most other nodes, until no link is left. Of two such it takes the
// one with the newer process, so a node whose links always break replaces no other but the first.
std::set<uint32_t> choose_nodes(const Process& process, const std::set<Link>& links) {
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

}  // namespace

bool LinkRepair::approve(const Result& meeting, std::vector<uint32_t> lost) {
  const uint32_t self = process_.id();
  const std::set<Link> links = broken_links(meeting.view, meeting.set);
  for (const Link& link : links) {
    if (link.other == self && std::ranges::count(lost, link.one) == 0) lost.push_back(link.one);
  }
  report_ = report(meeting.view, self, lost);
  if (report_) return false;
  if (links.empty()) {
    if (meeting.set.rank(self) == 0) erase_spent_reports(meeting.view);
    return true;
  }
  const auto is_confirmed = [&](const Link& link) {
    return links.contains({link.other, link.one});
  };
  if (!lost.empty() && std::ranges::all_of(links, is_confirmed) &&
      choose_nodes(process_, links).contains(process_.describe(self).node)) {
    fmt::print(stderr, "pset: MPI's connection to node {} has broken, so a spare takes this rank\n",
               process_.describe(lost.front()).node);
    crash();
  }
  return false;
}

// After a conflict, the next meeting leads to a new report.
void LinkRepair::publish_report(Clock::time_point deadline) {
  try {
    if (report_) process_.publish(*report_, time_until(deadline));
  } catch (const Error& error) {
    if (error.status() != PSET_CONFLICT) throw;
  }
  report_.reset();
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
