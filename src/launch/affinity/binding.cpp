#include "launch/affinity/binding.hpp"

#include <algorithm>
#include <span>

namespace pset::launch {
namespace {

// One of `count` disjoint shares, spread evenly. Each has `size` cores, or if there are too few, as
// many hardware threads. A size of 0 is the largest that fits. Empty if none does.
std::span<const Cpu> share_of(std::span<const Cpu> cpus, size_t index, size_t count, size_t size) {
  for (const auto unit : {&Cpu::core, &Cpu::number}) {
    std::vector<size_t> starts;
    for (size_t at = 0; at < cpus.size(); ++at) {
      if (at == 0 || cpus[at].*unit != cpus[at - 1].*unit) starts.push_back(at);
    }
    const size_t units = starts.size();
    if (units < count * std::max<size_t>(size, 1)) continue;
    starts.push_back(cpus.size());
    const size_t first = index * units / count;
    const size_t end = first + (size == 0 ? units / count : size);
    return cpus.subspan(starts[first], starts[end] - starts[first]);
  }
  return {};
}

bool may_bind(const BindPolicy& policy, MachinePart part, uint32_t slots, size_t cpus) {
  if (policy.bind == Bind::kNone) return false;
  const bool one_rank_has_all = part.count == 1 && slots == 1;
  return policy.cpus_per_rank > 0 ||
         (!one_rank_has_all && cpus / part.count >= std::max(slots, 1U));
}

}  // namespace

Result<Binder> Binder::open(const BindPolicy& policy, MachinePart part, uint32_t slots,
                            const std::vector<uint32_t>& allowed) {
  Binder binder;
  binder.policy_ = policy;
  // The first pretend nodes have shared out the machine, so one that is added has no part of it.
  if (part.index >= part.count) binder.policy_ = {Bind::kNone, 0, policy.gpus_per_rank};
  binder.part_ = part;
  binder.allowed_ = allowed.size();
  const bool binds = may_bind(binder.policy_, part, slots, allowed.size());
  if (binds || policy.gpus_per_rank > 0) {
    const Result<Hardware> hardware = read_hardware(allowed, policy.gpus_per_rank > 0);
    if (!hardware) return tl::unexpected(hardware.error());
    binder.gpus_ = Gpus(hardware->gpus);
    if (binds) {
      std::ranges::copy(share_of(hardware->cpus, part.index, part.count, 0),
                        std::back_inserter(binder.cpus_));
    }
  }
  return binder.check_room(std::max(slots, 1U)).map([&] { return std::move(binder); });
}

Result<> Binder::check_room(uint32_t slots) const {
  const auto refuse = [](const char* what, uint32_t each, size_t needed, size_t found) {
    return fail(PSET_BAD_ARGUMENT, "--{}-per-rank {} needs {} for a node's slots, but it has {}",
                what, each, needed, found);
  };
  const size_t cpus = size_t{slots} * policy_.cpus_per_rank;
  if (cpus > cpus_.size()) return refuse("cpus", policy_.cpus_per_rank, cpus, cpus_.size());
  // The ranks of pretend nodes may share GPUs, so that a job can be rehearsed on one.
  const size_t gpus = size_t{part_.count > 1 ? 1 : slots} * policy_.gpus_per_rank;
  if (gpus > gpus_.size()) return refuse("gpus", policy_.gpus_per_rank, gpus, gpus_.size());
  return {};
}

uint32_t Binder::usual_slots() const {
  const size_t slots = policy_.cpus_per_rank > 0 ? cpus_.size() / policy_.cpus_per_rank : allowed_;
  return policy_.gpus_per_rank > 0 ? std::min(slots, gpus_.size() / policy_.gpus_per_rank) : slots;
}

Variables Binder::variables_for(size_t position, size_t ranks) const {
  Variables variables;
  if (policy_.gpus_per_rank > 0) {
    const size_t first = (part_.index * ranks + position) * gpus_.size() / (part_.count * ranks);
    variables = gpus_.variables_for(first, policy_.gpus_per_rank);
  }
  if (const std::vector<uint32_t> cpus = cpus_for(position, ranks); !cpus.empty()) {
    variables[kCpusVariable] = fmt::to_string(fmt::join(cpus, ","));
  }
  return variables;
}

std::vector<uint32_t> Binder::cpus_for(size_t position, size_t ranks) const {
  const std::span<const Cpu> share = share_of(cpus_, position, ranks, policy_.cpus_per_rank);
  const auto unit = policy_.bind == Bind::kNuma ? &Cpu::numa_node : &Cpu::number;
  std::vector<uint32_t> numbers;
  for (const Cpu& cpu : cpus_) {
    if (std::ranges::count(share, cpu.*unit, unit) > 0) numbers.push_back(cpu.number);
  }
  std::ranges::sort(numbers);
  return numbers;
}

}  // namespace pset::launch
