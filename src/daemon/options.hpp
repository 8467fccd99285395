// psetd's command line.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "agreement/entry.hpp"
#include "wire/handshake.hpp"

namespace pset {

struct DaemonOptions {
  std::filesystem::path dir;
  Host self;
  std::vector<Host> hosts;
  std::vector<Address> contacts;
  bool reinstate = false;
  bool allow_unnamed = false;
  Key key;
  std::optional<Address> metrics;
  std::filesystem::path key_file;  // absolute
  JobIdentity job;
  JobClaim claim;                    // as this job's processes will make it
  std::vector<std::string> remarks;  // for the daemon's messages
  // The runs whose logs this OS process has put away. It grows, and only the event loop uses it.
  std::shared_ptr<std::vector<JobId>> left_runs = std::make_shared<std::vector<JobId>>();

  [[nodiscard]] Identity identity() const { return {self.address, key, job.digests()}; }
  // Whether `self` is one of `hosts`.
  [[nodiscard]] bool is_listed() const;
};

// The answer to --help or --version.
struct Printout {
  std::string text;
};

// Resolves the hosts, unless the directory has the job's log, and loads or makes the key.
[[nodiscard]] Result<std::variant<DaemonOptions, Printout>> parse_daemon_options(
    std::span<const char* const> arguments);

}  // namespace pset
