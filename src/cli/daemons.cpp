#include "cli/daemons.hpp"

#include <algorithm>

#include "base/address.hpp"
#include "cli/words.hpp"
#include "wire/hosts.hpp"

namespace pset::cli {
namespace {

namespace fs = std::filesystem;

// A frozen daemon must not hold up a command when its neighbour would do as well.
constexpr Duration kQuickAnswer = std::chrono::milliseconds(250);
constexpr size_t kMostTried = 8;

NodeId seat_numbered(const admin::Status& status, uint32_t number) {
  if (number >= status.roster.size()) {
    throw Failure(PSET_NOT_FOUND, "no node {}: this job's nodes are 0-{}", number,
                  status.roster.size() - 1);
  }
  return NodeId(number);
}

// The newest seat, since a retired host may have joined again.
NodeId seat_named(const admin::Status& status, const std::string& name) {
  std::vector<std::string> known;
  for (size_t seat = status.roster.size(); seat-- > 0;) {
    const Host& host = status.roster[seat].host;
    const std::string address = to_string(host.address);
    if (name == host.name || name == address || address.starts_with(name + ':')) {
      return NodeId(seat);
    }
    known.push_back(host.name);
  }
  throw unknown_name("node", name, known);
}

}  // namespace

fs::path node_directory(const fs::path& state, uint32_t node) {
  return state / fmt::format("node{}", node);
}

std::vector<fs::path> daemon_directories(const fs::path& dir) {
  std::vector<fs::path> found;
  std::error_code unreadable;
  while (fs::is_directory(node_directory(dir, found.size()), unreadable)) {
    found.push_back(node_directory(dir, found.size()));
  }
  if (found.empty()) found.push_back(dir);
  return found;
}

Result<Daemon> find_daemon(const fs::path& dir, admin::GetStatus request) {
  const std::vector<fs::path> candidates = daemon_directories(dir);
  std::optional<Daemon> out_of_touch;
  std::optional<fs::path> slow;
  size_t tried = 0;
  for (const fs::path& candidate : candidates) {
    Result<admin::Status> status = admin::call(candidate, request, kQuickAnswer);
    if (status && status->in_touch) return Daemon{candidate, std::move(*status)};
    if (!status && status.error().status != PSET_TIMED_OUT) continue;
    if (!status) slow = candidate;
    if (status && (!out_of_touch || status->applied > out_of_touch->status.applied)) {
      out_of_touch = Daemon{candidate, std::move(*status)};
    }
    if (++tried == kMostTried) break;
  }
  if (out_of_touch) return *out_of_touch;
  if (!slow) {
    return fail(PSET_UNREACHABLE,
                "no daemon is running in {}; choose one with --dir, or see pset up", dir.string());
  }
  return admin::call(*slow, request).map([&](admin::Status status) {
    return Daemon{*slow, std::move(status)};
  });
}

Daemon find_job(const fs::path& dir, admin::GetStatus request) {
  Daemon daemon = must(find_daemon(dir, request));
  if (!daemon.status.disk_error.empty()) {
    throw Failure(PSET_UNREACHABLE, "the daemon in {} can't write its log: {}", daemon.dir.string(),
                  daemon.status.disk_error);
  }
  if (daemon.status.job == JobId()) {
    throw Failure(PSET_NOT_YET, "the daemon in {} has no job yet; see pset init",
                  daemon.dir.string());
  }
  return daemon;
}

std::vector<NodeId> find_nodes(const admin::Status& status, const std::vector<std::string>& words) {
  Bitmap named;
  for (const std::string& word : words) {
    if (const Result<Runs> numbers = parse_ranges(word); numbers && !numbers->empty()) {
      for (const uint32_t number : expand(*numbers)) named.set(seat_numbered(status, number));
    } else {
      for (const std::string& name : must(expand_hosts(word))) named.set(seat_named(status, name));
    }
  }
  std::vector<NodeId> nodes;
  named.for_each([&](NodeId node) { nodes.push_back(node); });
  return nodes;
}

}  // namespace pset::cli
