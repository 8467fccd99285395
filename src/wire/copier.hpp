// Decides when one end of a link repeats in datagrams what TCP may have lost. TCP itself waits for
// the link's next packet, or for 200 ms. No I/O.
#pragma once

#include "wire/datagram.hpp"
#include "wire/frames.hpp"

namespace pset {

// Whether a message that is not acknowledged in time is worth a copy.
enum class Haste : uint8_t {
  kNone,
  kUnderHeavyLoss,  // for what even an idle leaf sends or gets
  kUnderLoss,       // for what an idle job sends too, since each watch costs a timer and a packet
  kAlways
};

// Whether one daemon's links have lately lost packets. A short wait before a copy draws needless
// ones from peers that are only busy, so it is kept for such times.
class LossMemory {
 public:
  static constexpr Duration kLasts = std::chrono::seconds(60);

  void note_loss(Time now) { seen_until_ = now + kLasts; }
  // So much is lost that TCP's retries can keep every path silent for seconds.
  void note_heavy_loss(Time now) { heavy_until_ = seen_until_ = now + kLasts; }
  [[nodiscard]] bool is_heavy(Time now) const { return now < heavy_until_; }
  // A peer with many links learns of loss sooner than a leaf.
  void note_report(Time now) { reported_until_ = now + kLasts; }
  // A peer acknowledges only once it runs, and a Beat's time to its quorum shows how long that
  // takes.
  void note_beat_time(Duration time) { beat_time_ = time; }
  // Reports don't count, or two daemons would keep each other's alive.
  [[nodiscard]] bool has_seen_loss(Time now) const { return now < seen_until_; }
  // How long such a message may go unacknowledged. Nothing if it is not to be watched.
  [[nodiscard]] std::optional<Duration> wait_for(Time now, Haste haste) const;
  // What its frame asks of the peer.
  [[nodiscard]] FrameKind kind_for(Time now, Haste haste) const;

 private:
  Time seen_until_{};
  Time heavy_until_{};
  Time reported_until_{};
  Duration beat_time_{};
};

class Copier {
 public:
  // A link with more than this unacknowledged is congested, or has packets enough for TCP's own
  // quick repair.
  static constexpr size_t kMostBytes = 8 * Datagram::kMaxSliceBytes;
  static constexpr int kMostTries = 4;
  // A link's budget, with the packets' headers. Half of it is kept for Haste::kAlways.
  static constexpr int64_t kBurstBytes = 16'000;
  static constexpr Duration kTimeForAByte = std::chrono::microseconds(250);
  // At 20% loss about half of the Beats need a copy, and a large job's take over a kilobyte.
  static constexpr int kBudgetsUnderHeavyLoss = 8;

  // Every byte that TCP is given must pass through one of these two.
  void wrote(std::string_view bytes);
  void wrote_unseen(size_t size);
  // All that has been written should be acknowledged within `wait`.
  void watch(Time now, Duration wait, Haste haste);
  // Of what has been written, the peer's kernel may lack only the last so many bytes.
  void note_unacknowledged(size_t size);
  // Right after that: what to send now, if anything. It is valid until the next call.
  [[nodiscard]] std::optional<LinkSlice> take(Time now, int budgets = 1);
  void give_up() { oldest_ = newest_ = {}; }

  [[nodiscard]] Time deadline() const { return oldest_.due; }

 private:
  struct Watch {
    uint64_t through = 0;
    Time due = kNever;
  };

  [[nodiscard]] bool spend(Time now, int budgets);

  std::string tail_;  // the last bytes written
  uint64_t written_ = 0;
  size_t unacknowledged_ = 0;
  Watch oldest_;
  Watch newest_;
  Duration wait_{};
  Haste haste_ = Haste::kNone;  // the greatest of the watches
  int tries_ = 0;
  Time budget_full_at_{};
};

}  // namespace pset
