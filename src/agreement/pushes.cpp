#include "agreement/pushes.hpp"

#include <algorithm>

namespace pset {
namespace {

// The oldest go first, since a peer's snapshot can stand in for them.
constexpr size_t kMostKeptBytes = size_t{8} << 20;

size_t weight_of(const Segment& segment) {
  size_t bytes = 0;
  for (const EntryPointer& entry : segment.entries) bytes += weight_of(*entry);
  return bytes;
}

}  // namespace

void Pushes::keep(const Segment& segment) {
  hand_over();
  if (segment.term != log_.term() || segment.entries.empty() || segment.last() <= log_.matched())
    return;
  if (kept_.emplace(segment.after.index, segment).second) kept_bytes_ += weight_of(segment);
  while (kept_bytes_ > kMostKeptBytes) drop_oldest();
}

// To the log, each is a message that was long on its way.
void Pushes::hand_over() {
  for (; !kept_.empty(); drop_oldest()) {
    const Segment& oldest = kept_.begin()->second;
    if (oldest.term != log_.term()) continue;
    if (oldest.after.index > log_.matched()) return;
    log_.accept(oldest);
  }
}

void Pushes::drop_oldest() {
  kept_bytes_ -= weight_of(kept_.begin()->second);
  kept_.erase(kept_.begin());
}

// If it does not gain, the sender's link may be the slow one, and other peers can help. They are
// asked before this daemon counts as stuck.
void Pushes::note_flow(Time now, Index end, const Settings& settings) {
  const uint64_t lag = end.value - std::min(end, log_.matched()).value;
  if (log_.matched() >= goal_ || lag < lag_) {
    goal_ = end;
    lag_ = lag;
    gained_at_ = now;
  }
  flows_until_ =
      std::min(now + 2 * settings.beat_interval(), gained_at_ + 2 * settings.election_timeout);
}

}  // namespace pset
