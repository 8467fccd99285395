#include "os/helper_process.hpp"

#include <fcntl.h>

namespace pset::launch {

Result<std::unique_ptr<Helper>> Helper::start(Command command) {
  std::unique_ptr<Helper> helper(new Helper);
  helper->outlives_us_ = command.outlives_us;
  command.blocks_signals = true;
  return helper->connection_.open()
      .and_then([&](const Descriptor& end) {
        command.descriptors[STDIN_FILENO] = end.get();
        return spawn(command);
      })
      .map([&](pid_t pid) {
        helper->pid_ = pid;
        helper->handle_ =
            Descriptor(open(fmt::format("/proc/{}", pid).c_str(), O_RDONLY | O_CLOEXEC));
        return std::move(helper);
      });
}

Helper::~Helper() { signal(outlives_us_ ? SIGCONT : SIGKILL); }

// A pidfd would need Linux 5.3. Only this thread reaps, so the number can't pass to another process
// between the look and the signal.
bool Helper::signal(int number) const {
  return faccessat(handle_.get(), "stat", F_OK, 0) == 0 && kill(pid_, number) == 0;
}

}  // namespace pset::launch
