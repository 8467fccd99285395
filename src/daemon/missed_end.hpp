// Finds out that the job may have ended while this node was out of touch, and that nobody is left
// to say so. That looks just like a crash of the other daemons, so it ends waits, and nothing else.
#pragma once

#include "node/node.hpp"
#include "wire/port_survey.hpp"

namespace pset {

class MissedEnd {
 public:
  explicit MissedEnd(const std::optional<Identity>& self) : self_(self) {}

  // True about once a second while that holds. It asks other nodes only if `anyone_waits`.
  [[nodiscard]] bool look(Time now, const Node& node, bool anyone_waits);

 private:
  std::optional<Identity> self_;  // by which to tell the next job's daemons from this one's
  std::unique_ptr<PortSurvey> survey_;
  Time next_look_;
  Time survey_from_ = kNever;
  Time accounted_until_;  // the job can't have ended unheard before then
  uint32_t lonely_looks_ = 0;
};

}  // namespace pset
