#include "detector/burst.hpp"

#include <algorithm>
#include <utility>

namespace pset {

void Burst::add(Time now, const Death& death) {
  if (taken_.contains(death.process)) return;
  const auto [known, fresh] = delayed_.try_emplace(death.process, death.cause);
  // A crash outranks a freeze, which a hold would excuse.
  if (death.cause == Cause::kCrashed) known->second = death.cause;
  if (!fresh) return;
  since_ = std::min(since_, now);
  if (delayed_.size() == 1) lone_ = now >= quiet_at_ && limit_at_ == kNever;
  quiet_at_ = now + quiet_;
}

bool Burst::due(Time now, Signs signs) {
  if (delayed_.empty() && !signs.judged) {
    since_ = limit_at_ = kNever;
    return false;
  }
  since_ = std::min(since_, now);
  if (limit_at_ == kNever) limit_at_ = now + limit_;
  // A verdict needs no quiet time: a node that failed with it would have been late for a while.
  const bool calm = !signs.suspects && (delayed_.empty() || now >= quiet_at_);
  return lone_ || calm || now >= limit_at_ || quiet_ == Duration();
}

std::vector<Death> Burst::take() {
  lone_ = false;
  since_ = limit_at_ = kNever;
  std::vector<Death> deaths;
  taken_ = std::exchange(delayed_, {});
  for (const auto& [process, cause] : taken_) deaths.push_back({process, cause});
  return deaths;
}

void Burst::drop(const std::function<bool(Cause)>& is_spared) {
  std::erase_if(delayed_, [&](const auto& death) { return is_spared(death.second); });
  lone_ = lone_ && !delayed_.empty();
}

Time Burst::deadline(Time now) const {
  return std::min(limit_at_, !delayed_.empty() && now < quiet_at_ ? quiet_at_ : kNever);
}

}  // namespace pset
