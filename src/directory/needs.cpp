#include "directory/needs.hpp"

namespace pset {

bool Need::is_met_by(const Directory& directory, ProcessId spare) const {
  const Need own = need_of(directory, spare, PSET_REPAIR_REPLACE_LAUNCH);
  return (!family || family == own.family) && (!launch || launch == own.launch);
}

Need need_of(const Directory& directory, ProcessId member, pset_repair repair) {
  const std::optional<ProcessRecord> record = directory.process(member);
  Need need;
  if (record) need.family = directory.family_of(member);
  if (repair == PSET_REPAIR_REPLACE_LAUNCH) need.launch = record ? record->label.launch : 0;
  return need;
}

}  // namespace pset
