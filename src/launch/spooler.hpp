// Moves what rank 0 has read from the launcher's input, a pipe or a socket, into the spool: a file
// that all launchers with this input share. It is a process of its own, so a launcher that is
// killed or frozen leaves no piece that is in neither.
#pragma once

#include <memory>

#include "launch/helper.hpp"

namespace pset::launch {

class Spooler {
 public:
  // No more is kept. Any more leaves the spool longer than this.
  static constexpr off_t kMaxKeptBytes = off_t{64} << 20;

  [[nodiscard]] static Result<std::unique_ptr<Spooler>> start(int spool);

  // Returns when the spool has this size. False if it has lost a piece.
  [[nodiscard]] bool keep_through(off_t size);

 private:
  Spooler(int spool, std::unique_ptr<Helper> helper) : spool_(spool), helper_(std::move(helper)) {}
  // False if the process has gone.
  [[nodiscard]] bool ask(off_t size);

  int spool_;
  std::unique_ptr<Helper> helper_;
};

// While it lasts, no other process moves input into that spool.
class SpoolLock {
 public:
  explicit SpoolLock(int spool);
  SpoolLock(const SpoolLock&) = delete;
  SpoolLock& operator=(const SpoolLock&) = delete;
  ~SpoolLock();

 private:
  int spool_;
};

// It could not be written, or its mover was killed between a socket and the spool.
[[nodiscard]] bool has_lost_a_piece(int spool);
[[nodiscard]] off_t size_of(int file);

// The spooler is this same program, which must call this first. Returns if this is no spooler.
void serve_if_spooler(int argc, char** argv);

}  // namespace pset::launch
