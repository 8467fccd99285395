// The socket on which one world's processes report to their launcher, from the preloaded library.
#pragma once

#include <string>
#include <vector>

#include "base/descriptor.hpp"
#include "local/rank_report.hpp"

namespace pset::launch {

class Reports {
 public:
  struct Received {
    pid_t sender = 0;
    Report report;
    // Of a program that introduces itself. It may be reaped before we could open one.
    Descriptor pidfd;
  };

  [[nodiscard]] static Result<Reports> open();

  // The value of kLauncherVariable for one rank.
  [[nodiscard]] std::string setting(size_t position, uint32_t world_size) const;
  // Adds this socket to what the launcher's setting() has given.
  void name_as_warden(std::string& setting) const;
  [[nodiscard]] int descriptor() const { return socket_.get(); }
  // Those that have come.
  [[nodiscard]] std::vector<Received> take() const;

 private:
  std::string name_;
  Descriptor socket_;
};

}  // namespace pset::launch
