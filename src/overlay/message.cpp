#include "overlay/message.hpp"

namespace pset {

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
    if (down != nullptr) return down;
  }
  return nullptr;
}

}  // namespace pset
