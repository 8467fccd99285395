// The event loop's way to the daemon's directory. All that can block there is a chore, done
// outside the loop and one at a time: the node's writes, reads that miss the kernel's cache, and a
// look now and then at whether the daemon's files are still in place.
#pragma once

#include <functional>
#include <map>

#include "daemon/folder.hpp"
#include "daemon/logger.hpp"
#include "daemon/loop_takeover.hpp"
#include "daemon/worker.hpp"
#include "node/compaction.hpp"
#include "storage/log_keeper.hpp"

namespace pset {

class Disk {
 public:
  // It is called from the loop.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void on_written() = 0;
    // It ends any write that was started. If `lost`, the log has no entries any more.
    virtual void on_disk_failed(const Error& error, bool lost) = 0;
    virtual void on_compacted(Result<Compaction> done) = 0;
  };
  using OnSocket = std::function<void(Descriptor listener)>;

  // Blocks while it reads the log. `logger` and `owner` must outlive the disk.
  [[nodiscard]] static Result<std::unique_ptr<Disk>> open(
      uv_loop_t* loop, const std::shared_ptr<const DaemonOptions>& options, DirectoryLock lock,
      Logger& logger, Owner& owner);
  // Removes the sockets' files, unless the disk hangs.
  ~Disk();

  // ---- Before the loop runs ----
  [[nodiscard]] LogKeeper& log() { return *shared_->log; }
  // Ends the reads that wait, and makes the log durable. If that fails, or takes longer than
  // `patience`, it tells the owner.
  void begin(Duration patience);
  // For a socket that has been made in the directory. `on_socket` gets any that replaces it.
  void keep_socket(std::string_view name, OnSocket on_socket);
  // The same for one that is still to be made.
  [[nodiscard]] Result<> make_socket(std::string_view name, const OnSocket& on_socket);

  // One at a time.
  void start(Write write);
  // Checks at once the part of the archive that follows this entry.
  void suspect(Index after);
  // Leaves a note of the job's end, as a chore.
  void record_end(EndNote end);
  // As in job_note.hpp, beside the chores.
  void withdraw_contest();
  // One at a time, beside the chores. It only reads.
  void compact(const CompactionOrder& order);
  // Call it before each poll, and no later than deadline().
  void tick(Time now);
  [[nodiscard]] Time deadline() const;
  [[nodiscard]] bool busy() const { return busy_; }
  // The failure with kBetterLog, if one came before halt(). No write is begun after it.
  [[nodiscard]] const std::optional<Error>& better_log() const { return better_log_; }
  // Call it whenever the loop has stopped, and then run the loop again. On a memory file system a
  // chore stops the loop and is done here, since waking a thread would cost far more.
  void do_quick_chore();
  // For the loop's callbacks: whether its own thread is stuck in such a chore.
  [[nodiscard]] bool occupies_main_thread() const {
    return takeover_ && takeover_->is_running_loop();
  }
  // From now on it only writes.
  void halt();

 private:
  // The thread may outlive the disk. While it is busy, the loop only reads entries.
  struct Shared {
    Folder folder;
    std::unique_ptr<LogKeeper> log;
    std::optional<Write> write;
    std::vector<Folder::NewSocket> sockets;
  };

  Disk(uv_loop_t* loop, std::shared_ptr<Shared> shared, Logger& logger, Owner& owner);

  void run_chore();
  void end_chore(const Result<>& restored);
  void report(const LogKeeper::Settlement& settled, bool wrote);

  uv_loop_t* loop_;
  std::shared_ptr<Shared> shared_;
  Logger& logger_;
  Owner& owner_;
  Worker worker_;
  Worker compactor_;
  std::optional<LoopTakeover> takeover_;  // on a memory file system
  std::function<Result<>()> quick_chore_;
  std::map<std::string, OnSocket> on_sockets_;
  std::optional<Write> waiting_;  // for an inspection to end
  std::optional<Error> better_log_;
  std::optional<EndNote> end_;
  bool end_is_due_ = false;
  Time inspect_at_{};
  bool busy_ = false;
  bool failed_ = false;  // the last chore did
};

}  // namespace pset
