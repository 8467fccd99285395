// A launcher's slots, each of which is attached to the job. A slot is the member, so a rank's exit
// uses up no spare. A slot that is evicted comes back as a spare.
//
// The pool brings each slot to a meeting, and lends it to the world that has met. It has the slot
// back when that world arrives again, which it does only once its last rank is gone. So a slot that
// another world has been given meanwhile comes to that world's meeting only then.
#pragma once

#include <vector>

#include "launch/membership/job_observer.hpp"
#include "launch/membership/slot_lease.hpp"

namespace pset::launch {

class SlotPool {
 public:
  struct Meeting {
    std::unique_ptr<OwnedResult> result;
    std::vector<uint32_t> slot_ids;  // the process of each of the node's slots
  };

  SlotPool(const Plan& plan, JobObserver& job) : plan_(plan), job_(job) {}
  SlotPool(const SlotPool&) = delete;
  SlotPool& operator=(const SlotPool&) = delete;
  ~SlotPool() { job_.speak_through(nullptr); }

  // Begins to attach.
  [[nodiscard]] Result<> open();
  // Moves on the calls of all slots that are not lent.
  void serve();
  // The launcher's loop calls it in every turn.
  void show_life();

  // Whether the declared world has any of our slots, as of the last serve(). Those then go to its
  // first meeting, which no slot seeks by itself: other sets may have them too, and never meet.
  [[nodiscard]] bool claim(const std::string& world);
  // With many worlds, the latest view at the last serve().
  [[nodiscard]] const View& view() const { return view_; }

  // A meeting of that world which has held, unless its set is older than `not_before`. Its slots
  // are then lent to the world.
  [[nodiscard]] std::optional<Meeting> take_meeting(const std::string& world, Epoch not_before);
  // The slots that are lent to that world.
  [[nodiscard]] std::vector<pset_process*> lent_to(const std::string& world) const;
  // They go to the world's next meeting, or with kFinished to a second one on `set`.
  void arrive(const std::string& world, const pset_set& set, const Ending& ending);

  [[nodiscard]] SurrenderLedger& ledger() { return ledger_; }
  // Sends the surrender that the ledger allows, if there is one.
  void surrender();
  // Waits a moment for the job to hear all that the ledger allows.
  void finish_surrenders();

  // For good: slots give way, unless they are lent to one of those worlds. It does not wait.
  void withdraw_all_but(const std::set<std::string>& worlds);
  // For good, once all ranks are gone. It waits a moment, and is true if the job has heard.
  [[nodiscard]] bool leave();
  // The job loses the slots as it would if the launcher had exited.
  void detach();

 private:
  enum class Step : uint8_t {
    kAttach,
    kRejoin,
    kRebuild,
    kFinish,  // the meeting at which all say that their ranks have exited
    kMet,     // its world has yet to take the meeting
    kLent     // it has a rank in the world
  };
  struct Slot {
    ProcessHandle process;
    RequestHandle request;
    Step step = Step::kAttach;
    std::string world;  // on whose set it meets; empty for any that has met before
    Ending ending;
    Version last;                          // of that set, on which it has had a rank
    SetHandle finished;                    // for kFinish
    std::unique_ptr<OwnedResult> meeting;  // for kMet
  };

  [[nodiscard]] Result<> check_only_world(uint32_t own_id) const;
  [[nodiscard]] std::optional<std::string> set_claimed_by(std::string_view contact) const;
  pset_status start(Slot& slot, pset_request** request);
  void serve(Slot& slot);
  void lend(Slot& slot, const std::string& world);
  [[nodiscard]] bool is_in(const std::string& world, const Slot& slot) const;
  void make_spare(Slot& slot, Step step) const;

  const Plan& plan_;
  JobObserver& job_;
  std::vector<Slot> slots_;
  View view_;
  std::set<std::string> running_;  // the worlds to which slots are lent
  SurrenderLedger ledger_;
  Surrenders surrenders_;
  bool settled_ = false;   // launchers had met on our set when we came
  bool admitted_ = false;  // the first slot has attached
};

}  // namespace pset::launch
