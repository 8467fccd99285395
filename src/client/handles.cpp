#include "client/handles.hpp"

#include <array>

#include "base/hash.hpp"
#include "client/keeper.hpp"
#include "directory/layout.hpp"

namespace pset {
namespace {

// Of fixed size, so that reporting a lack of memory needs none.
thread_local std::array<char, 1024> last_error{};

}  // namespace

LinkHandle::LinkHandle(std::shared_ptr<DaemonLink> link) {
  shared_->current = shared_->held.emplace_back(std::move(link)).get();
}

bool LinkHandle::move_stray(Member& member) {
  const std::lock_guard lock(shared_->mutex);
  DaemonLink& old = **this;
  if (!old.release_if_stray(member)) return false;
  Result<std::shared_ptr<DaemonLink>> next = link_to(old.directory());
  if (!next) return false;
  (*next)->attach(member, member.attachment->options);
  shared_->current = shared_->held.emplace_back(std::move(*next)).get();
  return true;
}

void LinkHandle::detach(Member& member) {
  const std::lock_guard lock(shared_->mutex);
  (*this)->detach(member);
}

pset_status report(pset_status status, std::string_view message) noexcept {
  last_error[message.copy(last_error.data(), last_error.size() - 1)] = '\0';
  return status;
}

pset_result to_result(JobId job, Answer& answer) {
  Provenance provenance{job};
  if (answer.meeting != 0) {
    const SetName& met = answer.set->id;
    provenance.meeting = hash_bytes(met.name, hash_number(answer.meeting, met.version.value));
  }
  pset_result result{.value = answer.value, .meeting = answer.meeting, .skipped = answer.skipped};
  if (answer.view) result.view = new pset_view{std::move(answer.view), provenance};
  if (answer.set) {
    result.set = new pset_set{std::move(answer.set), provenance, answer.history, answer.past};
  }
  return result;
}

Result<> check_process(const pset_process* process) {
  if (!process) return null_argument("process");
  if (!process->link->is_disowned()) return {};
  return fail(PSET_BAD_ARGUMENT, "the handle belongs to the parent of this forked process");
}

Result<std::string> checked_name(const char* name) {
  if (!name) return null_argument("name");
  return check_name(name).map([&] { return std::string(name); });
}

Result<SetName> checked_set_name(const char* name, uint64_t version) {
  return checked_name(name).and_then([&](std::string&& checked) -> Result<SetName> {
    if (version == 0) return fail(PSET_BAD_ARGUMENT, "{}@0: versions count from 1", checked);
    return SetName{std::move(checked), Version(version)};
  });
}

}  // namespace pset

const char* pset_error_message(void) { return pset::last_error.data(); }

const char* pset_status_name(pset_status status) {
  static constexpr std::array kNames{"ok",           "pending",      "no quorum", "outcome unknown",
                                     "conflict",     "superseded",   "evicted",   "ended",
                                     "not found",    "not yet",      "timed out", "unreachable",
                                     "bad argument", "system error", "undercut"};
  static_assert(kNames.size() == PSET_UNDERCUT + 1);
  return static_cast<size_t>(status) < kNames.size() ? kNames[status] : "invalid status";
}
