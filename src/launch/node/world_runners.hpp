// The runners of one node: one for each world that has a slot there. In a job that declares no
// worlds, the one runner is there from the start, on a spare node too.
#pragma once

#include "launch/stdio/world_outputs.hpp"
#include "launch/world/world_runner.hpp"

namespace pset::launch {

class WorldRunners {
 public:
  // `output` has the launcher's own lines, and those of a job's only world. All must outlive this.
  WorldRunners(const Plan& plan, const NodeServices& node, Output& output, WorldOutputs& outputs)
      : plan_(plan), node_(node), output_(output), outputs_(outputs) {}

  [[nodiscard]] Result<WorldRunner*> add_only_world();
  // Adds runners for the declared worlds that have come to this node, until `deadline` but at least
  // one. Returns whether it has added any.
  [[nodiscard]] Result<bool> add_new_worlds(Time deadline);
  // The node has had a warning. It is also for the worlds that are waiting to run, should they come
  // here later. Some programs use these signals for other things, so it is for the worlds that
  // `pset start` has yet to start only if the allocation is about to end.
  void note_warning(int warning);
  // Removes those that are done, and reports what their outputs have lost since.
  void remove_done();

  [[nodiscard]] auto begin() const { return runners_.begin(); }
  [[nodiscard]] auto end() const { return runners_.end(); }
  [[nodiscard]] bool empty() const { return runners_.empty(); }
  // It must be one of them.
  [[nodiscard]] WorldRunner& named(const std::string& name) const;
  [[nodiscard]] bool has_one_before(WorldRunner::Step step) const;

  // Once it has been removed: the last attempt of a job's only world that was started here.
  [[nodiscard]] const World& only_world() const { return only_world_; }

 private:
  [[nodiscard]] Result<> add(const WorldTerms& terms);
  void report_services();

  const Plan& plan_;
  const NodeServices& node_;
  Output& output_;
  WorldOutputs& outputs_;
  std::vector<std::unique_ptr<WorldRunner>> runners_;
  std::set<std::string> names_;  // of the declared worlds that have one
  std::map<int, View> warned_at_;
  std::set<int> last_warnings_;  // of those, the ones that came near the allocation's end
  World only_world_;
};

}  // namespace pset::launch
