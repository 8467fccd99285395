#include "launch/affinity/gpus.hpp"

#include <algorithm>
#include <cstdlib>
#include <numeric>
#include <sstream>

namespace pset::launch {
namespace {

struct Vendor {
  uint16_t id = 0;
  std::vector<const char*> filters;  // in the order in which its libraries apply them
  Variables numbering;
};

bool is_exported(const char* name) { return std::getenv(name) != nullptr; }

// Intel is last, since its graphics come with many a CPU.
std::optional<Vendor> vendor_of(const std::vector<Gpu>& found) {
  const std::vector<Vendor> vendors{
      {0x10de, {"CUDA_VISIBLE_DEVICES"}, {{"CUDA_DEVICE_ORDER", "PCI_BUS_ID"}}},
      {0x1002,
       {"ROCR_VISIBLE_DEVICES", "HIP_VISIBLE_DEVICES", "CUDA_VISIBLE_DEVICES",
        "GPU_DEVICE_ORDINAL"}},
      {0x8086, {"ZE_AFFINITY_MASK"}, {{"ZE_ENABLE_PCI_ID_DEVICE_ORDER", "1"}}}};
  for (const Vendor& vendor : vendors) {
    if (std::ranges::count(found, vendor.id, &Gpu::vendor) > 0) return vendor;
  }
  // A sandbox may hide the PCI bus.
  for (const Vendor& vendor : vendors) {
    if (is_exported(vendor.filters[0])) return vendor;
  }
  return std::nullopt;
}

std::vector<std::string> names_in(const char* list) {
  std::vector<std::string> names;
  std::istringstream text(list);
  // Users and Slurm write these two for "none".
  for (std::string name; std::getline(text, name, ',') && name != "-1" && name != "NoDevFiles";) {
    names.push_back(name);
  }
  return names;
}

std::string first_indexes(size_t count) {
  std::vector<size_t> indexes(count);
  std::iota(indexes.begin(), indexes.end(), 0);
  return fmt::to_string(fmt::join(indexes, ","));
}

}  // namespace

Gpus::Gpus(const std::vector<Gpu>& found) {
  const std::optional<Vendor> vendor = vendor_of(found);
  if (!vendor) return;
  for (const Gpu& gpu : found) {
    if (gpu.vendor == vendor->id) names_.push_back(std::to_string(gpu.index));
  }
  std::ranges::copy_if(vendor->filters, std::back_inserter(filters_), is_exported);
  if (filters_.empty()) filters_.push_back(vendor->filters[0]);
  // A scheduler lists all GPUs by index, which is not the order of the cores that they are near.
  if (const char* list = std::getenv(filters_[0]); list && list != first_indexes(names_.size())) {
    names_ = names_in(list);
  } else {
    numbering_ = vendor->numbering;
  }
}

Variables Gpus::variables_for(size_t first, size_t count) const {
  std::vector<std::string> own(count);
  for (std::string& name : own) name = names_[first++ % names_.size()];
  Variables variables = numbering_;
  for (const char* filter : filters_) variables[filter] = first_indexes(count);
  variables[filters_[0]] = fmt::to_string(fmt::join(own, ","));
  return variables;
}

}  // namespace pset::launch
