#include "cli/commands/job_hosts.hpp"

#include "base/address.hpp"

namespace pset::cli {

JobHosts::JobHosts(std::filesystem::path dir, const Entry& first)
    : dir_(std::move(dir)), first_nodes_(first.roster->added.size()) {
  for (const NewSeat& seat : first.roster->added) addresses_.push_back(seat.host.address);
}

launch::MachinePart JobHosts::part_of(const admin::Status& daemon) const {
  if (!is_loopback(ip_of(daemon.host.address))) return {};
  return {daemon.self.value_or(NodeId()).value, first_nodes_};
}

std::optional<Address> JobHosts::address_of(NodeId node) {
  if (node.value < addresses_.size()) return addresses_[node.value];
  const Result<admin::Status> status =
      admin::call(dir_, admin::GetStatus{.roster = true}, std::chrono::seconds(1));
  if (!status || node.value >= status->roster.size()) return std::nullopt;
  addresses_.clear();
  for (const admin::Seat& seat : status->roster) addresses_.push_back(seat.host.address);
  return addresses_[node.value];
}

}  // namespace pset::cli
