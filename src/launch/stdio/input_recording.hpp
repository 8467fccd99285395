// The launcher's standard input, in a form that one world after another can read from the start.
// A pipe or a socket is read eagerly, as mpiexec does, into a file in memory: the recording. So is
// a short file.
#pragma once

#include <functional>
#include <map>

#include "base/descriptor.hpp"
#include "directory/request.hpp"

namespace pset::launch {

constexpr uint64_t kMaxRecordedBytes = uint64_t{64} << 20;
constexpr std::string_view kBrokenInput = "cannot read rank 0's input: it broke off before its end";

// Returns the recording. If our input is a pipe or a socket, a thread fills it from now on.
[[nodiscard]] Result<Descriptor> record_input();

class InputSource {
 public:
  enum class Kind : uint8_t { kFile, kStream, kDevice };

  // `recording` is ours, or that of the parent whose input we share. It must outlive this.
  explicit InputSource(const Descriptor& recording);
  // A regular file in place of our input. It must outlive this.
  [[nodiscard]] static InputSource of_file(const Descriptor& file);

  [[nodiscard]] Kind kind() const { return kind_; }
  // Of a stream, what has been recorded so far; of a file, what it holds now.
  [[nodiscard]] uint64_t size() const;
  [[nodiscard]] bool is_terminal() const { return terminal_; }
  // Of its first `size` bytes. It also fails if `goes_on`, which is asked between reads, says no.
  [[nodiscard]] Result<InputMark> mark(uint64_t size, const std::function<bool()>& goes_on) const;

  // A descriptor that a rank can read by itself. None for a stream, or a file that we can't open.
  [[nodiscard]] Descriptor reopen() const;
  // Some bytes of a file or the recording; none at its present end, where a broken stream fails.
  [[nodiscard]] Result<std::string> read(uint64_t offset) const;
  [[nodiscard]] bool may_grow() const;

 private:
  InputSource() = default;

  Kind kind_ = Kind::kDevice;
  int file_ = STDIN_FILENO;
  off_t start_ = 0;
  bool terminal_ = false;
  // By the number of bytes, so that none is read twice. Only one world's thread uses it at a time.
  mutable std::map<uint64_t, uint64_t> digests_{{0, 0}};
  mutable std::pair<time_t, int64_t> changed_at_;  // of the file that those are of
};

}  // namespace pset::launch
