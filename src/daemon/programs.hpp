// The OS processes that have attached under this node's supervisors. A wrapper such as
// `./model | tee log` hides from a supervisor which process is the program, and how that exits.
#pragma once

#include <sys/types.h>

#include <functional>
#include <map>

#include "directory/directory.hpp"
#include "local/supervision.hpp"

namespace pset {

class Programs {
 public:
  using LastRead = std::function<Index(ProcessId)>;  // see Residents::last_read()

  explicit Programs(LastRead last_read) : last_read_(std::move(last_read)) {}

  void add(ProcessId process, pid_t pid);
  // Takes in those that an earlier daemon told the supervisor of.
  void recall(const supervision::Rank& rank);
  // Looks up each one's standing and exit.
  void update(const Directory& directory);
  // Fills in the daemon's part, as of the last update().
  void describe(supervision::Rank& rank, const Directory& directory) const;

 private:
  struct Watched {
    supervision::Program program;
    Descriptor pidfd;         // until it is reaped; none if the supervisor is its parent
    uint64_t live_until = 0;  // the last update() at which it was in the job
  };

  void watch(pid_t session, const supervision::Program& program);

  std::map<pid_t, std::vector<Watched>> sessions_;
  uint64_t updates_ = 0;
  LastRead last_read_;
};

}  // namespace pset
