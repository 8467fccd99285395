#include "launch/world/fence_waiver.hpp"

#include "local/admin.hpp"
#include "os/procfs.hpp"
#include "wire/stream.hpp"

namespace pset::launch {
namespace {

// Before the first try, so that a surrender comes first, and between tries.
constexpr Duration kPause = std::chrono::milliseconds(300);
constexpr Duration kTimeToDie = std::chrono::milliseconds(100);
constexpr Duration kCallLimit = std::chrono::seconds(1);

bool is_dying(pid_t pid) {
  const ProcessState state = state_of(pid);
  return state.dying && (!state.dead || threads_of(pid).seen.size() > 1);
}

// The ranks of an earlier launcher were killed with it. So one whose write hangs in the kernel
// shows as a process that is dying, and does not die.
bool has_undying_process() {
  Processes dying = all_processes();
  std::erase_if(dying.seen, std::not_fn(is_dying));
  if (!dying.seen.empty()) std::this_thread::sleep_for(kTimeToDie);
  return !dying.is_whole || std::ranges::any_of(dying, is_dying);
}

Result<> waive(const std::filesystem::path& dir, NodeId self, Index through) {
  if (has_undying_process()) return fail(PSET_CONFLICT, "a process has outlived SIGKILL");
  NodesFenced word{.through = through, .how = NodesFenced::How::kNeedless};
  word.nodes.set(self);
  return admin::call(dir, admin::Submit{word}, kCallLimit).map([](const auto& /*status*/) {});
}

}  // namespace

void FenceWaiver::serve(Time now) {
  std::ignore = request_.take();
  const std::optional<UnfencedNode>& own = daemon_.notice().fence.own;
  due_ = own && !own->is_being_fenced ? std::min(due_, now + kPause) : kNever;
  if (!own || now < due_ || request_.is_out() || ledger_.needs_fence(own->last)) return;
  due_ = kNever;
  request_.try_start([dir = plan_.dir, own = *own] { return waive(dir, own.node, own.last); });
}

void FenceWaiver::finish() {
  if (plan_.watch.fence_command.empty()) return;
  daemon_.ask();
  const Time deadline = current_time() + kCallLimit;
  for (Time now = current_time(); !daemon_.is_current() && now < deadline; now = current_time()) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    daemon_.serve(now);
  }
  const std::optional<UnfencedNode>& own = daemon_.notice().fence.own;
  if (own && !ledger_.needs_fence(own->last)) std::ignore = waive(plan_.dir, own->node, own->last);
}

}  // namespace pset::launch
