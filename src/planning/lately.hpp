// A set of processes or nodes, each of which stays for one or two turns after it was last noted.
#pragma once

#include <utility>

#include "base/ids.hpp"

namespace pset {

template <class Items>
class Lately {
 public:
  explicit Lately(Duration turn) : turn_(turn) {}

  void note(const Items& items, Time now) {
    age(now);
    newer_.merge(items);
  }
  [[nodiscard]] Items at(Time now) {
    age(now);
    Items all = newer_;
    all.merge(older_);
    return all;
  }
  void clear() { older_ = newer_ = Items(); }

 private:
  void age(Time now) {
    if (now < turned_at_ + turn_) return;
    older_ = std::exchange(newer_, Items());
    turned_at_ += turn_;
    if (now < turned_at_ + turn_) return;
    older_ = Items();
    turned_at_ = now;
  }

  Duration turn_;
  Items newer_;
  Items older_;
  Time turned_at_;
};

}  // namespace pset
