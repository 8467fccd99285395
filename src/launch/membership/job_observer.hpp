// A launcher's attachment as an observer, through which all of its worlds follow the job.
#pragma once

#include <deque>

#include "base/running_timer.hpp"
#include "launch/membership/async_calls.hpp"
#include "launch/policy/options.hpp"

namespace pset::launch {

class JobObserver {
 public:
  // The part of the launcher that deals with the job for one world.
  class Listener {
   public:
    virtual ~Listener() = default;
    // Takes each view that the observer is given.
    virtual void follow(const pset_view& view) = 0;
    // Takes what concerns the whole node: the job's end, or the loss of the daemon.
    virtual void hear(Event event) = 0;
  };

  // `events` is the node's own queue, which gets all that listeners hear.
  JobObserver(const Plan& plan, std::deque<Event>& events) : plan_(plan), events_(events) {}

  // Attaches, and waits for the first view. If the job has ended, is_over() holds afterwards.
  [[nodiscard]] Result<> open();
  void add(Listener& listener) { listeners_.push_back(&listener); }
  void remove(Listener& listener) { std::erase(listeners_, &listener); }

  [[nodiscard]] const ProcessHandle& process() const { return process_; }
  // All of the launcher's attachments share this descriptor.
  [[nodiscard]] int descriptor() const { return pset_descriptor(process_.get()); }
  // Call it before each turn's look at any attachment, and never in the middle of a turn.
  void acknowledge() { pset_acknowledge(process_.get()); }
  // Moves the observer's calls on.
  void serve(Time now);
  // Under `pset hold` the daemon may stay away for any time.
  void note_hold(bool held) { held_ = held; }

  // Asks for the job's end, until the log has one.
  void end_job(const End& end);
  // The log will name that process as the one that ended the job. Null stands for the observer.
  void speak_through(pset_process* speaker) { speaker_ = speaker; }

  // Unless the failure of a call may pass, tells everybody, and no further call is made.
  void report_failure(pset_status status, const pset_result& result);
  void give_up(const Event& why);

  // Null until there is one.
  [[nodiscard]] const pset_view* last_view() const { return last_ ? last_->view : nullptr; }
  [[nodiscard]] bool is_over() const { return is_over_; }
  [[nodiscard]] bool is_daemon_gone() const { return is_daemon_gone_; }

 private:
  void ask_for_end();
  void tell(const Event& event);

  const Plan& plan_;
  std::deque<Event>& events_;
  std::vector<Listener*> listeners_;
  ProcessHandle process_;
  pset_process* speaker_ = nullptr;
  std::unique_ptr<OwnedResult> last_;
  RequestHandle watch_;
  RequestHandle ending_;
  std::optional<End> end_;
  bool is_over_ = false;  // no call can succeed any more
  bool is_daemon_gone_ = false;
  bool held_ = false;
  Duration gone_for_{};
  RunningTimer timer_{plan_.policy.longest_nap()};
};

}  // namespace pset::launch
