// The C API's calls on a process that never wait.
#include "client/handles.hpp"
#include "client/mpi_exports.hpp"

using namespace pset;

void pset_detach(pset_process* process) {
  const Uncancellable uncancellable;  // the last handle closes the link's descriptors
  const std::unique_ptr<pset_process> detached(process);
  if (!process || process->link->is_disowned()) return;
  guarded([&] {
    outwait_peers_before_detach(*process);
    process->link.detach(*process->member);
    return PSET_OK;
  });
}

uint32_t pset_id(const pset_process* process) {
  return guarded_or(uint32_t{0}, [&] {
    return check_process(process) ? process->link->id_of(*process->member).value : 0;
  });
}

uint64_t pset_job(const pset_process* process) { return process ? process->link->job().value : 0; }

void pset_heartbeat(pset_process* process) {
  if (process) process->member->beaten.store(true, std::memory_order_relaxed);
}

pset_status pset_offer(pset_process* process, const char* name) {
  return guarded([&] {
    return check_process(process)
        .and_then([&] { return checked_name(name); })
        .and_then([&](std::string&& checked) -> Result<> {
          const Answer answer =
              process->link->run(*process->member, OfferCall{std::move(checked)}, 0);
          return answer.status == PSET_OK ? Result<>() : fail(answer.status, "{}", answer.message);
        });
  });
}

pset_status pset_follow(pset_process* process, const char* name) {
  return guarded([&] {
    return check_process(process)
        .and_then([&] { return checked_name(name); })
        .map([&](const std::string& checked) { process->link->follow(*process->member, checked); });
  });
}

pset_state pset_check(pset_process* process, const pset_set* set) {
  if (!process) return PSET_STATE_OUT_OF_TOUCH;
  if (!set || set->provenance.job != process->link->job()) return PSET_STATE_CHANGED;
  if (process->link->is_still_unchanged(*process->member, set->current_at))
    return PSET_STATE_UNCHANGED;
  return guarded_or(PSET_STATE_OUT_OF_TOUCH, [&] {
    // Another thread may detach the process while this one waits.
    const auto [link, member] = *process;
    return link->check(*member, set->set->id, set->current_at, true);
  });
}

pset_state pset::check_at_once(pset_process& process, const pset_set& set) {
  if (process.link->is_still_unchanged(*process.member, set.current_at))
    return PSET_STATE_UNCHANGED;
  return process.link->check(*process.member, set.set->id, set.current_at, false);
}

int pset_descriptor(pset_process* process) {
  return guarded_or(-1, [&] { return check_process(process) ? process->link->descriptor() : -1; });
}

void pset_acknowledge(pset_process* process) {
  guarded([&] { return check_process(process).map([&] { process->link->acknowledge(); }); });
}

pset_status pset_describe(pset_process* process, uint32_t member, pset_member_info* info) {
  return guarded([&] {
    return check_process(process).and_then([&]() -> Result<> {
      if (!info) return null_argument("info");
      const auto found = process->link->describe_run(ProcessId(member)).first;
      if (!found) return fail(PSET_NOT_FOUND, "this node knows of no process {}", member);
      *info = *found;
      return {};
    });
  });
}
