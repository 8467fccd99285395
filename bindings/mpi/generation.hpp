// The communicators of one meeting, from their creation until they are revoked.
#pragma once

#include <mpi.h>

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <string>
#include <unordered_map>
#include <unordered_set>

#include "creation.hpp"
#include "deadline.hpp"
#include "open_mpi.hpp"
#include "pset.hpp"

namespace pset::mpi {

// Thread-safe. A communicator that a fault has touched is never freed: Open MPI would give its
// number to a new one, which a late message could then reach.
class Generation : public std::enable_shared_from_this<Generation> {
 public:
  // kFinalized: all members have come, but one of them has run MPI_Finalize's callbacks.
  enum class Phase { kCreating, kReady, kFinalized, kFailed, kRevoked };

  // Takes the name of the set that has met, and its members' ranks in MPI_COMM_WORLD. The process
  // must last until release().
  Generation(Process& process, std::string whole, std::vector<int> members)
      : process_(process), whole_(std::move(whole)), members_(std::move(members)) {
    ++unrevoked_;
  }

  // Whether any handle of this process has communicators that are in use.
  static bool is_any_unrevoked() { return unrevoked_ > 0; }

  static bool is_thread_creating();

  // Once, after MPI_Init.
  static void prepare_mpi();

  // Creates on a thread of its own, which is left behind if a member's death blocks it for good.
  // The last blueprint is for the library's own communicator, of all the meeting's members.
  void start(std::vector<Blueprint> blueprints);

  // Waits until the phase is not kCreating, or the deadline.
  Phase await(Clock::time_point deadline);
  // Ends the creation, and makes this process's calls on the communicators fail.
  void revoke();
  bool is_revoked() const { return phase_ == Phase::kRevoked; }
  // Its handle goes to the next meeting, or is closed.
  void release() {
    revoke();
    is_released_ = true;
  }
  // The job has ended, or this process is out of it.
  void mark_as_last() { is_last_ = true; }
  // Whether the program is past its work on this generation: it has gone on to a rebuild, closed
  // its handle or left, or the job has ended with 0. This may wait for the daemon's answer.
  bool is_work_over();
  // Whether it is revoked, and the other members wait for this process to come to a rebuild. That
  // takes the daemon's word, for which the watcher asks only once this has been called.
  bool is_rebuild_due() {
    if (!is_revoked() || is_released_ || is_last_) return false;
    is_in_question_ = true;
    return is_awaited_;
  }
  bool is_rebuild_in_question() const { return is_in_question_ && !is_last_; }
  void set_awaited(bool is_awaited) { is_awaited_ = is_awaited; }
  // Whether a rebuild on that set takes its place: by its own handle, or after that was closed.
  bool is_succeeded_on(const std::string& whole) const { return is_released_ && whole == whole_; }

  std::vector<MPI_Comm> comms();  // once kReady: one for each blueprint but the last
  int error();                    // once kFailed: MPI's code

  // Whether a fault may have made one of this process's MPI calls fail.
  bool is_damaged() { return phase_ != Phase::kReady || has_lost_member(); }
  // Until the revocation: whether a member is dead to this process's MPI.
  bool has_lost_member();
  // Until the revocation, the calling thread leaves all polling to the others.
  void stand_by() const;
  // Runs a part of a creation on a thread of its own, which is left behind at a revocation.
  std::optional<int> attempt(const Step& step);
  // Takes in a communicator that the program has derived; all its members call this together. Empty
  // if this process is not in it, or if it reaches beyond the meeting's members. An MPI error
  // means that some member may lack it.
  std::optional<int> adopt(MPI_Comm derived);
  // The program has freed it. It may have done so on its way to a rebuild, with messages still to
  // come, so it is kept for now, and revoked with the rest.
  void disown(MPI_Comm comm);
  // For when the program goes on with this generation: lets go of those that it has freed and that
  // have no open request, so that they can really be freed. None after a fault.
  std::vector<MPI_Comm> take_idle();

 private:
  void create(const std::vector<Blueprint>& blueprints);
  int add(Creator& creator, const Blueprint& blueprint, bool is_last);  // MPI's code

  static inline std::atomic<int> unrevoked_ = 0;

  Process& process_;
  const std::string whole_;
  std::atomic<bool> is_released_ = false;
  std::atomic<bool> is_last_ = false;
  std::atomic<bool> is_in_question_ = false;
  std::atomic<bool> is_awaited_ = false;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::atomic<Phase> phase_ = Phase::kCreating;  // changed under the mutex
  std::vector<MPI_Comm> comms_;                  // unchanged once kReady
  std::unordered_map<MPI_Comm, int> derived_;    // with their references when they were new
  std::unordered_set<MPI_Comm> kept_;
  std::vector<int> members_;
  size_t harmless_failures_ = 0;  // the first so many of failed_ranks() are no members
  int error_ = MPI_SUCCESS;
  int has_any_finalized_ = 0;  // the creating thread's
};

}  // namespace pset::mpi
