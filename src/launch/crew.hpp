// A node's part of one world after another: its ranks, their wire-up and their files.
#pragma once

#include <deque>
#include <memory>

#include "launch/plan.hpp"
#include "launch/ranks.hpp"
#include "launch/relay.hpp"
#include "launch/scratch.hpp"
#include "launch/wire_up.hpp"

namespace pset::launch {

class Crew {
 public:
  Crew(const Plan& plan, Scratch& scratch, Relay& relay, std::deque<Event>& events);

  // Both must stay as they are until RanksGone, which always follows.
  void start(const World& world, const Descriptor& world_file);
  void signal(int signal);
  void kill(Time now);

  void watch(Poller& poller);
  // Moves on, and reports what has happened.
  void serve(Time now);
  // Does what can wait until nothing else is to be done: clears up, and readies the next world.
  void tidy();
  [[nodiscard]] Duration longest_wait(Time now) const;

 private:
  // What is made for a world before it is known.
  struct Kit {
    std::filesystem::path folder;
    std::unique_ptr<PmixHelper> helper;
  };
  struct Part {
    const World& world;
    const Descriptor& world_file;
    std::filesystem::path folder;
    std::optional<WireUp> wire_up;
    bool unstarted = true;  // the ranks wait for the PMIx server
    bool stopped = false;
    Time started;
    Time looked;
    Time kill_all_at = kNever;
  };

  void prepare();
  void start_ranks(Time now);
  [[nodiscard]] Result<> start_rank(size_t position);
  void look(Time now);
  [[nodiscard]] Time next_look() const;
  [[nodiscard]] bool is_held() const;

  const Plan& plan_;
  Scratch& scratch_;
  Relay& relay_;
  std::deque<Event>& events_;
  Ranks ranks_;
  std::optional<Kit> next_;
  std::optional<Part> present_;
  std::vector<std::filesystem::path> litter_;
  std::string pmix_library_;
  bool spoke_pmi_ = false;  // some world has, so later ones need no PMIx server
};

}  // namespace pset::launch
