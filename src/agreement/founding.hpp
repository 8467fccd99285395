// `pset init`: a census of the host list, which gives the job's first entry.
#pragma once

#include <optional>
#include <string>

#include "agreement/log.hpp"
#include "agreement/quorum.hpp"

namespace pset {

class Founding {
 public:
  // `first` lacks only its roster. After `wait` for all hosts, a majority will do. In either case a
  // majority must have synced its yes.
  Founding(Log& log, const Patience& patience, Entry first, Time now, Duration wait);

  // Takes the tally so far of one of this daemon's censuses.
  void count(Time now, const Census& census, const Tally& tally);
  // Does nothing once the first entry is in the log.
  void cancel();
  // True when it has just appended the first entry: this daemon should now stand for election.
  [[nodiscard]] bool tick(Time now, Questions& questions);
  [[nodiscard]] Time deadline() const;

  [[nodiscard]] const std::optional<Result<>>& fate() const { return fate_; }
  [[nodiscard]] uint32_t diskless() const { return census_.diskless.value_or(Bitmap()).count(); }
  [[nodiscard]] Turnout turnout() const { return census_.turnout(); }

 private:
  void append_first_entry();
  void forget_if_stale(Time now);
  [[nodiscard]] Census census(Time now) const;

  Log& log_;
  const Patience& patience_;
  Entry first_;
  Time repeat_at_;
  Time give_up_at_;
  Tally census_;  // the fullest one that is still good
  Time census_at_{};
  bool impatient_ = false;
  bool withdrawn_ = false;
  bool founded_ = false;
  std::optional<Result<>> fate_;
};

}  // namespace pset
