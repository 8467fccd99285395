#include "client/forewarning.hpp"

namespace pset {

void Forewarning::settle(const Replica& replica) {
  alarm_.reset();
  std::erase_if(promised_,
                [&](const SetName& set) { return !replica.find(set.name, set.version); });
  if (promised_.empty()) kept_ = made_;
}

bool Forewarning::dooms(const SetName& set) const {
  const Alarm::Doomed* doomed = alarm_ ? alarm_->find(set.name) : nullptr;
  return (doomed && doomed->set.version == set.version) || promised_.contains(set);
}

uint64_t Forewarning::promise(const SetName& set) {
  promised_.insert(set);
  return ++made_;
}

}  // namespace pset
