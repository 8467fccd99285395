#include "plan/generate.hpp"

#include "plan/generate_events.hpp"

namespace pset::drill {
namespace {

using Words = std::vector<std::string_view>;

constexpr double kLeastNodes = 5;
constexpr double kMostNodes = 240;  // leaves room for joiners

ClusterSpec draw_cluster(Random& random) {
  const uint32_t total =
      std::lround(kLeastNodes * std::pow(kMostNodes / kLeastNodes, random.unit()));
  ClusterSpec cluster;
  cluster.spare_nodes = random.chance(0.1) ? 0 : random.between(1, total * 2 / 5);
  cluster.nodes = total - cluster.spare_nodes;
  cluster.processes_per_node = random.pick(std::vector<uint32_t>{2, 2, 4, 4, 8, 16});
  cluster.nodes_per_rack = random.between(1, std::max(total / 5, 1U));
  return cluster;
}

std::string draw_sets(Random& random, const ClusterSpec& cluster) {
  std::string text;
  const uint64_t ocean = random.between(30, 50);
  const uint64_t coupler = random.between(5, 20);
  for (const auto& [name, percent] :
       {std::pair{"ocean", ocean}, {"atmosphere", 100 - ocean - coupler}, {"coupler", coupler}}) {
    const auto layout = random.pick(Words{"block", "block", "striped", "random"});
    const bool shrinks = name == std::string_view("coupler") && random.chance(0.3);
    text += fmt::format("\n[[set]]\nname = \"{}\"\nshare = {}\nlayout = \"{}\"\n{}", name,
                        static_cast<double>(percent) / 100, layout,
                        shrinks ? "on_failure = \"shrink\"\n" : "");
  }
  const uint64_t sample = random.between(1, std::min(cluster.working_processes() / 2, 64U));
  const uint64_t copies = random.between(1, 12);
  text += fmt::format("\n[[set]]\nname = \"io\"\nsample = {}\ncopies = {}\non_failure = \"{}\"\n",
                      sample, copies, random.pick(Words{"replace", "shrink"}));
  text += "\n[[set]]\nname = \"coupled\"\nunion = [\"coupler\", \"ocean\", \"atmosphere\"]\n";
  text += "\n[[set]]\nname = \"output\"\nunion = [\"io.0\", \"coupled\"]\n";
  const auto groups =
      random.pick(Words{R"(["coupled"])", R"(["ocean", "coupled"])", R"(["ocean", "atmosphere"])",
                        R"(["output"])", "[\"ocean\"]\n\n[[rebuild]]\nsets = [\"atmosphere\"]"});
  return text + fmt::format("\n[[rebuild]]\nsets = {}\n", groups);
}

std::string draw_loads(Random& random) {
  std::string text;
  for (const auto& [op, most] : {std::pair{"latest", 400},
                                 {"exact", 400},
                                 {"list", 50},
                                 {"change", 20},
                                 {"create_delete", 20}}) {
    const uint64_t rate = random.between(most / 4, most);
    text += fmt::format("\n[[load]]\nop = \"{}\"\nrate_per_s = {}\nzipf = {:.1f}\n", op, rate,
                        0.8 + random.unit());
  }
  return text;
}

}  // namespace

std::string generate_scenario(uint64_t seed) {
  Random random = Random(seed).stream("generate");
  const ClusterSpec cluster = draw_cluster(random);
  std::string text = fmt::format(
      "name = \"random-{0}\"\nseed = {0}\nduration_s = 15\n\n"
      "[cluster]\nnodes = {1}\nspare_nodes = {2}\nprocesses_per_node = {3}\nnodes_per_rack = {4}\n"
      "process_timeout_s = 2\n",
      seed, cluster.nodes, cluster.spare_nodes, cluster.processes_per_node, cluster.nodes_per_rack);
  text += draw_sets(random, cluster);
  text += draw_loads(random);
  text += generate_events(random, cluster);
  return text + "\n[expect]\nagreed_within_s = 10\n";
}

}  // namespace pset::drill
