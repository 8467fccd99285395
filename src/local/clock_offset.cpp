#include "local/clock_offset.hpp"

#include <sstream>

#include "base/files.hpp"

namespace pset {

Duration clock_offset() {
  static const Duration kOffset = [] {
    // Its first line is "monotonic SECONDS NANOSECONDS". Kernels without such namespaces lack it.
    std::istringstream line(read_text_file("/proc/self/timens_offsets").value_or(""));
    std::string clock;
    int64_t seconds = 0;
    int64_t nanoseconds = 0;
    line >> clock >> seconds >> nanoseconds;
    return std::chrono::seconds(seconds) +
           std::chrono::duration_cast<Duration>(std::chrono::nanoseconds(nanoseconds));
  }();
  return kOffset;
}

}  // namespace pset
