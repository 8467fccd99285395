// The OS processes that have attached under this node's supervisors. A wrapper such as
// `./model | tee log` hides from a supervisor which process is the program, and how that exits.
//
// A process is a task's if it is in the task's session, or has the task's label and descends from
// its supervisor. One that descends from no supervisor that we can see goes by its label alone,
// or, outside our pid namespace, by its supervisor's claim.
#pragma once

#include <sys/types.h>

#include <functional>
#include <map>

#include "daemon/kinship.hpp"
#include "directory/directory.hpp"
#include "local/supervision.hpp"

namespace pset {

class Programs {
 public:
  using LastRead = std::function<Index(ProcessId)>;  // see Residents::last_read()
  using SupervisorId = uint64_t;

  explicit Programs(LastRead last_read) : last_read_(std::move(last_read)) {}

  [[nodiscard]] SupervisorId add_supervisor(pid_t pid);
  void remove_supervisor(SupervisorId id) { supervisors_.erase(id); }
  // Takes in a supervisor's tasks, and the programs that an earlier daemon told it of.
  void recall(SupervisorId id, const std::vector<supervision::Rank>& ranks);
  void add(ProcessId process, pid_t pid);
  // Looks up each one's task, standing and exit.
  void update(const Directory& directory);
  // Fills in the daemon's part, as of the last update().
  void describe(SupervisorId id, supervision::Rank& rank, const Directory& directory) const;

 private:
  struct Watched {
    supervision::Program program;
    Descriptor pidfd;         // until it is reaped; none if the supervisor is its parent
    uint64_t live_until = 0;  // the last update() at which it was in the job
  };
  // A process that is not known to be any task's.
  struct Stray {
    Kinship kinship;
    std::vector<pid_t> ancestors;  // up to the first supervisor
    bool is_new = true;            // no task that is added later can have started it
  };
  struct Task {
    pid_t session = 0;
    std::vector<ProcessId> processes;
    std::vector<supervision::Program> claims;
  };
  struct Supervisor {
    pid_t pid = 0;
    size_t depth = 0;  // of its pid namespace below ours
    std::map<Label, Task> tasks;
  };

  [[nodiscard]] bool is_supervisor(pid_t pid) const;
  [[nodiscard]] bool find_task(ProcessId process, Label label, Stray& stray);

  std::map<SupervisorId, Supervisor> supervisors_;
  std::map<ProcessId, Watched> watched_;
  std::map<ProcessId, Stray> strays_;
  bool has_news_ = false;  // of processes or tasks, since the last update()
  SupervisorId last_supervisor_ = 0;
  uint64_t updates_ = 0;
  LastRead last_read_;
};

}  // namespace pset
