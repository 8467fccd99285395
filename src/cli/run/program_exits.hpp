// How tasks' programs have exited, whatever their wrappers return. Only a parent learns that, so
// wrappers get a preloaded library that tells us, and orphans become our own children.
//
// The daemon's pidfds tell it too, even behind a static wrapper, but only since Linux 6.15, and not
// if the program dies while the daemon is down.
#pragma once

#include <map>

#include "launch/process.hpp"
#include "launch/reports.hpp"
#include "local/supervision.hpp"

namespace pset::cli {

class ProgramExits {
 public:
  ProgramExits();

  // Call it for each task before it starts.
  void prepare(launch::Variables& variables) const;
  // Readable when a wrapper has reaped something.
  [[nodiscard]] int descriptor() const { return reports_.descriptor(); }

  // Takes in those exits, and the ones that wrappers have told of. False if there are none.
  bool collect(const std::vector<launch::Exit>& orphans);
  // Finds the rank's programs among them.
  void match(const supervision::Rank& rank);
  [[nodiscard]] std::optional<launch::Exit> of(const supervision::Program& program) const;

  // A wrapper's loop may reap a child each second for a month. Drop those only after a match() with
  // ranks that daemons have described since, or else a short-lived program's exit could be lost.
  [[nodiscard]] bool is_crowded() const { return reaped_.size() >= kCrowd; }
  void drop_unmatched() { reaped_.clear(); }

 private:
  static constexpr size_t kCrowd = 1024;

  launch::Reports reports_;
  Descriptor library_;
  std::map<pid_t, launch::Exit> reaped_;
  std::map<ProcessId, launch::Exit> matched_;
};

}  // namespace pset::cli
