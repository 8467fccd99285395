// One world's checkpoints on disk. A thread of its own shows the log to the Flusher and the
// Resumer, and carries out their effects, so nothing here holds up the launcher or a rank's seal.
#pragma once

#include <condition_variable>

#include "flush/flusher.hpp"
#include "flush/held_parts.hpp"
#include "flush/helper_process.hpp"
#include "flush/log_watch.hpp"
#include "flush/rescuer.hpp"
#include "flush/resumer.hpp"
#include "keep/disk_tier.hpp"
#include "keep/threads.hpp"
#include "local/admin.hpp"

namespace pset::flush {

class Service : public keep::DiskTier {
 public:
  // All of a launcher's worlds share `watch`.
  Service(Settings settings, keep::Store& store, std::shared_ptr<LogWatch> watch);

  void hold(const keep::Part& part) override;
  [[nodiscard]] Result<std::optional<int64_t>> restore(const Restart& restart,
                                                       const Patience& patience) override;
  [[nodiscard]] Result<int64_t> await_flush(CheckpointId id, const Patience& patience) override;
  void begin(Version world, const std::map<uint32_t, keep::Role>& ranks) override;
  void hurry(CheckpointId id) override;
  void note_danger() override;
  [[nodiscard]] bool is_awaited() override;
  void give_up(std::string_view why) override;
  [[nodiscard]] bool is_at_work() const override;
  [[nodiscard]] std::vector<std::string> take_lines() override;

 private:
  // A machine's task.
  struct Work {
    std::vector<Descriptor> folders;  // that the process reads
    std::optional<HelperProcess> process;
  };
  struct Resuming {
    Restart restart;
    Resumer resumer;
    std::optional<StartRanks> start;
  };

  void ring() const;
  void run();
  void send_submits();
  [[nodiscard]] bool wait();
  // These need the lock.
  template <class Machine>
  void serve(Work& work, Machine& machine);
  void step(const LogWatch::Look& look, Duration elapsed);
  void tell_of_loss(std::string_view why);
  void step_out_of_touch(Duration elapsed);
  [[nodiscard]] bool must_stay(const LogWatch::Look& look);
  template <class Machine>
  void carry_out(std::vector<Effect> effects, Work& work, Machine& machine);
  void say(std::string line);
  [[nodiscard]] Result<> fill_in(Task& task, Work& work) const;
  [[nodiscard]] Result<> open_parts(CheckpointId id, std::vector<RankFolder>& ranks,
                                    Work& work) const;
  [[nodiscard]] SavedRole saved(keep::Role role) const;

  const Settings settings_;
  keep::Store& store_;
  HeldParts parts_;
  const std::shared_ptr<LogWatch> watch_;
  LogWatch::Follower log_;

  // Only the thread uses these.
  Work flushing_;
  Work reading_;
  Work rescuing_;
  std::vector<admin::Submit> submits_;
  Time submitted_at_;  // an older look at the log would make the machines ask for the same again

  mutable std::mutex mutex_;  // for the rest
  std::condition_variable stepped_;
  Facts facts_;
  SetName world_;  // as the log has it
  Version own_world_;
  Launcher launcher_;
  Flusher flusher_;
  Rescuer rescuer_;
  Duration outage_{};  // since a daemon was last in touch
  std::shared_ptr<Resuming> resuming_;
  std::shared_ptr<Resuming> served_;  // the one whose task `reading_` has
  Time told_to_leave_at_;
  std::optional<Duration> leaving_since_;
  bool is_awaited_ = true;
  bool is_active_ = false;  // so the machines' clocks tick often

  // The launcher's loop takes this at every turn, and must not wait while a helper is started.
  std::mutex lines_mutex_;
  std::vector<std::string> lines_;
  keep::Threads threads_;
};

}  // namespace pset::flush
