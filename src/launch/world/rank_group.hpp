// A node's part of one world after another: its ranks, their wire-up and their files.
#pragma once

#include <deque>
#include <memory>

#include "base/running_timer.hpp"
#include "launch/environment/shm_folder.hpp"
#include "launch/pmi/wire_up.hpp"
#include "launch/policy/options.hpp"
#include "launch/policy/signal_requests.hpp"
#include "launch/stdio/input_replay.hpp"
#include "launch/stdio/output.hpp"
#include "launch/stdio/world_files.hpp"
#include "launch/world/departed_ranks.hpp"
#include "launch/world/hung_lookup.hpp"
#include "launch/world/memory_checkpoints.hpp"
#include "launch/world/ranks.hpp"

namespace pset::launch {

class Crew {
 public:
  Crew(const Plan& plan, Scratch& scratch, Output& output, const InputSource& input,
       Leavers& leavers, std::deque<Event>& events, NodeKeeper* node_keeper);

  // `world` must stay as it is until RanksGone, which always follows. No rank starts before
  // release(). `last_status` is that of StartRanks.
  void start(const World& world, const Descriptor& world_file, int last_status);
  void release(ReleaseRanks how);
  // The end of the lease, for all that the last world has started.
  void run_until(Time until);
  // `latest` is the number of the world that is running or is to come, wherever that is.
  void signal(int signal, uint64_t latest, Time sent_to_all = {});
  // From now on, warn() heeds what is asked of that world.
  void expect_warnings(const World& world) { asked_.begin(world); }
  // Passes on what `pset signal` has asked. Call it just after serve().
  void warn(const WorldState& state);
  // As Ranks::program_of().
  [[nodiscard]] pid_t program_of(size_t position) const;
  // A file that one of the ranks has locked, and that other nodes may have too.
  [[nodiscard]] std::optional<std::string> locked_file() const;
  // Those that `spared` names, by position, go to the Leavers.
  void kill(Time now, std::map<size_t, std::string> spared);
  // If our last world has been replaced, what has detached from its ranks is killed.
  void note_latest_world(uint64_t latest);
  // No world will follow, so what has detached from the last one's ranks may outlive us.
  void spare_detached();
  // As Ranks::doubt(), of the last world unless that has been replaced.
  [[nodiscard]] std::string_view doubt() const { return last_ranks_ ? last_ranks_->doubt() : ""; }
  // Of the present ranks, or else of the last: see Ranks::has_exit_with().
  [[nodiscard]] bool has_exit_with(int status) const {
    return present_ ? present_->ranks.has_exit_with(status)
                    : last_ranks_ && last_ranks_->has_exit_with(status);
  }
  // As in Ranks.
  [[nodiscard]] bool ignore_sigterm(Time since) const {
    return present_ && !plan_.in_place && present_->ranks.ignore_sigterm(since);
  }
  [[nodiscard]] uint64_t bytes_written() const {
    return present_ ? present_->ranks.bytes_written() : 0;
  }
  // The warnings that this launcher has had, and still owes to the present ranks or to later ones.
  [[nodiscard]] const std::map<int, uint64_t>& warnings() const { return warnings_; }
  // While this is on, the failure of a rank that has sealed is reported only after the commit.
  void await_seals(bool awaits) { awaits_seals_ = awaits; }
  [[nodiscard]] bool holds_back_an_exit() const { return present_ && !present_->exits.empty(); }
  // It grows as the ranks write the files that they are going to seal.
  [[nodiscard]] uint64_t size_of_next_checkpoint() const;
  // For how long no further rank has started, though it waited only for this node's own work.
  [[nodiscard]] Duration start_delay() const { return present_ ? present_->delay : Duration(); }
  [[nodiscard]] WireUp::Wait wait_for_peers() const {
    return present_ ? present_->wire_up.wait_for_peers() : WireUp::Wait::kNone;
  }
  [[nodiscard]] bool is_deserted() const { return present_ && present_->wire_up.is_deserted(); }
  // Most other nodes have waited in MPI_Init for --init-limit. From now on any process that hangs
  // on a file counts as a delay of the start, if its rank has yet to call MPI_Init.
  void note_awaited();
  // Null without --keep.
  [[nodiscard]] Keeper* keeper() { return keep_.get(); }

