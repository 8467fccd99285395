// What a running daemon has in its directory besides the log: the lock, the job's notes and its
// sockets. Cleaners and epilogs remove such things, so it makes them anew. Every call can block.
#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <tuple>
#include <vector>

#include "daemon/options.hpp"
#include "local/end_note.hpp"
#include "storage/data_directory.hpp"
#include "storage/stored_log.hpp"

namespace pset {

class Folder {
 public:
  struct NewSocket {
    std::string name;
    Descriptor listener;
  };

  Folder(std::shared_ptr<const DaemonOptions> options, DirectoryLock lock)
      : options_(std::move(options)), lock_(std::move(lock)) {}

  [[nodiscard]] const std::filesystem::path& path() const { return options_->dir; }
  // Makes the directory and its lock where they are missing, and the notes if it can.
  [[nodiscard]] Result<> claim();
  // The next claim() or restore() leaves a note of it. After that nothing is made anew, since
  // whoever removes the directory then is clearing it for the next job.
  void set_end(EndNote end) { end_ = end; }
  // For any thread: leaves that note now, if the directory is still there.
  void hurry_end(EndNote end);
  // Takes charge of a socket's file that this daemon has just made.
  void adopt_socket(std::string_view name);
  // Claims the directory, shows cleaners that its files are in use, and adds to `made` a listener
  // for each socket whose file has gone. `log` is the one that the daemon holds, if any.
  [[nodiscard]] Result<> restore(const StoredLog* log, std::vector<NewSocket>& made);
  // Whether restore() has lately found no change. Its next call then costs little.
  [[nodiscard]] bool is_settled() const { return settled_; }
  // Those that are still this daemon's.
  void remove_sockets();

 private:
  struct Socket {
    std::string name;
    std::optional<FileId> id;
  };

  // The directory's inode, and when its names last changed.
  using Stamp = std::tuple<dev_t, ino_t, time_t, int64_t>;

  [[nodiscard]] std::optional<Stamp> stamp() const;
  [[nodiscard]] Result<> renew();
  [[nodiscard]] Result<> remake(const StoredLog* log, std::vector<NewSocket>& made);
  void mark_as_used(const StoredLog* log);
  [[nodiscard]] Result<> keep_notes();
  [[nodiscard]] bool is_in_place(const Socket& socket) const;

  std::shared_ptr<const DaemonOptions> options_;
  // Whoever sees the note of the end may remove the directory, so no claim may be under way then.
  std::unique_ptr<std::mutex> mutex_ = std::make_unique<std::mutex>();
  DirectoryLock lock_;
  std::vector<Socket> sockets_;
  std::optional<EndNote> end_;
  std::optional<Stamp> seen_;
  bool end_is_noted_ = false;
  bool is_another_ = false;  // the directory, which has yet to be cleared
  bool settled_ = false;
  time_t mark_at_ = 0;
};

}  // namespace pset
