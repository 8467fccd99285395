#include "directory/needs.hpp"

namespace pset {

Kind kind_of(const Directory& directory, ProcessId process) {
  return {directory.process(process).value_or(ProcessRecord()).label.launch,
          directory.family_of(process)};
}

Need need_of(const Directory& directory, ProcessId member, bool same_launch) {
  const auto [launch, family] = kind_of(directory, member);
  Need need;
  if (same_launch) need.launch = launch;
  need.some_family = directory.has_died_out(family);
  if (!need.some_family && directory.process(member)) need.family = family;
  return need;
}

}  // namespace pset
