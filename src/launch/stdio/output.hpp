// Carries the ranks' output to ours in whole lines. It has a thread of its own, so a stalled reader
// holds up only those who print, and never a repair.
#pragma once

#include <poll.h>

#include <array>
#include <atomic>
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/descriptor.hpp"
#include "base/ids.hpp"

namespace pset::launch {

class Output {
 public:
  struct Outlets {
    int output = -1;  // a terminal, so that C's stdio keeps nothing back for a kill to lose
    int errors = -1;
  };

  // With `label`, each line of a rank's begins with "RANK: ". Unless `lock` is -1, it is a file
  // that other launchers lock too while they write to the same output. `world` is given for one of
  // many: labels are then "WORLD/RANK: ", the launcher's lines and losses name it too, and a slot
  // gets its terminal only when it is first used.
  [[nodiscard]] static Result<std::unique_ptr<Output>> open(size_t slots, bool label, int lock,
                                                            const std::string& world = "");
  Output(const Output&) = delete;
  Output& operator=(const Output&) = delete;
  ~Output() { std::ignore = finish({}); }

  // The ranks print to this file, and not to our output and errors. Call it once, before assign().
  void print_to(Descriptor file);
  [[nodiscard]] bool has_own_file() const { return file_ >= 0; }

  // Empty unless it is for one of many.
  [[nodiscard]] const std::string& world() const { return world_; }

  // Begins what finish() waits for. No rank may be left.
  void close();
  // All has been written since close(), or is in loss().
  [[nodiscard]] bool has_finished() const;
  // Waits until all has been written. No rank may be left. False if hung_for() has reached a
  // `limit` other than 0: the rest is lost, and the thread still needs this object.
  [[nodiscard]] bool finish(Duration limit);
  // For how long one write to a file has lasted. A pipe's or terminal's reader may take its time.
  // Call it often, since time in which we did not run is left out.
  [[nodiscard]] Duration hung_for(Time now);
  // What has been lost so far; empty if nothing has. Output whose reader has gone does not count.
  [[nodiscard]] std::string loss() const;

  // Where the slot's process prints, now that it is this rank.
  [[nodiscard]] Result<Outlets> assign(size_t slot, uint32_t rank);
  // For the user's commands. Unlike own_errors(), it drops nothing.
  [[nodiscard]] int errors_of(size_t slot);
  // For the launcher's helpers.
  [[nodiscard]] int own_errors() const { return own_errors_.get(); }
  // A line of the launcher's, which is dropped if the reader is 64 KiB behind.
  void say(std::string_view text) const;
  // Says that, and keeps the first for loss().
  void note_loss(std::string_view why);
  // It is writing, and so those who print may have to wait for its reader.
  [[nodiscard]] bool is_busy() const { return busy_; }
  // All that has been printed so far has been written, or is in loss().
  [[nodiscard]] bool is_drained();
  // The same, and its own file has been synced since, so that no later error can lose any of it.
  // Call it again and again once the ranks are gone.
  [[nodiscard]] bool is_saved();
  // Of all that has been printed so far, but for the launcher's own lines.
  [[nodiscard]] uint64_t bytes_read() const { return bytes_read_; }

 private:
  struct Channel {
    Descriptor source;
    int target = -1;  // STDOUT_FILENO or STDERR_FILENO
    std::string label;
    const Descriptor* stream = nullptr;  // where its other end is, or was
    std::string buffered;                // the start of a line
    Duration waited{};                   // for more of it
    bool in_line = false;                // some of that line has been written
    int last_reads = 0;                  // since finish()
    bool has_successor = false;
    int rounds_behind = 0;  // an earlier channel of its stream

    [[nodiscard]] bool is_in_a_line() const {
      return buffered.empty() ? in_line : buffered.back() != '\n';
    }
  };
  // The ends that its process writes to.
  struct Slot {
    Descriptor output;
    Descriptor errors;
    std::string label;
  };

  Output() = default;
  [[nodiscard]] Result<> renew(Slot& slot, const std::string& label);
  // Each returns the end to write to.
  [[nodiscard]] Result<Descriptor> add_terminal(const std::string& label, const Descriptor* stream);
  [[nodiscard]] Result<Descriptor> add_pipe(int flags, const std::string& label,
                                            const Descriptor* stream);
  [[nodiscard]] Descriptor add_channel(std::array<int, 2> ends, int target,
                                       const std::string& label, const Descriptor* stream);
  [[nodiscard]] bool update(std::vector<Channel>& channels);
  void run();
  void call_on_file(int (*call)(int));
  void complain();
  [[nodiscard]] std::string named(std::string_view text) const;
  [[nodiscard]] int target_of(const Channel& channel) const;
  void set_idle_on(const std::vector<pollfd>& watched);
  bool take_in(Channel& channel);
  void pass_on(Channel& channel, size_t count);
  [[nodiscard]] bool take_turn(int target);
  [[nodiscard]] bool is_file(int target);
  void deliver(int target, std::string_view bytes);

  std::string world_;
  std::atomic<int> file_ = -1;  // from print_to(); the thread closes it
  Descriptor bell_;             // wakes the thread for a new channel, or to finish
  bool label_ = false;
  int lock_ = -1;
  bool out_of_turn_ = false;  // the lock's holder seems to be stopped
  std::atomic<bool> complained_ = false;
  std::string loss_;  // before it came here
  enum class Sync : uint8_t { kUnasked, kAsked, kUnderWay, kDone };
  std::atomic<Sync> sync_ = Sync::kUnasked;  // since the last assign()
  std::atomic<bool> has_open_line_ = false;
  std::atomic<bool> busy_ = false;
  std::atomic<uint64_t> bytes_read_ = 0;
  std::map<int, bool> is_file_;           // by target
  std::atomic<uint64_t> file_calls_ = 0;  // their starts and ends, so it is odd during one
  uint64_t seen_calls_ = 0;
  Time seen_at_;
  Duration hung_for_{};
  std::future<void> done_;
  std::vector<Slot> slots_;
  std::atomic<bool> finishing_ = false;
  Descriptor own_errors_;
  std::mutex mutex_;
  std::vector<Channel> added_;   // for the thread to take up
  std::vector<pollfd> idle_on_;  // while the thread holds nothing, and only waits for these
  std::thread thread_;
};

}  // namespace pset::launch
