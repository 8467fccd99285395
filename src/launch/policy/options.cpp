#include "launch/policy/options.hpp"

namespace pset::launch {

std::vector<Program> Plan::programs_for(const WorldTerms& terms) const {
  const auto parts = parts_of_worlds.find(terms.set);
  std::vector<Program> chosen;
  for (const Program& program : programs) {
    const bool fits = program.set.empty() || program.set == terms.set || program.set == terms.group;
    const bool is_for_all = terms.program.empty() ? fits : program.set == terms.program;
    if (is_for_all) {
      chosen.push_back({"", program.arguments, program.file});
      break;
    }
    if (terms.program.empty() && parts != parts_of_worlds.end() &&
        parts->second.contains(program.set))
      chosen.push_back(program);
  }
  return chosen;
}

}  // namespace pset::launch
