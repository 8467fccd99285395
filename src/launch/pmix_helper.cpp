#include "launch/pmix_helper.hpp"

#include <fcntl.h>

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
        helper->handle_ =
            Descriptor(open(fmt::format("/proc/{}", pid).c_str(), O_RDONLY | O_CLOEXEC));
        return std::move(helper);
      });
}

PmixHelper::~PmixHelper() { signal(SIGKILL); }

// A pidfd would need Linux 5.3. Only this thread reaps, so the number can't pass to another process
// between the look and the signal.
bool PmixHelper::signal(int number) const {
  return faccessat(handle_.get(), "stat", F_OK, 0) == 0 && kill(pid_, number) == 0;
}

}  // namespace pset::launch
