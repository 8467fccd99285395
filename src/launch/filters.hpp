// Which of the processes that a rank leaves behind are filters, such as a wrapper's `tee`.
#pragma once

#include <map>
#include <vector>

#include "base/ids.hpp"
#include "launch/proc_files.hpp"

namespace pset::launch {

// `input` is the pipe by which we feed rank 0, or -1.
class Filters {
 public:
  // `family` is that of the rank, which is running, `elapsed` after the last look.
  void look(const std::vector<pid_t>& family, int input, Duration elapsed);
  // Whether it has a source, or lately had one, or may be about to get one. Once the rank has gone,
  // a filter stays one: it may close its input before it writes.
  [[nodiscard]] bool admit(pid_t pid, int input);

 private:
  // For how long a pipe had a writer, and for how long its readers have slept since.
  struct Use {
    Duration fed{};
    Duration idle{};

    void add(bool is_fed, bool is_running, Duration elapsed);
    // They live on for something else, as a monitor does whose script was a here-document.
    [[nodiscard]] bool is_spent() const;
  };

  [[nodiscard]] bool is_spent(const PipeEnd::Id& pipe) const;
  // A named pipe that it reads, or a pipe at its standard input. Neither `input` counts, nor one
  // that is spent, nor one that its own descendants write to.
  [[nodiscard]] std::optional<PipeEnd> source_of(pid_t pid, int number, int input) const;

  std::map<PipeEnd::Id, Use> pipes_;
  std::map<pid_t, Use> readers_;
};

}  // namespace pset::launch
