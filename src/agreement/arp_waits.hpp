// The nodes whose verdicts would keep the ARP wait, as they have said themselves. It only serves
// `pset status`: each verdict rests on its own witnesses.
#pragma once

#include "base/bitmap.hpp"
#include "base/codec.hpp"

namespace pset {

// Each member has the nodes that gave the ArpWait of that name.
struct ArpWaits {
  Bitmap no_link_local;
  Bitmap few_neighbours;

  void merge(const ArpWaits& other) {
    no_link_local.merge(other.no_link_local);
    few_neighbours.merge(other.few_neighbours);
  }
  PSET_FIELDS(no_link_local, few_neighbours)
};

}  // namespace pset
