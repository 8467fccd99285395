// The coordinator's survey of the nodes that keep the ARP wait. One beat in a round asks them, and
// a later one tells every daemon the result, so that all other beats and replies stay small.
#pragma once

#include <optional>

#include "agreement/quorum.hpp"
#include "agreement/wave.hpp"

namespace pset {

class ArpSurvey {
 public:
  // Call it for each routine beat that goes out.
  void add_to(Bulletin& bulletin) {
    const uint32_t turn = beats_++ % kBeatsInARound;
    bulletin.asks_for_arp_waits = turn == 0;
    if (turn == kBeatsForReplies) bulletin.arp_waits = std::exchange(result_, {});
  }
  // Takes the tally so far of a routine beat that has its quorum.
  void count(const Bulletin& bulletin, const Tally& tally) {
    if (bulletin.asks_for_arp_waits) result_ = tally.arp_waits.value_or(ArpWaits());
  }

 private:
  static constexpr uint32_t kBeatsInARound = 16;
  static constexpr uint32_t kBeatsForReplies = 5;

  uint32_t beats_ = 0;
  std::optional<ArpWaits> result_;
};

}  // namespace pset
