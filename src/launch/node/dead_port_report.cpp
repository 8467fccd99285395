#include "launch/node/dead_port_report.hpp"

#include "launch/membership/async_calls.hpp"
#include "planning/dead_ports.hpp"

namespace pset::launch {

constexpr Duration kReportInterval = DeadPorts::kRound / 3;
// No verdict comes while other nodes' ports keep changing.
constexpr Duration kLongestWait = 6 * DeadPorts::kRound;

void DeadPortReport::serve(Time now, const std::string& port, const SetName* world) {
  if (std::exchange(is_dead_, !port.empty()) != is_dead_) {
    request_ = {};
    is_refused_ = false;
    report_at_ = now + kReportInterval;
    awaits_until_ = is_dead_ ? now + kLongestWait : Time();
  }
  if (!is_dead_) return;
  const std::optional<Result<>> answer = request_.take();
  if (answer && *answer) output_.say(fmt::format("this node is swapped, since {} is down", port));
  if (answer && !*answer && answer->error().status == PSET_CONFLICT &&
      !std::exchange(is_refused_, true)) {
    // The ranks may find another way, and the other nodes' must not wait for ever.
    awaits_until_ = {};
    output_.say(
        fmt::format("this node stays, though {} is down: {}", port, answer->error().message));
  }
  if (world == nullptr || now < report_at_ || request_.is_out()) return;
  report_at_ = now + kReportInterval;
  submit(request_, plan_.dir,
         {Swap{.world = *world, .reason = std::string(kDeadPortReason) + port, .of_node = true}});
}

}  // namespace pset::launch
