#include "launch/policy/grace.hpp"

namespace pset::launch {

void Grace::begin(Asker asker) {
  asker_ = asker;
  elapsed_ = {};
  has_late_commit_ = false;
}

bool Grace::is_overdue() const { return asker_ == Asker::kOtherNode && elapsed_ >= limits_.usual; }

bool Grace::is_over(GraceFacts facts) const {
  if (!asker_ || elapsed_ < limits_.usual) return false;
  if (asker_ == Asker::kEnd || elapsed_ >= limits_.signalled) return true;
  return asker_ == Asker::kSignal ? facts.do_others_wait : !facts.is_saving || has_late_commit_;
}

}  // namespace pset::launch
