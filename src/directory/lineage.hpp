// Which unions follow which sets.
#pragma once

#include <set>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

namespace pset {

// The unions' names must outlive it.
struct Lineage {
  std::set<std::string_view> unions;
  std::unordered_map<std::string, std::vector<std::string_view>> followers;  // by parent

  void add_union(std::string_view name, const std::vector<std::string>& parents) {
    unions.insert(name);
    for (const std::string& parent : parents) followers[parent].push_back(name);
  }
};

}  // namespace pset
