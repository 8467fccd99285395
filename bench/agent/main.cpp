// pset-bench-agent, which bench/run starts on its own machine. It reads lines of JSON: a Setup, and
// then Parts to add and Steps to play. It answers each Step with its Outcome, or with an error.
// Parts come singly, since an agent that inherits a heap full of holes pays for it in page faults.
#include <iostream>
#include <nlohmann/json.hpp>

#include "agent/crew.hpp"

namespace pset::bench {

NLOHMANN_JSON_SERIALIZE_ENUM(Role, {{Role::kNode, "node"},
                                    {Role::kAuthor, "author"},
                                    {Role::kReader, "reader"},
                                    {Role::kVictim, "victim"},
                                    {Role::kSpare, "spare"}})
NLOHMANN_JSON_SERIALIZE_ENUM(Action, {{Action::kPrepare, "prepare"},
                                      {Action::kPublish, "publish"},
                                      {Action::kRebuild, "rebuild"},
                                      {Action::kLatest, "latest"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Part, role, number, node, directory, first_rank, ranks)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Endpoint, ip, port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Setup, system, nodes, ranks, reads_per_s, servers)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Step, action, start, news, crash, dead_rank, readers, author,
                                   leader, silence, awaits_view, leased, server_pid, absent, lost)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Outcome, began, finished, digest, late, reads)

}  // namespace pset::bench

int main() {
  using nlohmann::json;
  using namespace pset::bench;
  try {
    std::string line;
    std::getline(std::cin, line);
    Crew crew(json::parse(line).get<Setup>());
    while (std::getline(std::cin, line)) {
      const json order = json::parse(line);
      if (order.contains("role")) {
        crew.recruit(order.get<Part>());
      } else {
        std::cout << json(crew.play(order.get<Step>())) << std::endl;
      }
    }
    return 0;
  } catch (const std::exception& error) {
    std::cout << json{{"error", error.what()}} << std::endl;
    return 1;
  }
}
