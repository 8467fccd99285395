// What a frame's tag covers in place of its body. It is the same on all of a job's links, so a
// daemon that passes a body on need not read it again.
//
// It is a universal hash under a key that never changes. That is sound only while no digest is
// disclosed, so never send or log one.
#pragma once

#include <array>
#include <string_view>

#include "wire/key.hpp"

namespace pset {

using Digest = std::array<unsigned char, 16>;

// A key of its own for each use of the job's key outside the links.
[[nodiscard]] Key key_for(std::string_view purpose, const Key& job_key);

class Digester {
 public:
  explicit Digester(const Key& job_key);
  [[nodiscard]] Digest operator()(std::string_view body) const;

 private:
  Key short_key_;
  Key long_key_;
};

}  // namespace pset
