// The socket on which one world's processes report to their launcher, from the preloaded library.
#pragma once

#include <filesystem>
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

  // With a world's `folder`, it also has kProgressSocket there.
  [[nodiscard]] static Result<Reports> open(const std::filesystem::path& folder = {});

  // The value of kLauncherVariable for one rank.
  [[nodiscard]] std::string setting(size_t position, uint32_t world_size) const;
  // Adds this socket to what the launcher's setting() has given.
  void name_as_warden(std::string& setting) const;
  // It is readable when a report has come.
  [[nodiscard]] int descriptor() const { return (both_ ? both_ : socket_).get(); }
  // Those that have come.
  [[nodiscard]] std::vector<Received> take() const;

 private:
  [[nodiscard]] Result<> listen_in(const std::filesystem::path& folder);

  std::string name_;  // with the password
  Descriptor socket_;
  Descriptor in_folder_;
  Descriptor both_;  // an epoll of the two
};

}  // namespace pset::launch
