#include "launch/affinity/topology.hpp"

#include <hwloc.h>

#include <algorithm>
#include <memory>
#include <tuple>

#include "base/descriptor.hpp"

namespace pset::launch {
namespace {

using PciDevice = hwloc_obj_attr_u::hwloc_pcidev_attr_s;

std::vector<Cpu> cpus_in(hwloc_topology_t topology, const std::vector<uint32_t>& allowed) {
  std::vector<Cpu> cpus;
  for (hwloc_obj_t cpu = hwloc_get_obj_by_type(topology, HWLOC_OBJ_PU, 0); cpu != nullptr;
       cpu = cpu->next_cousin) {
    if (!std::ranges::binary_search(allowed, cpu->os_index)) continue;
    const hwloc_obj* core = hwloc_get_ancestor_obj_by_type(topology, HWLOC_OBJ_CORE, cpu);
    cpus.push_back({cpu->os_index, (core ? core : cpu)->logical_index,
                    static_cast<uint32_t>(hwloc_bitmap_first(cpu->nodeset))});
  }
  return cpus;
}

std::vector<Gpu> gpus_in(hwloc_topology_t topology) {
  constexpr int kDisplayClass = 0x03;
  constexpr int kAcceleratorClass = 0x12;
  std::vector<PciDevice> devices;
  for (hwloc_obj_t device = hwloc_get_next_pcidev(topology, nullptr); device != nullptr;
       device = device->next_cousin) {
    const int kind = device->attr->pcidev.class_id >> 8;
    if (kind == kDisplayClass || kind == kAcceleratorClass) devices.push_back(device->attr->pcidev);
  }
  std::vector<Gpu> gpus;
  for (const PciDevice& device : devices) {
    const auto comes_before = [&](const PciDevice& other) {
      return other.vendor_id == device.vendor_id &&
             std::tie(other.domain, other.bus, other.dev, other.func) <
                 std::tie(device.domain, device.bus, device.dev, device.func);
    };
    gpus.push_back(
        {device.vendor_id, static_cast<uint32_t>(std::ranges::count_if(devices, comes_before))});
  }
  return gpus;
}

}  // namespace

Result<Hardware> read_hardware(const std::vector<uint32_t>& allowed, bool with_gpus) {
  hwloc_topology_t topology = nullptr;
  if (hwloc_topology_init(&topology) != 0) return fail_errno("start hwloc");
  const std::unique_ptr<hwloc_topology, decltype(&hwloc_topology_destroy)> owner(
      topology, hwloc_topology_destroy);
  // That component runs on each CPU in turn, and so waits for every busy one. Linux tells enough.
  hwloc_topology_set_components(topology, HWLOC_TOPOLOGY_COMPONENTS_FLAG_BLACKLIST, "x86");
  if (with_gpus) {
    hwloc_topology_set_type_filter(topology, HWLOC_OBJ_PCI_DEVICE, HWLOC_TYPE_FILTER_KEEP_ALL);
  }
  if (hwloc_topology_load(topology) != 0) return fail_errno("read the node's topology");
  return Hardware{cpus_in(topology, allowed), gpus_in(topology)};
}

}  // namespace pset::launch