  void watch(Poller& poller);
  // Moves on, and reports what has happened. It starts no rank after `start_until`. While the job
  // may be under `pset hold`, a stopped rank is no failure.
  void serve(Time now, Time start_until, bool may_be_held);
  // Some of the node's files in /dev/shm had been removed.
  void note_damage(Scratch::Damage damage);
  // Does what can wait until nothing else is to be done: clears up, and readies the next world.
  void tidy();
  // No rank will start any more, and the launcher stays: removes the folders that are left.
  void clear_up();
  // From start() until RanksGone.
  [[nodiscard]] bool has_ranks() const { return present_.has_value(); }
  // The same, but only until kill().
  [[nodiscard]] bool has_living_ranks() const {
    return present_ && present_->kill_all_at == kNever;
  }
  [[nodiscard]] Duration longest_wait(Time now) const;

 private:
  // What is made for a world before it is known.
  struct Kit {
    std::filesystem::path folder;
    std::unique_ptr<Helper> warden;
    std::unique_ptr<Permit> permit;
    std::unique_ptr<Helper> pmix;
    Reports reports;
  };
  struct Part {
    const World& world;
    std::filesystem::path folder;
    Ranks ranks;
    WireUp wire_up;
    WorldFiles files;
    Input::Pointer input;
    std::string working_folder;  // empty for the launcher's
    bool lacks_files = false;    // those of `files` could not be opened
    bool held = true;
    bool starting = true;  // more ranks are to be started
    bool stopped = false;
    Time started;
    Time looked;
    size_t steps = 0;  // of the start, at the last serve()
    Duration delay{};
    ExecWatch execs;
    Time kill_all_at = kNever;
    std::map<size_t, std::string> spared;
    std::vector<Ranks::Ended> exits;  // that are not yet reported
    bool has_failed_start = false;    // a rank has exited with 126 or 127
    bool is_awaited = false;          // see note_awaited()

    [[nodiscard]] bool is_ready() const {
      return wire_up.is_ready() && !files.is_opening() && (!input || input->is_ready());
    }
  };

  [[nodiscard]] Result<Kit> make_kit();
  // Null if the ranks need none.
  [[nodiscard]] Result<std::unique_ptr<Helper>> make_pmix(
      const std::filesystem::path& folder) const;
  [[nodiscard]] Result<Kit> take_kit();
  [[nodiscard]] Result<> write_files(const World& world, const Descriptor& world_file,
                                     const std::filesystem::path& folder);
  [[nodiscard]] Result<Input::Pointer> open_shared_input(const World& world) const;
  void take_files(Time now);
  [[nodiscard]] Ranks make_ranks(Kit& kit, const World& world);
  [[nodiscard]] bool awaits_commit(const Ranks::Ended& ended) const;
  void report(const Ranks::Ended& ended, Time now);
  void remove_litter();
  void start_next_rank(Time now);
  [[nodiscard]] Result<> start_rank(size_t position);
  void count_delay(Time now);
  [[nodiscard]] bool is_start_stuck(Time now);
  [[nodiscard]] bool lacks_program_file() const;
  void look(Time now, bool may_be_held);
  [[nodiscard]] Time next_look() const;
  [[nodiscard]] bool have_ranks_run() const;

  const Plan& plan_;
  Scratch& scratch_;
  Output& output_;
  const InputSource& input_;
  Leavers& leavers_;
  std::deque<Event>& events_;
  std::unique_ptr<Keeper> keep_;
  std::optional<Kit> next_;
  std::optional<Part> present_;
  std::optional<Ranks> last_ranks_;  // for what has detached from them
  // Other nodes may still be in its last fence, which a restarted daemon must be given again.
  std::optional<fence::Client> last_fence_;
  std::vector<std::filesystem::path> litter_;
  std::map<int, uint64_t> warnings_;  // since our last world began; for which world each was
  uint64_t next_world_ = 0;           // the number after that of our last
  AskedWarnings asked_;
  std::set<SlotWarning> owed_;  // of those, the ones that may not have been given
  Time leased_until_;
  RunningTimer timer_;
  std::string pmix_library_;
  bool awaits_seals_ = true;
  bool spoke_pmi_ = false;  // some world has, so later ones need no PMIx server
};

}  // namespace pset::launch
