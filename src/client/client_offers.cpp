// The client's part in standing offers.
#include "client/answers.hpp"
#include "client/client.hpp"
#include "directory/offer.hpp"

namespace pset {

Answer Client::begin_offer(Attachment& attachment, const std::string& name) {
  if (std::optional<Answer> excluded = exclusion(attachment)) return std::move(*excluded);
  Attendance& attendance = attachment.attendance;
  if (attendance.offered() == name) return {};
  if (!attendance.offered().empty()) {
    return refusal(PSET_BAD_ARGUMENT, "the process has made its one offer already, for {}",
                   attendance.offered());
  }
  // The offer could overtake that arrival, whose value would then be left out.
  const auto is_owed = [&](const auto& owed) { return owed.second.meets(attachment, name); };
  if (attendance.find(name) || attendance.is_called(name) ||
      std::ranges::any_of(owed_arrivals_, is_owed)) {
    return refusal(PSET_CONFLICT, "the process is at a meeting on {}; collect that first", name);
  }
  interest_.add(name);
  attendance.offer(name);
  attendance.redeem_offer(attachment.id, session_.replica);
  absentees_.expect();
  send_offer(attachment);
  return {};
}

void Client::send_offer(const Attachment& attachment) {
  const std::string& name = attachment.attendance.offered();
  if (!name.empty()) send(make_offer(name, {{attachment.id.value, 1, 1}}));
}

std::optional<Answer> Client::check_against_offer(const OpenCall& open, const std::string& name) {
  if (open.attachment->attendance.offered() != name) return std::nullopt;
  const auto* rebuild = std::get_if<RebuildCall>(&open.call);
  if (rebuild && rebuild->value == PSET_NO_VALUE) return std::nullopt;
  return refusal(PSET_BAD_ARGUMENT,
                 "the process has a standing offer for {}, so it meets on that only by "
                 "pset_rebuild, and with no value",
                 name);
}

}  // namespace pset
