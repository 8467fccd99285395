#include "check/periods.hpp"

namespace pset::drill {

void Periods::add(Period period) {
  if (periods_.empty() || periods_.back().until < period.from) periods_.push_back(period);
  periods_.back().until = std::max(periods_.back().until, period.until);
}

std::optional<Period> Periods::last_by(Nanos time) const {
  const auto after = std::ranges::upper_bound(periods_, time, {}, &Period::from);
  return after == periods_.begin() ? std::nullopt : std::optional(*std::prev(after));
}

bool Periods::touches(Nanos from, Nanos until) const {
  const auto last = last_by(until);
  return last && last->until > from;
}

bool Periods::covers(Nanos from, Nanos until) const {
  const auto last = last_by(from);
  return last && last->until > until;
}

}  // namespace pset::drill
