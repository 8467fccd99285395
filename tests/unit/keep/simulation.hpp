// A job's keep::Machines under seeded faults, with a model of the log, the fences, the ranks and
// each node's memory. A part's bytes are their checksum, which is unique to that part.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/draws.hpp"
#include "keep/machine.hpp"

namespace pset::keep {

class Simulation {
 public:
  struct Shape {
    uint32_t nodes = 4;
    uint32_t slots = 2;
    uint32_t rack_size = 0;  // 0 for no racks
  };
  struct Tally {
    uint64_t commits = 0;
    uint64_t drops = 0;
    uint64_t losses = 0;
    uint64_t restores = 0;
    uint64_t fetches = 0;
    uint64_t copies_again = 0;  // of a checkpoint that an earlier world has sealed
    uint64_t skips = 0;
    uint64_t swaps = 0;
    size_t most_given_bytes = 0;  // by one node to one fence
    size_t most_parts = 0;        // on one node
    size_t most_messages = 0;     // sent by one node in one world
  };

  Simulation(uint64_t seed, Shape shape);

  // The chance that a message is lost, a copy fails, a rank misses a checkpoint, and so on.
  double flakiness = 0;

  void run_for(Duration time);
  // Until the slowest rank has got beyond where the fastest is now; false if that takes longer
  // than its steps do.
  [[nodiscard]] bool run_until_caught_up();
  // These end the world, and begin the next. A new node takes the ranks of each that is lost.
  void restart() { begin_world(); }
  void replace(const std::vector<uint32_t>& places);
  // The same, but their launchers live on outside the world.
  void drain(const std::vector<uint32_t>& places);
  // One of those, a node that wakes, a change of size, or damage to a part.
  void strike();

  // These nodes take no copy. They are numbered in the order in which they come.
  std::set<uint32_t> full;

  [[nodiscard]] const Tally& tally() const { return tally_; }

 private:
  struct Node {
    std::string rack;
    std::map<Part, Checksum> memory;
    std::set<Part> found_damaged;  // in sending them, so it lists them no more
    std::unique_ptr<Machine> machine;
    size_t fences = 0;
    size_t messages = 0;
    bool alive = true;
  };

  uint32_t add_node();
  void begin_world();
  [[nodiscard]] bool is_restorable() const;
  [[nodiscard]] bool flakes() { return draws_.unit() < flakiness; }
  // Neither runs once the world is over.
  void later(Duration most, const std::function<void()>& action);
  void tell(uint32_t node, const std::function<void(Machine&)>& event);
  void flush(uint32_t node);
  void run_rank(uint32_t node, uint32_t rank);
  [[nodiscard]] Result<Checksum> carry(uint32_t from, uint32_t to, const Part& part);

  void on(uint32_t node, const Give& give);
  void on(uint32_t node, const Verify& verify);
  void on(uint32_t node, const Fetch& fetch);
  void on(uint32_t node, const Survey& survey);
  void on(uint32_t node, const Ask& ask);
  void on(uint32_t node, const GiveWay& give_way);
  void on(uint32_t node, const Copy& copy);
  void on(uint32_t node, const Record& record);
  void on(uint32_t node, const Send& send);
  void on(uint32_t node, const Drop& drop);
  void on(uint32_t node, const StartRanks& start);
  void on(uint32_t node, const Seal& seal);
  void on(uint32_t node, const Skip& skip);
  void on(uint32_t node, const Committed& committed);
  void on(uint32_t /*node*/, const Say& /*say*/) {}

  Draws draws_;
  Shape shape_;
  std::vector<Node> nodes_;       // by address
  std::vector<uint32_t> places_;  // the nodes of the world, in rank order
  Version version_;
  Duration now_{};
  std::multimap<Duration, std::function<void()>> agenda_;
  std::optional<MemoryCheckpoint> log_;
  Tally tally_;

  // Of the present world.
  std::vector<std::vector<std::string>> fences_;
  std::optional<CheckpointId> due_;  // what it must restore, unless the next is set
  bool last_copy_damaged_ = false;
  std::map<Part, std::set<uint32_t>> holders_;
  std::set<std::optional<CheckpointId>> restored_;
  std::vector<int64_t> steps_;  // by rank
};

}  // namespace pset::keep
