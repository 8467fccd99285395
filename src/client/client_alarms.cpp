// The client's part in a repair that is foretold: arriving before the new version is committed, and
// asking for that version when some call can't go on without it.
#include <algorithm>

#include "base/overloaded.hpp"
#include "client/client.hpp"

namespace pset {
namespace {

// On slow disks the entry takes seconds, and a call that no majority has answered is refused.
constexpr Duration kLongestHold = std::chrono::milliseconds(300);

// Its caller also waits in a rebuild of a doomed set, so this call keeps nobody from the meeting.
bool is_beside_rebuild(const OpenCall& open, const Alarm& alarm) {
  const auto is_awaited = [&](const Alarm::Doomed& doomed) {
    return open.attachment->attendance.is_called(doomed.set.name);
  };
  const bool patient = std::holds_alternative<LatestCall>(open.call) ||
                       std::holds_alternative<LookupCall>(open.call) ||
                       std::holds_alternative<PublishCall>(open.call) ||
                       std::holds_alternative<RebuildCall>(open.call);
  return patient && std::ranges::any_of(alarm.sets, is_awaited);
}

}  // namespace

// Only a replica that holds all before the alarm's entry is sure to know the outcomes of earlier
// meetings. So one that is behind puts the alarm aside.
void Client::hear(const News& alarm) {
  if (alarm.index > session_.replica.index()) untimely_alarm_ = alarm;
  if (alarm.index != session_.replica.index()) return;
  Result<Alarm> heard = decode<Alarm>(alarm.batch);
  if (!heard) return shut({PSET_SYSTEM_ERROR, heard.error().message});
  session_.forewarning.hear(std::move(*heard));
  moved_ = true;
  // An arrival stands until its version is superseded, so such a member can't come early.
  for (const auto& [id, member] : members_) {
    for (const Visit& visit : member->attendance.visits()) {
      if (!visit.view && session_.forewarning.dooms(visit.set)) hurry();
    }
  }
}

void Client::settle_alarm() {
  const Replica& replica = session_.replica;
  if (session_.forewarning.alarm()) {
    for (const auto& [id, member] : members_) member->attendance.settle_alarm(replica);
    gatherings_.prune(replica.view(), replica.index());
    moved_ = true;
  }
  session_.forewarning.settle(replica);
  if (untimely_alarm_ && untimely_alarm_->index == replica.index()) {
    hear(*std::exchange(untimely_alarm_, std::nullopt));
  }
}

void Client::hurry() {
  const Index entry = session_.forewarning.alarm()->entry;
  if (std::exchange(hurried_, entry) != entry) send(Hurry{entry});
}

// Whether it is a member of a doomed version or of its successor. No meeting waits for the others.
bool Client::is_concerned(const Attachment& attachment) const {
  const View& view = session_.replica.view();
  const Alarm* alarm = session_.forewarning.alarm();
  const auto is_in = [&](const SetName& set) {
    const std::optional<Guests> guests = Guests::of(set, view, alarm);
    return guests && guests->has(attachment.id);
  };
  return std::ranges::any_of(alarm->sets, [&](const Alarm::Doomed& doomed) {
    return is_in(doomed.set) || is_in({doomed.set.name, doomed.set.version.next()});
  });
}

// A member that checks will hear of the repair from that, whatever else it reads meanwhile. One
// that never does may be polling for the new version, and the meeting can't hold without it.
bool Client::needs_foretold(const OpenCall& open) const {
  if (is_beside_rebuild(open, *session_.forewarning.alarm())) return false;
  const Attachment& attachment = *open.attachment;
  const bool owed = session_.owes(attachment);
  const auto is_curious = [&] { return owed || (!attachment.checks && is_concerned(attachment)); };
  // Another set's meeting waits for the repair, so a caller that the repair needs can't come.
  const auto is_held_up = [&](const std::string& name) {
    return !session_.forewarning.alarm()->find(name) && is_concerned(attachment);
  };
  return std::visit(
      Overloaded{
          [&](const WaitCall&) { return owed || (!open.casual && is_concerned(attachment)); },
          [&](const LatestCall&) { return is_curious(); },
          [&](const LookupCall&) { return is_curious(); },
          [&](const MeetCall& call) {
            return session_.forewarning.dooms(call.set) || is_held_up(call.set.name);
          },
          [&](const RebuildCall& call) { return is_held_up(call.name); },
          [](const auto&) { return false; },
      },
      open.call);
}

// Sent before the foretold entry, an ask would compete with the arrivals, and a publish would cost
// the repair a second round.
Time Client::hold_requests_until() const {
  const Alarm* alarm = session_.forewarning.alarm();
  // This runs after each call's start, and as a rule all calls are the members' rebuilds.
  const auto is_meeting = [](const auto& call) { return call.second.meeting_name != nullptr; };
  if (!alarm || std::ranges::all_of(calls_, is_meeting)) return {};
  Time oldest = kNever;
  for (const auto& [id, open] : calls_) {
    if (!is_beside_rebuild(open, *alarm)) return {};
    if (!open.meeting_name) oldest = std::min(oldest, open.started);
  }
  return oldest == kNever ? Time() : oldest + kLongestHold;
}

void Client::arrive_early(Time now, Attachment& attachment, const Set& doomed,
                          const RebuildCall& call) {
  const Alarm* alarm = session_.forewarning.alarm();
  SetName next{call.name, doomed.id.version.next()};
  const std::optional<Guests> guests = Guests::of(next, session_.replica.view(), alarm);
  if (!guests) return;
  if (next.version <= call.newer_than) return hurry();
  if (attachment.attendance.offered() == call.name) return;
  if (attachment.attendance.find(call.name) || !guests->has(attachment.id)) return;
  visit(now, attachment,
        {.set = std::move(next), .meeting = 1, .value = call.value, .foretold = alarm->entry});
}

// Those who were told have stopped, and their peers may have heard nothing.
void Client::keep_promises() {
  if (session_.forewarning.alarm() || session_.behind()) return;
  for (const SetName& set : session_.forewarning.promised()) renew(set);
}

}  // namespace pset
