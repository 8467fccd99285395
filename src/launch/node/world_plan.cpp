#include "launch/node/world_plan.hpp"

#include "base/option_values.hpp"
#include "launch/environment/linked_libraries.hpp"

namespace pset::launch {

Plan plan_for_world(const Plan& node, const WorldTerms& terms) {
  Plan plan = node;
  plan.set = terms.set;
  plan.copy = terms.copy;
  if (!terms.parameter.empty()) plan.parameter = terms.parameter;
  plan.program_name = terms.program;
  plan.programs = node.programs_for(terms);
  // --wrapped is for the command after --, which comes last.
  plan.is_wrapped = node.is_wrapped && std::ranges::all_of(plan.programs, [&](const Program& one) {
                      return one.file == node.programs.back().file;
                    });
  plan.long_pmi_lines = read_long_pmi_lines(plan.programs);
  plan.policy.is_one_of_many = true;
  plan.policy.tells_end = false;

  const WorldLimits& limits = terms.limits;
  if (plan.keep) plan.keep->limit_bytes = limits.keep.value_or(plan.keep->limit_bytes);
  plan.policy.max_crashes = limits.max_crashes.value_or(plan.policy.max_crashes);
  RetryPolicy& retries = plan.policy.retries;
  retries.limit = limits.retry_for.value_or(retries.limit);
  if (limits.restart_on)
    retries.statuses = parse_statuses(*limits.restart_on).value_or(retries.statuses);
  // The launcher's limit is for the worlds that compute, and a service may have nothing to do.
  if (terms.service) plan.watch.progress_limit = {};
  plan.watch.progress_limit = limits.progress_limit.value_or(plan.watch.progress_limit);
  plan.watch.progress_file = limits.progress_file.value_or(plan.watch.progress_file);
  return plan;
}

}  // namespace pset::launch
