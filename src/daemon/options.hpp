// psetd's command line.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "agreement/entry.hpp"
#include "wire/key.hpp"

namespace pset {

struct DaemonOptions {
  std::filesystem::path dir;
  Host self;
  std::vector<Host> hosts;
  Key key;
  std::optional<Address> metrics;
};

// The answer to --help or --version.
struct Printout {
  std::string text;
};

// Resolves the hosts, and loads or makes the key.
[[nodiscard]] Result<std::variant<DaemonOptions, Printout>> parse_daemon_options(
    std::span<const char* const> arguments);

}  // namespace pset
