#include "client/queries.hpp"

namespace pset {
namespace {

constexpr uint64_t kMostAsksAtDesk = 16;
constexpr uint64_t kMostRecallsAtDesk = 4;

}  // namespace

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
  recalls_at_desk_ -= std::min<uint64_t>(recalls_at_desk_, 1);
  const auto found = recalls_.find(recalled.query);
  if (found == recalls_.end()) return;
  found->second.answer = recalled.status == PSET_OK ? decode_set(recalled.set)
                                                    : fail(recalled.status, "{}", recalled.message);
}

void Queries::disconnected() {
  if (wanted_ > std::max(confirmed_.ask, refused_)) wanted_ = sent_ + 1;
  lost_ = sent_;
  sent_recall_ = recalls_at_desk_ = 0;
}

void Queries::flush_recalls(std::vector<ToDesk>& out) {
  for (auto item = recalls_.upper_bound(sent_recall_);
       item != recalls_.end() && recalls_at_desk_ < kMostRecallsAtDesk; ++item) {
    sent_recall_ = item->first;
    if (item->second.answer) continue;
    out.emplace_back(Recall{item->first, item->second.set});
    ++recalls_at_desk_;
  }
}

void Queries::flush_asks(std::vector<ToDesk>& out) {
  const uint64_t at_desk = sent_ - std::max({confirmed_.ask, refused_, lost_});
  if (wanted_ > sent_ && at_desk < kMostAsksAtDesk) out.emplace_back(AskLatest{sent_ = wanted_});
}

}  // namespace pset
