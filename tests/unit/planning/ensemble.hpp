// A job of declared worlds, whose launchers' slots share nodes.
#pragma once

#include "directory/family.hpp"
#include "job.hpp"

namespace pset::test {

class Ensemble : public Job {
 public:
  // Rank r, and so process r + 1, is a slot on node r / `per_node`. Every world meets once.
  Ensemble(std::string_view layout, uint32_t slots, uint32_t per_node) : Job(layout) {
    for (uint32_t rank = 0; rank < slots; ++rank)
      send(Attach{.label = {0, rank}, .family = family_named(kLaunchersFamily)}, 0,
           rank / per_node);
    settle();
    for (const auto& [name, world] : directory.worlds()) arrive_all(name);
    settle();
  }

  void meet(const std::string& name) {
    arrive_all(name);
    settle();
  }
  void add_spares(uint32_t node, uint32_t count) {
    for (; count > 0; --count)
      attach({.spare = true, .family = family_named(kLaunchersFamily)}, node);
  }
  void lose(uint32_t node) {
    planner->evict_node(NodeId(node), Cause::kNodeSilent);
    settle();
  }
  // As the world's launchers do.
  Outcome finish(const std::string& name, int status = 0) {
    return ask(EndWorld{record(name).state.set, {status, "it has exited"}});
  }
  Outcome seal(const std::string& name, int64_t number) {
    const SetName world = current(name);
    return ask(MemoryCheckpoint{world, {world.version, number}, 2});
  }

  [[nodiscard]] const WorldRecord& record(const std::string& name) const {
    return directory.worlds().at(name);
  }
  // -1 while the job goes on.
  [[nodiscard]] int status() const { return directory.concluded().value_or(End{-1}).status; }

 private:
  void arrive_all(const std::string& name) {
    if (const SetPointer set = view().find(name))
      arrive(set->id, view().meetings(name) + 1, ids_of(*set));
  }
};

}  // namespace pset::test
