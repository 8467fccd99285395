#include "cli/commands/job_hosts.hpp"

#include "base/address.hpp"

namespace pset::cli {

JobHosts::JobHosts(std::filesystem::path dir, const Entry& first)
    : dir_(std::move(dir)), first_nodes_(first.roster->added.size()) {
  for (const NewSeat& seat : first.roster->added) hosts_.push_back(seat.host);
}

launch::MachinePart JobHosts::part_of(const admin::Status& daemon) const {
  if (!is_loopback(ip_of(daemon.host.address))) return {};
  return {daemon.self.value_or(NodeId()).value, first_nodes_};
}

std::optional<Host> JobHosts::host_of(NodeId node) {
  if (node.value < hosts_.size()) return hosts_[node.value];
  const Result<admin::Status> status =
      admin::call(dir_, admin::GetStatus{.roster = true}, std::chrono::seconds(1));
  if (!status || node.value >= status->roster.size()) return std::nullopt;
  hosts_.clear();
  for (const admin::Seat& seat : status->roster) hosts_.push_back(seat.host);
  return hosts_[node.value];
}

}  // namespace pset::cli
