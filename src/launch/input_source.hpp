// The launcher's standard input, in a form that one world after another can read from the start.
// A pipe or a socket is read eagerly, as mpiexec does, into a file in memory: the recording.
#pragma once

#include "base/descriptor.hpp"
#include "directory/request.hpp"

namespace pset::launch {

constexpr uint64_t kMaxRecordedBytes = uint64_t{64} << 20;

// Returns the recording. If our input is a pipe or a socket, a thread fills it from now on.
[[nodiscard]] Result<Descriptor> record_input();

class InputSource {
 public:
  enum class Kind : uint8_t { kFile, kStream, kDevice };

  // `recording` is ours, or that of the parent whose input we share. It must outlive this.
  explicit InputSource(const Descriptor& recording);

  [[nodiscard]] Kind kind() const { return kind_; }
  // Of a stream, what has been recorded so far; of a file, what it held at the launcher's start.
  [[nodiscard]] uint64_t size() const;
  // Of those bytes. It reads a stream's anew each time.
  [[nodiscard]] InputMark mark() const;
  [[nodiscard]] bool is_terminal() const { return fixed_mark_.terminal; }
  // Whether it holds what another launcher's mark stands for.
  [[nodiscard]] bool matches(const InputMark& other) const;

  // A descriptor that a rank can read by itself. None for a stream, or a file that we can't open.
  [[nodiscard]] Descriptor reopen() const;
  // Some bytes of a file or the recording; none at its present end.
  [[nodiscard]] Result<std::string> read(uint64_t offset) const;
  [[nodiscard]] bool may_grow() const;
  // What follows a full recording can be read only once, from the stream itself. True for the first
  // caller among all launchers that share it.
  [[nodiscard]] bool claim_rest() const;
  [[nodiscard]] bool is_rest_claimed() const;

 private:
  [[nodiscard]] InputMark mark_of_first(uint64_t size) const;

  Kind kind_ = Kind::kDevice;
  int file_ = STDIN_FILENO;
  off_t start_ = 0;
  InputMark fixed_mark_;  // unless it is a stream
};

}  // namespace pset::launch
