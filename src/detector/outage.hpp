// What the winner of an election knows of its predecessor.
#pragma once

#include "base/ids.hpp"

namespace pset {

// The node's kernel was silent `at` a time when this daemon reached a majority.
struct Outage {
  NodeId node;
  Time at;
  bool aside = false;  // it was silent on a side path too
};

}  // namespace pset
