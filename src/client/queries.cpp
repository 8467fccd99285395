#include "client/queries.hpp"

namespace pset {

void Queries::answer(const LatestAnswer& answer) {
  if (answer.index == Index()) {
    refused_ = answer.ask;
  } else {
    confirmed_ = answer;
  }
}

uint64_t Queries::recall(const SetName& set) {
  recalls_[++last_recall_].set = set;
  return last_recall_;
}

void Queries::answer(const Recalled& recalled) {
  const auto found = recalls_.find(recalled.query);
  if (found == recalls_.end()) return;
  found->second.answer = recalled.status == PSET_OK ? decode_set(recalled.set)
                                                    : fail(recalled.status, "{}", recalled.message);
}

void Queries::disconnected() {
  if (wanted_ > std::max(confirmed_.ask, refused_)) wanted_ = sent_ + 1;
  sent_recall_ = 0;
}

void Queries::flush_recalls(std::vector<ToDesk>& out) {
  for (auto item = recalls_.upper_bound(sent_recall_); item != recalls_.end(); ++item) {
    if (!item->second.answer) out.emplace_back(Recall{item->first, item->second.set});
  }
  sent_recall_ = last_recall_;
}

void Queries::flush_asks(std::vector<ToDesk>& out) {
  if (wanted_ > sent_) out.emplace_back(AskLatest{sent_ = wanted_});
}

}  // namespace pset
