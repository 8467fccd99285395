// What the record itself shows about there being a quorum.
#pragma once

#include "check/periods.hpp"

namespace pset::drill {

class Service {
 public:
  explicit Service(const History& history);

  // Whether a quorum was surely at work at or after `time`, despite all of these faults.
  [[nodiscard]] bool outlasted(const std::vector<const Fault*>& faults, Nanos time) const;

 private:
  // A quorum said yes within each. In order of both their beginnings and their ends.
  std::vector<Period> proofs_;
};

}  // namespace pset::drill
