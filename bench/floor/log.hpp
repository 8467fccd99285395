// The floor's disk.
#pragma once

#include <string>

#include "agent/futex.hpp"
#include "base/descriptor.hpp"

namespace pset::bench {

// Must last until the process ends.
class Log {
 public:
  explicit Log(const std::string& directory);

  // True if the meeting's entry is durable already. If not, `bell` turns readable when it is.
  [[nodiscard]] bool store(uint32_t meeting);
  [[nodiscard]] int bell() const { return bell_.get(); }
  // Clears the bell, and returns the newest meeting whose entry is durable.
  [[nodiscard]] uint32_t take_stored();

 private:
  void sync(uint32_t meeting) const;
  [[noreturn]] void sync_in_background();

  Descriptor file_;
  Descriptor bell_;
  bool in_memory_ = false;
  Word wanted_;
  Word stored_;
};

}  // namespace pset::bench
