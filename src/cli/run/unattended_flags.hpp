// The launcher's flags for hangs, failed restarts and bad nodes.
#pragma once

#include <CLI/CLI.hpp>
#include <span>

#include "launch/policy/options.hpp"

namespace pset::cli {

class UnattendedFlags {
 public:
  [[nodiscard]] std::vector<CLI::Option*> add_to(CLI::App& app);
  // Those that differ from their defaults, for `pset launch`.
  [[nodiscard]] std::vector<std::string> words() const;
  // Fails if they don't fit each other, or a program that is repaired in place.
  void check(bool in_place) const;
  // Fails if some of them need a progress limit, which neither a flag nor a declared world gives.
  void fill(launch::Plan& plan, std::span<const WorldTerms> worlds) const;

 private:
  // An NFS server keeps a lost client's locks for 90 s.
  static constexpr Duration kDefaultRetryTime = std::chrono::minutes(2);

  launch::Watch watch_;
  Duration retry_for_ = kDefaultRetryTime;
  std::string restart_on_;
};

}  // namespace pset::cli
