// A process that kills all that is in the tasks' sessions if their supervisor is killed. The kernel
// does that only for the process groups that the supervisor has seen and had descriptors for.
#pragma once

#include "os/helper_process.hpp"

namespace pset::cli {

class Sweeper {
 public:
  Sweeper();
  Sweeper(const Sweeper&) = delete;
  Sweeper& operator=(const Sweeper&) = delete;
  // It then sweeps nothing, since an orderly end gives the tasks their time.
  ~Sweeper();

  void add(pid_t session) { tell(session); }
  // Once it is empty, since its id may then become a stranger's.
  void remove(pid_t session) { tell(-session); }

 private:
  void tell(pid_t word);

  std::unique_ptr<launch::Helper> helper_;
};

// The sweeper is this same program, which must call this first. Returns if this is none.
void serve_if_sweeper(int argc, char** argv);

}  // namespace pset::cli
