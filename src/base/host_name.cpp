#include "base/host_name.hpp"

namespace pset {

bool is_numeric(std::string_view name) {
  return name.find_first_not_of("0123456789.") == std::string_view::npos;
}

std::string lowered(std::string name) {
  for (char& letter : name) {
    if (letter >= 'A' && letter <= 'Z') letter += 'a' - 'A';
  }
  return name;
}

std::string without_port(const std::string& name) { return name.substr(0, name.find(':')); }

std::string without_domain(const std::string& name) {
  const std::string machine = without_port(name);
  if (is_numeric(machine)) return name;
  return machine.substr(0, machine.find('.')) + name.substr(machine.size());
}

bool is_same_host(const std::string& one, const std::string& other) {
  if (one.size() > other.size()) return is_same_host(other, one);
  return lowered(one) == lowered(one.size() == other.size() ? other : without_domain(other));
}

}  // namespace pset
