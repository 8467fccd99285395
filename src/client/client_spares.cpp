// The client's part in pset_rebuild_any: finding the set that has taken a spare. The call is a
// rebuild on that set's name for as long as that is so. An alarm can name the set early, and may
// turn out to be void, so the name can change until the caller has a standing arrival.
#include <tuple>

#include "client/client.hpp"

namespace pset {
namespace {

// Members meet on the union of what they share, so a set that has met comes first, and then a
// larger.
class Choice {
 public:
  Choice(const View& view, bool has_met) : view_(view), has_met_(has_met) {}

  void consider(const Set& set) {
    if (has_met_ && !weight(set).first) return;
    if (!best_ || std::tuple(weight(set), best_->id.name) > std::tuple(weight(*best_), set.id.name))
      best_ = &set;
  }
  [[nodiscard]] std::string name() const { return best_ ? best_->id.name : std::string(); }

 private:
  [[nodiscard]] std::pair<bool, uint32_t> weight(const Set& set) const {
    return {view_.all_meetings(set.id.name) != 0, set.members.size()};
  }

  const View& view_;
  bool has_met_;
  const Set* best_ = nullptr;
};

std::string find_set(const Session& session, ProcessId process, const RebuildCall& call) {
  const std::string_view prefix = *call.prefix;
  const Epoch searched = call.searched;
  const View& view = session.replica.view();
  Choice choice(view, call.has_met);
  if (searched < view.epoch()) {
    view.for_each([&](const SetPointer& set) {
      if (set->epoch > searched && set->id.name.starts_with(prefix) &&
          set->members.rank_of(process))
        choice.consider(*set);
    });
  }
  const Alarm* alarm = session.forewarning.alarm();
  if (!alarm) return choice.name();
  for (const Alarm::Doomed& doomed : alarm->sets) {
    const auto& [name, version] = doomed.set;
    if (!name.starts_with(prefix)) continue;
    const std::optional<Guests> guests = Guests::of({name, version.next()}, view, alarm);
    if (guests && guests->has_spare(process)) choice.consider(*view.find(name));
  }
  return choice.name();
}

}  // namespace

void Client::choose_set(OpenCall& open, RebuildCall& call) {
  Attendance& attendance = open.attachment->attendance;
  if (open.meeting_name && attendance.find(call.name)) return;
  // An earlier call may have arrived, and timed out, or an offer has. Other calls' visits are
  // theirs. But a launcher's idle slot makes no other call, and must collect the last meeting of a
  // world that has ended before it looked.
  const auto visit = std::ranges::find_if(attendance.visits(), [&](const Visit& one) {
    const std::string& name = one.set.name;
    return name.starts_with(*call.prefix) && !attendance.is_called(name) &&
           (call.has_met || open.attachment->chosen.contains(name) || name == attendance.offered());
  });
  std::string name =
      visit != attendance.visits().end() ? visit->set.name : find_set(session_, open.caller, call);
  call.searched = name.empty() ? session_.replica.view().epoch() : Epoch();
  if (name == call.name) return;
  if (open.meeting_name) attendance.end_call(call.name);
  open.meeting_name = nullptr;
  call.name = std::move(name);
  call.newer_than = {};
  if (!call.name.empty()) begin_meeting(open, call.name);
  // The call may have its answer already, as when a standing offer has let the meeting hold.
  stirred_ = true;
}

}  // namespace pset
