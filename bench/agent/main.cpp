// pset-bench-agent, which bench/run starts on its own machine. It reads a Setup and then Steps as
// lines of JSON, and answers each Step with its Outcome, or with an error.
#include <iostream>
#include <nlohmann/json.hpp>

#include "agent/crew.hpp"

namespace pset::bench {

NLOHMANN_JSON_SERIALIZE_ENUM(Role, {{Role::kNode, "node"},
                                    {Role::kAuthor, "author"},
                                    {Role::kVictim, "victim"},
                                    {Role::kSpare, "spare"}})
NLOHMANN_JSON_SERIALIZE_ENUM(Action, {{Action::kPrepare, "prepare"},
                                      {Action::kPublish, "publish"},
                                      {Action::kRebuild, "rebuild"},
                                      {Action::kLatest, "latest"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Part, role, number, directory)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Endpoint, ip, port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Setup, system, nodes, ranks, servers, parts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Step, action, start, news, crash, readers, author, leader,
                                   silence, leader_pid, absent)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Outcome, began, finished, digest, late)

}  // namespace pset::bench

int main() {
  using nlohmann::json;
  using namespace pset::bench;
  try {
    std::string line;
    std::getline(std::cin, line);
    Crew crew(json::parse(line).get<Setup>());
    while (std::getline(std::cin, line)) {
      std::cout << json(crew.play(json::parse(line).get<Step>())) << std::endl;
    }
    return 0;
  } catch (const std::exception& error) {
    std::cout << json{{"error", error.what()}} << std::endl;
    return 1;
  }
}
