// The Output of each world that has ranks on this node. Each has its own thread and counts, so one
// world's lines are no progress for another, and a file that hangs holds up only its own world.
#pragma once

#include <list>
#include <set>

#include "launch/policy/options.hpp"
#include "launch/stdio/output.hpp"

namespace pset::launch {

class WorldOutputs {
 public:
  // `lock` is as for Output::open(), and must stay open.
  explicit WorldOutputs(int lock) : lock_(lock) {}

  // For the plan's world. The result lasts until close() or finish().
  [[nodiscard]] Result<Output*> open(const Plan& plan);
  // None of its ranks may be left. It does not wait: the rest is written in the background.
  void close(Output& output);

  // As Output's, for all worlds, the closed ones too.
  [[nodiscard]] std::string loss();
  // The worlds that have had a loss, as of the last loss().
  [[nodiscard]] const std::set<std::string>& lossy_worlds() const { return lossy_worlds_; }
  [[nodiscard]] bool is_drained();
  // False if some output was given up. That one is never freed, since its thread still needs it.
  bool finish(Duration limit);

 private:
  struct Entry {
    Descriptor lock;  // flock() excludes only those who have opened the file separately
    std::unique_ptr<Output> output;
  };

  [[nodiscard]] Result<Descriptor> open_lock();
  void drop_finished();
  void note_loss_of(const Output& output);

  int lock_;
  Descriptor own_lock_;  // if no other launcher shares our output
  std::list<Entry> entries_;
  std::string loss_;  // the first of those that have been dropped
  std::set<std::string> lossy_worlds_;
};

}  // namespace pset::launch
