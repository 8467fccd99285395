#include "launch/pmix_helper.hpp"

#include <sys/syscall.h>

#include "launch/process.hpp"

namespace pset::launch {

Result<std::unique_ptr<PmixHelper>> PmixHelper::start(const std::filesystem::path& program,
                                                      const std::filesystem::path& folder,
                                                      const std::string& preload, int errors) {
  std::unique_ptr<PmixHelper> helper(new PmixHelper);
  return helper->connection_.open()
      .and_then([&](const Descriptor& end) {
        Command command{.arguments = {program, folder},
                        .descriptors = {{0, end.get()}, {1, errors}, {2, errors}}};
        if (!preload.empty()) {
          command.arguments.emplace_back(kSameLibraryFlag);
          command.variables["LD_PRELOAD"] = preload;
        }
        return spawn(command);
      })
      .map([&](pid_t pid) {
        helper->pid_ = pid;
        helper->handle_ = Descriptor(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
        return std::move(helper);
      });
}

PmixHelper::~PmixHelper() { signal(SIGKILL); }

bool PmixHelper::signal(int number) const {
  return syscall(SYS_pidfd_send_signal, handle_.get(), number, nullptr, 0) == 0;
}

}  // namespace pset::launch
