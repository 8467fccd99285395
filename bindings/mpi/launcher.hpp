// What a rank and its launcher tell each other.
#pragma once

#include <cstdint>
#include <optional>

#include "local/rank_board.hpp"
#include "pset.hpp"

namespace pset::mpi {

// Before any thread is started, since adding a variable may move the environment under its readers.
void join_launcher();

// Tells the launcher where one handle is. It kills a rank that keeps a place which the set has
// taken away, or that stays away from a rebuild for too long.
class Whereabouts {
 public:
  // Throws Refusal if the launcher could not guard that set's places.
  explicit Whereabouts(const std::string& whole);
  ~Whereabouts();
  Whereabouts(const Whereabouts&) = delete;
  Whereabouts& operator=(const Whereabouts&) = delete;

  void enter_rebuild();
  void take_place(const View& view);
  void fail_rebuild();

 private:
  HeldPlace* place_ = nullptr;
};

// For how long a connection to a member may go unanswered. Nothing if the launcher is hidden.
std::optional<Timeout> silence_limit();
// By `pset hold`, under which a member may be silent for any time.
bool are_evictions_held();
// The rank can't come to its rebuild yet, since a transfer that it waits for is still moving, or
// may yet move at TCP's next try.
void report_moving_transfer();
// Whether the node's files in /dev/shm have been removed since this rank began.
bool has_lost_files();

// Sets the variables that name a world, for the program's files and for `pset checkpoint`.
void export_world(uint64_t job, const Set& whole);

bool keeps_checkpoints_of(const std::string& whole);
// Turns $PSET_KEEP to this rank's folder in the world that has met, and returns the number of the
// checkpoint there, or PSET_NO_VALUE. Nothing while the launchers are still restoring that.
std::optional<int64_t> enter_keep_folder(const Set& whole, uint32_t rank);

}  // namespace pset::mpi
