// Where ranks are dealt to the nodes in turn, each node's run has one id in a word, and only the
// runs together fill words. This finds those words without going through the ids.
#pragma once

#include <vector>

#include "directory/run_math.hpp"

namespace pset {

struct Interleaved {
  int32_t stride = 0;  // of the runs that `words` stand for
  WordNumber first;
  std::vector<uint64_t> words;  // none if that would not pay, or if some of those runs overlap

  [[nodiscard]] bool covers(const Run& run) const { return run.stride == stride && !words.empty(); }
};

[[nodiscard]] Interleaved interleave(const Runs& runs);

}  // namespace pset
