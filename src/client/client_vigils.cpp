// The client's part in finding a job at a standstill: see make_vigil().
#include "client/client.hpp"
#include "directory/offer.hpp"

namespace pset {
namespace {

constexpr Duration kIdleCpuTime = kVigilInterval / 40;

}  // namespace

void Client::send_vigils(Time now) {
  if (now < vigils_due_ || session_.behind()) return;
  vigils_due_ = now + kVigilInterval / 10;
  const View& view = session_.replica.view();
  std::map<SetName, Runs> vigils;
  bool may_wake = false;
  for (const auto& [id, open] : calls_) {
    const Attachment& attachment = *open.attachment;
    // A brief wait may be a look between two steps of work.
    if (attachment.state != Attachment::State::kIn || now >= open.deadline ||
        now < open.started + kVigilInterval / 2) {
      continue;
    }
    vigils_due_ = now + kVigilInterval;
    may_wake = may_wake || open.deadline != kNever;
    if (const auto* rebuild = std::get_if<RebuildCall>(&open.call)) {
      const SetPointer set = view.find(rebuild->name);
      if (set && set->members.size() == set->members.vacancies())
        append(vigils[set->id], attachment.id.value);
    } else if (std::holds_alternative<WaitCall>(open.call) && open.blocking &&
               attachment.marks.next() > view.epoch()) {
      view.for_each([&](const SetPointer& set) {
        if (set->members.vacancies() != 0 && set->members.rank_of(attachment.id))
          append(vigils[set->id], attachment.id.value);
      });
    }
  }
  if (vigils.empty()) return;
  // Other threads may be at work.
  const Duration used = cpu_time_();
  if (used - std::exchange(cpu_at_last_vigil_, used) > kIdleCpuTime) return;
  for (auto& [set, processes] : vigils) send(make_vigil(set, std::move(processes), may_wake));
}

}  // namespace pset
