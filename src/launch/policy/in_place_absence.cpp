#include "launch/policy/in_place_absence.hpp"

namespace pset::launch {

std::optional<uint32_t> Latecomers::pass(Duration elapsed, const std::vector<bool>& awaited,
                                         const ProgressMarks& marks, const RankBoard& board) {
  absences_.resize(awaited.size());
  for (uint32_t position = 0; position < awaited.size(); ++position) {
    Absence& absence = absences_[position];
    const int64_t mark = marks[position].nanoseconds;
    if (std::exchange(absence.mark, mark) != mark) note_progress();
    const uint64_t rebuilds = board.ranks[position].rebuilds;
    const bool is_away =
        std::exchange(absence.rebuilds, rebuilds) == rebuilds && rebuilds != 0 && rebuilds % 2 == 0;
    absence.length = awaited[position] && is_away ? absence.length + elapsed : Duration();
    if (absence.length < limit_ + HangClock::kMargin) continue;
    note_progress();
    return position;
  }
  return std::nullopt;
}

void Latecomers::note_progress() {
  for (Absence& absence : absences_) absence.length = {};
}

std::optional<Duration> Latecomers::time_left() const {
  Duration longest{};
  for (const Absence& absence : absences_) longest = std::max(longest, absence.length);
  if (longest == Duration()) return std::nullopt;
  return limit_ - std::min(longest, limit_);
}

}  // namespace pset::launch
