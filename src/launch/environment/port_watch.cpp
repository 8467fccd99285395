#include "launch/environment/port_watch.hpp"

#include <algorithm>

#include "launch/environment/mpi_settings.hpp"
#include "os/procfs.hpp"
#include "proctrack/open_files.hpp"

namespace pset::launch {
namespace {

namespace fs = std::filesystem;

// The kernel tells of an RDMA port's state only those who have opened its device.
constexpr Duration kRdmaLookInterval = std::chrono::milliseconds(500);

std::vector<fs::path> entries_of(const fs::path& folder) {
  std::vector<fs::path> entries;
  std::error_code gone;
  for (fs::directory_iterator entry(folder, gone); entry != fs::directory_iterator();
       entry.increment(gone)) {
    entries.push_back(*entry);
  }
  return entries;
}

std::string device_of(const fs::path& port) { return port.parent_path().parent_path().filename(); }

// Nothing if the look has failed. A port that has gone with its device is not active.
std::optional<bool> is_active(const fs::path& port) {
  const std::string state = contents_of(port / "state");
  if (!state.empty()) return state.find("ACTIVE") != std::string::npos;
  std::error_code failed;
  return exists(port, failed) || failed ? std::nullopt : std::optional(false);
}

// Empty if the driver does not count. Soft-RoCE has only the second file.
std::string packets_sent_by(const fs::path& port) {
  const std::string count = contents_of(port / "counters/port_xmit_packets");
  return count.empty() ? contents_of(port / "hw_counters/sent_pkts") : count;
}

// MPI libraries open every device that they find, so the port must also have sent something.
bool is_in_use(const fs::path& port, const std::string& sent_before) {
  if (!sent_before.empty() && packets_sent_by(port) == sent_before) return false;
  return std::ranges::any_of(open_verbs_devices(), [&](const std::string& verbs) {
    return contents_of("/sys/class/infiniband_verbs/" + verbs + "/ibdev") == device_of(port) + '\n';
  });
}

}  // namespace

void PortWatch::serve(Time now, Interfaces& interfaces) {
  follow(interfaces);
  if (std::optional<RdmaPorts> ports = look_.take()) rdma_ = *std::move(ports);
  if (now < look_at_ || look_.is_out() || !has_fabric()) return;
  look_at_ = now + kRdmaLookInterval;
  look_.try_start([ports = rdma_] { return look_at(ports); });
}

void PortWatch::follow(Interfaces& interfaces) {
  if (std::exchange(surveys_, interfaces.surveys()) == interfaces.surveys()) return;
  const auto before = std::exchange(running_, interfaces.running());
  for (const auto& [name, subnets] : before) {
    if (running_.contains(name) || used_.contains(name)) continue;
    const std::set<AnyIp>& ends = interfaces.connected();
    if (std::ranges::any_of(subnets, [&](const Subnet& own) { return ends.contains(own.ip); }))
      used_.insert(name);
  }
}

PortWatch::RdmaPorts PortWatch::look_at(RdmaPorts ports) {
  for (auto& [folder, port] : ports) {
    const bool was_active = port.is_active;
    port.is_active = is_active(folder).value_or(was_active);
    if (was_active && !port.is_active) port.is_used = port.is_used || is_in_use(folder, port.sent);
  }
  for (const fs::path& device : entries_of("/sys/class/infiniband")) {
    for (const fs::path& folder : entries_of(device / "ports")) {
      if (!ports.contains(folder) && is_active(folder).value_or(false))
        ports[folder].sent = packets_sent_by(folder);
    }
  }
  return ports;
}

std::string PortWatch::dead_port() const {
  for (const auto& [folder, port] : rdma_) {
    if (port.is_used && !port.is_active)
      return device_of(folder) + ':' + folder.filename().string();
  }
  for (const std::string& name : used_) {
    if (!running_.contains(name)) return name;
  }
  return "";
}

}  // namespace pset::launch
