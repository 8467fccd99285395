// The parcels that this daemon has sent up, and that the coordinator may not have yet. They are
// kept until it does, so the loss of a relay loses nothing, and their weight limits what follows.
#pragma once

#include <functional>
#include <list>

#include "overlay/receipts.hpp"

namespace pset {

struct Parcel {
  Upward upward;
  std::vector<ParcelId> covers;  // the children's parcels that went into it
};

class Window {
 public:
  static constexpr size_t kBytes = size_t{128} << 10;

  // While there is any, one more parcel may go, however large.
  [[nodiscard]] size_t room() const { return kBytes - std::min(kBytes, bytes_); }
  // Returns what to send.
  [[nodiscard]] const Upward& add(Time now, Parcel parcel);
  // Passes the deliveries on to `below`.
  void acknowledge(Time now, const Receipt& receipt, Receipts& below);

  // Every parcel is overdue from now on.
  void rewind();
  // Visits those of which no receipt has spoken for `patience`, or for longer after each try.
  void repeat_overdue(Time now, Duration patience, const std::function<void(const Upward&)>& send);

 private:
  struct Sent {
    Parcel parcel;
    size_t bytes = 0;
    Time heard_at;
    int tries = 0;
  };

  std::list<Sent> sent_;
  size_t bytes_ = 0;
};

}  // namespace pset
