#include "cli/commands/job_sight.hpp"

#include "cli/which_run.hpp"

namespace pset::cli {

std::optional<End> end_in(const admin::Status& status) {
  return status.ending && is_part_of_a_rank(status.job) ? status.ending : status.ended;
}

Stall stall_in(const admin::Status& status) {
  if (status.job == JobId()) return {"has not begun"};
  // A joiner whose disk takes no writes gets no seat, and so no beats. It still follows the log.
  const Duration time_to_find_a_hang = status.settings.process_timeout + kLongestLook;
  if (!status.in_touch && (status.self || status.disk_error.empty()))
    return {.what = "has had no quorum", .doubt = status.self ? Duration() : time_to_find_a_hang};
  // With no member left, a supervisor that answers waits only for results to be written.
  const bool writing = !status.deserted && !(status.supervised - status.late).empty();
  if (status.ending || (writing && status.hindrance != Hindrance::kVacancy)) return {};
  switch (status.hindrance) {
    case Hindrance::kVacancy:
      return {status.declares_worlds ? "has had too few spares for any world to run"
                                     : "has had a vacant rank",
              status.hindrance};
    case Hindrance::kOnlySpares:
      return {"has had no member left", status.hindrance};
    case Hindrance::kFinished:
      return {"has not been ended, though every member has left,",
              status.hindrance,
              {},
              status.supervised.empty()};
    case Hindrance::kNone:
      break;
  }
  return {};
}

}  // namespace pset::cli
