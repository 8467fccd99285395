// Starting and stopping other programs.
#pragma once

#include <sys/types.h>

#include <csignal>
#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "os/spawn.hpp"
#include "proctrack/group_kill.hpp"

namespace pset::cli {

struct Launch {
  std::vector<std::string> arguments;            // the first is looked up in PATH
  std::map<std::string, std::string> variables;  // on top of our own environment
  std::filesystem::path output;                  // for stdout and stderr; empty to share ours
  bool outlives_us = false;                      // if not, the kernel kills it when we die
  bool reads_input = false;                      // ours; if not, /dev/null
  bool keeps_leftovers = false;  // if not, its process group is killed when it exits
};

using launch::Exit;

// A process that we had only adopted, and the session in which it ended.
struct Orphan {
  Exit exit;
  pid_t session = 0;
};

// One that is installed in the same folder as this program.
[[nodiscard]] std::filesystem::path program_beside_us(const std::string& name);

// Our child processes. Each leads a session of its own, so that a terminal's signals reach only us,
// and whatever it has started ends with it.
//
// While this exists, SIGINT, SIGQUIT, SIGTERM, SIGHUP, SIGTSTP and launch::kWarnings are held back
// for pause(). Make it before any thread.
class Children {
 public:
  Children();
  Children(const Children&) = delete;
  Children& operator=(const Children&) = delete;
  // Ends those that remain, stopped ones too: SIGTERM, then SIGKILL after 2 s.
  ~Children();

  // Writes its id to `pid_file`, unless that is empty.
  pid_t start(const Launch& launch, const std::filesystem::path& pid_file);
  // Those that have exited since the last call.
  [[nodiscard]] std::vector<Exit> reap();
  // Those that reap() has found since the last call, and that we had only adopted.
  [[nodiscard]] std::vector<Orphan> take_orphans() { return std::exchange(orphans_, {}); }
  [[nodiscard]] bool empty() const { return running_.empty(); }
  // Its process group, unless it has been reaped.
  void signal(pid_t child, int signal) const;
  void signal_all(int signal) const;
  // Has the kernel kill this process group when we go, however that comes about. Its signal for a
  // parent's death reaches only our own children.
  void tie(pid_t group);
  // Lets all of them run on after us.
  void release() { running_.clear(); }

  // Sleeps until a child exits or one of `descriptors` is readable, or for `limit`. Throws
  // Interrupted if we are asked to stop. Returns a warning signal if one has come, or else 0.
  // Ctrl-Z suspends the children with us. NOLINTNEXTLINE(modernize-use-nodiscard): most callers
  // ignore both
  int pause(Duration limit, const std::vector<int>& descriptors = {}) const;

 private:
  void suspend() const;

  Descriptor signals_;
  std::set<pid_t> running_;
  std::set<pid_t> keep_leftovers_;
  std::vector<Orphan> orphans_;
  std::multimap<pid_t, launch::GroupTie> ties_;
  size_t ties_kept_ = 0;  // when the empty groups' were last dropped
};

struct Interrupted {
  int signal = 0;
  [[nodiscard]] int exit_code() const { return launch::status_for(signal); }
};

}  // namespace pset::cli
