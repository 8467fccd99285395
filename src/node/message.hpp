// What daemons send each other.
#pragma once

#include "base/codec.hpp"

namespace pset {

struct Message {
  JobId job;  // 0 before `pset init`
  PSET_FIELDS(job)
};

}  // namespace pset
