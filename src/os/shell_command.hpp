// A shell command of the user's, run beside the launcher's loop. Its process group is killed when
// this object goes, or the launcher does.
#pragma once

#include "base/ids.hpp"
#include "os/spawn.hpp"

namespace pset::launch {

class Hook {
 public:
  // It prints to `output`.
  Hook(const std::string& text, Variables variables, int output, Duration limit);

  // Nothing while it runs. An error's message follows its name: "exited with status 1".
  [[nodiscard]] std::optional<Result<>> outcome(Time now);
  // Readable from the command's end until outcome() has told it, and then -1.
  [[nodiscard]] int descriptor() const { return socket_.get(); }

 private:
  Descriptor socket_;
  std::optional<Result<>> outcome_;
  Duration left_;
  Time looked_ = kNever;
};

}  // namespace pset::launch
