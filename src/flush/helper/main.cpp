// pset-flush PARENT: does one task in a folder of checkpoints. See flush/helper_process.hpp.
#include <sys/prctl.h>
#include <sys/stat.h>

#include <csignal>
#include <iostream>

#include "base/output_folder.hpp"
#include "flush/helper/work.hpp"

namespace {

using namespace pset;

constexpr auto kProgressInterval = std::chrono::milliseconds(50);

int serve(std::string_view parent) {
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || parent != std::to_string(getppid())) {
    fmt::print(stderr, "pset-flush is a helper of pset, which starts it\n");
    return 2;
  }
  umask(umask(0) & ~S_IRWXU);  // it must be able to use the folders that it makes
  std::ios::sync_with_stdio(false);
  const Descriptor output(STDOUT_FILENO);
  auto told = std::chrono::steady_clock::now();
  const auto progress = [&] {
    const auto now = std::chrono::steady_clock::now();
    if (now - told < kProgressInterval) return;
    told = now;
    std::ignore = write_all(output, std::string(1, '\0'), "");
  };
  const Result<flush::Findings> outcome =
      decode<flush::Order>(std::string(std::istreambuf_iterator<char>(std::cin), {}))
          .and_then([&](const flush::Order& order) { return flush::carry_out(order, progress); });
  const flush::Report report = outcome
                                   ? flush::Report{.findings = *outcome}
                                   : flush::Report{outcome.error().status, outcome.error().message};
  return write_all(output, '\1' + encode(report), "") ? 0 : 1;
}

}  // namespace

int main(int argc, char** argv) {
  try {
    return serve(argc == 2 ? argv[1] : "");
  } catch (const std::exception& /*error*/) {
    return 1;
  }
}
