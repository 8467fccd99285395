#include "overlay/message.hpp"

namespace pset {
namespace {

bool is_long(const Wave& wave) {
  constexpr size_t kLongBytes = 4096;
  const Segment* segment = wave.segment();
  return segment && !segment->entries.empty() && weight_of(*segment->entries.front()) > kLongBytes;
}

}  // namespace

std::optional<Topic> topic_of(const Message& message) {
  if (const auto* pulled = std::get_if<Pulled>(&message.body)) return pulled->topic();
  if (const auto* upward = std::get_if<Upward>(&message.body); upward && upward->is_bulk()) {
    return Topic{Topic::Kind::kParcel, upward->number};
  }
  const auto* down = std::get_if<Down>(&message.body);
  const Segment* segment = down ? down->wave->segment() : nullptr;
  if (!segment || segment->entries.empty()) return std::nullopt;
  return Topic{Topic::Kind::kEntries, segment->after.index.next().value};
}

Index commit_of(const Message& message) {
  if (const auto* up = std::get_if<Up>(&message.body)) return up->commit;
  const auto* pull = std::get_if<Pull>(&message.body);
  return pull ? pull->commit : Index();
}

bool Upward::is_bulk() const {
  return !requests.empty() && urgency_of(requests.front()) != Urgency::kUrgent;
}

size_t Upward::weight() const {
  size_t bytes = deaths.size() * sizeof(Death) + roster.size() * sizeof(JoinRequest);
  for (const Request& request : requests) bytes += weight_of(request);
  for (const Arrival& arrival : arrivals) {
    bytes += sizeof(Arrival) + arrival.processes.size() * sizeof(Run);
  }
  return bytes;
}

Down* Outbox::find_down(Address to) {
  for (Send& send : sends_) {
    Down* down = send.to == to ? std::get_if<Down>(&send.message.body) : nullptr;
    if (down != nullptr && !is_long(*down->wave)) return down;
  }
  return nullptr;
}

}  // namespace pset
