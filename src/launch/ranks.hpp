// The processes of a node's ranks in one world, and all that they start. They live below a warden.
#pragma once

#include <functional>
#include <set>
#include <vector>

#include "base/ids.hpp"
#include "launch/filters.hpp"
#include "launch/warden.hpp"

namespace pset::launch {

class Ranks {
 public:
  struct Exited {
    size_t position = 0;  // in the order of starting
    Exit exit;
    bool loaded_mpi = false;
    Duration ago{};     // its MPI program died, if that is a wrapper's child
    bool told = true;   // or else the wrapper was killed before it had passed on a status
    std::string error;  // why it never started
  };
  struct Look {
    size_t position = 0;
    Duration stopped_for{};  // some process of it, without a break
    Duration loaded_for{};   // with an MPI library, without a break
    bool cut_off = false;    // that library can't find us
  };

  explicit Ranks(std::unique_ptr<Helper> warden) : warden_(std::move(warden)) {}

  // Never waits for the program's file. One rank starts at a time.
  [[nodiscard]] Result<> start(const Command& command);
  [[nodiscard]] bool is_starting() const { return starting_; }
  [[nodiscard]] size_t size() const { return ranks_.size(); }
  // SIGSTOP and SIGCONT go to all that ranks have started, a warning to its audience, and any other
  // to each rank's process groups.
  void signal(int signal);
  // Each rank gets it once it has a handler, since it may only just have started.
  void owe(int warning);
  // Gives what is owed. Call it again and again.
  void warn_late();
  // Call it whenever a rank may have entered MPI, or left it.
  void note_in_mpi(size_t position, bool in_mpi, Time now);
  // All but those that are dying already, whose status may tell why the world ends. A wrapper whose
  // MPI program has died counts as such.
  void kill_living(Time now);
  void kill_all();

  void watch(Poller& poller);
  // Shows the warden that we run. Returns the ranks that have exited, but for those we killed.
  [[nodiscard]] std::vector<Exited> collect(Time now);
  // Whether the warden has stopped the ranks since the last call.
  [[nodiscard]] bool take_halt() { return std::exchange(halted_, false); }
  // Once every rank has exited, kills what they have left, unless that is using its grace or is a
  // filter. True when nothing is left. `input` is rank 0's, or -1.
  [[nodiscard]] bool clear(int input);
  // Only filters are left, such as a wrapper's `tee`. They end once they have passed all on.
  [[nodiscard]] bool awaits_filters() const { return awaits_filters_; }

  // Looks at each running rank, `elapsed` after the last look; for an MPI library only if `wanted`.
  [[nodiscard]] std::vector<Look> look(Duration elapsed, int input,
                                       const std::function<bool(size_t)>& wanted);

 private:
  // A wrapper's process that is between MPI_Init and MPI_Finalize. Its helpers may have an MPI
  // library too, so it has died only when all that had one at MPI_Init have.
  struct InMpi {
    std::vector<pid_t> suspects;
    Descriptor exit;  // of the last of them
    std::optional<Time> died;

    void look(Time now);
  };
  struct Rank {
    pid_t pid = 0;  // 0 unless it runs
    std::optional<InMpi> in_mpi;
    std::set<int> owed;        // warnings
    std::set<pid_t> sessions;  // its own, and those of its processes at the last look
    Filters filters;
    bool killed = false;
    bool loaded_mpi = false;  // ever
    std::optional<Duration> stopped_for;
    std::optional<Duration> loaded_for;
  };

  void hear_warden();
  void note_start(const RankStarted& started);
  void note_end(Rank& rank, Exit exit);
  void note_lost_warden();
  void signal(const Rank& rank, int signal);
  void signal_all_below(int signal);
  [[nodiscard]] bool has_grace() const;
  [[nodiscard]] bool is_spared(pid_t pid, int input);
  [[nodiscard]] bool spare_filters(int input);

  std::unique_ptr<Helper> warden_;
  std::vector<Rank> ranks_;
  bool starting_ = false;      // the last of them
  std::vector<int> missed_;    // signals that it is owed
  std::vector<pid_t> asked_;   // sessions that have been asked to exit, until they are killed
  std::vector<pid_t> strays_;  // sessions whose warden was killed
  std::vector<Exited> exits_;
  bool awaits_filters_ = false;
  bool killing_ = false;
  bool halted_ = false;
  Time woken_;  // the warden, last
};

}  // namespace pset::launch
