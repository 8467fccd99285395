#include "directory/guest_nodes.hpp"

#include "directory/holders.hpp"

namespace pset {

std::function<bool(NodeId)> GuestNodes::test_for(const SetName& version, const Alarm* alarm) {
  const std::optional<Guests> guests = Guests::of(version, directory_.view(), alarm);
  if (!guests) return {};
  const SetPointer set = directory_.view().find(version.name);
  if (listed_ == set) add_joining(alarm);
  return [this, set, alarm, guests = *guests](NodeId node) {
    if (has_any(node, guests, listed_ == set)) return true;
    if (listed_ != set) {
      listed_ = set;
      candidates_ = holders_of(set->members);
      add_joining(alarm);
    }
    return false;
  };
}

void GuestNodes::add_joining(const Alarm* alarm) {
  const Alarm::Doomed* doomed = alarm != nullptr ? alarm->find(listed_->id.name) : nullptr;
  if (doomed == nullptr) return;
  for (const Run& run : doomed->joining) candidates_.insert_run(run);
}

bool GuestNodes::has_any(NodeId node, const Guests& guests, bool listed) const {
  const ProcessTable& processes = directory_.processes();
  for (const WordNumber word : processes.words_on(node)) {
    uint64_t ids = listed ? candidates_.word(word) : ~uint64_t{0};
    if (ids != 0) ids &= processes.live_bits_on(node, word);
    for (; ids != 0; ids &= ids - 1) {
      const ProcessId id = id_at(word, std::countr_zero(ids));
      if (processes.is_spare(id) ? guests.has_spare(id) : guests.has(id)) return true;
    }
  }
  return false;
}

}  // namespace pset
