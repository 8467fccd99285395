#include "launch/policy/options.hpp"

namespace pset::launch {

std::vector<Program> Plan::programs_for(const WorldTerms& terms) const {
  const auto for_all = [](const Program& one) { return Program{"", one.arguments, one.file}; };
  if (!terms.program.empty()) {
    const auto named = std::ranges::find(programs, terms.program, &Program::set);
    return named == programs.end() ? std::vector<Program>() : std::vector{for_all(*named)};
  }
  const bool has_model = !terms.model.empty();
  // Its model and its own name would each give it a command.
  if (has_model && std::ranges::count(programs, terms.set, &Program::set) > 0) return {};
  const std::string& name = has_model ? terms.model : terms.set;
  const auto parts = parts_of_worlds.find(name);
  std::vector<Program> chosen;
  for (const Program& program : programs) {
    if (program.set.empty() || program.set == name || program.set == terms.group) {
      chosen.push_back(for_all(program));
      break;
    }
    if (parts == parts_of_worlds.end() || !parts->second.contains(program.set)) continue;
    if (has_model) return {};  // it has none of the sets by which its model's ranks choose
    chosen.push_back(program);
  }
  return chosen;
}

}  // namespace pset::launch
