#include "directory/node_speeds.hpp"

namespace pset {

std::string Slowness::describe() const {
  switch (cause) {
    case Cause::kOtherProcesses:
      return fmt::format("a rank loses {}% of its time to other processes", percent);
    case Cause::kHypervisor:
      return fmt::format("a rank loses {}% of its time to the hypervisor", percent);
    case Cause::kStops:
      return fmt::format("a rank is often stopped, and is idle for {}% of its time", percent);
    case Cause::kSlowCores:
      return fmt::format("its cores take {}% longer for the same work", percent);
    case Cause::kNone:
      break;
  }
  return "it is as fast as the others";
}

Result<> NodeSpeeds::check(NodeId node, const SpeedNote& note) const {
  const auto* slowness = std::get_if<Slowness>(&note.what);
  if (slowness == nullptr) {
    if (panel.contains(node) || panel.size() < kPanelSize) return {};
    return fail(PSET_CONFLICT, "the panel is full");
  }
  const bool is_slow = slowness->cause != Slowness::Cause::kNone;
  if (is_slow == slow.contains(node)) return fail(PSET_CONFLICT, "the log says so already");
  if (is_slow && slow.size() >= kMaxNamed)
    return fail(PSET_CONFLICT, "{} nodes are named already", kMaxNamed);
  return {};
}

void NodeSpeeds::apply(Duration time, NodeId node, const SpeedNote& note) {
  if (!check(node, note)) return;
  if (const auto* reading = std::get_if<SpeedReading>(&note.what)) {
    panel[node] = *reading;
  } else if (slow.erase(node) == 0) {
    slow[node] = {std::get<Slowness>(note.what), time};
  }
}

}  // namespace pset
