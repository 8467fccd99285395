#include "daemon/options.hpp"

#include <CLI/CLI.hpp>
#include <algorithm>

#include "base/address.hpp"
#include "wire/hosts.hpp"

namespace pset {
namespace {

struct Flags {
  std::string dir;
  std::string listen;
  std::optional<std::string> hosts;
  std::optional<std::string> hosts_file;
  std::optional<std::string> key;
  std::optional<std::string> name;
  std::optional<std::string> rack;
  std::optional<std::string> metrics;
};

void declare(CLI::App& app, Flags& flags) {
  const auto option = [&](const char* name, auto& value, const char* type, const char* help) {
    return app.add_option(name, value, help)->type_name(type)->check([](const std::string& text) {
      return text.empty() ? "it must not be empty" : "";
    });
  };
  option("--dir", flags.dir, "DIR", "This daemon's log and sockets; made if missing")->required();
  option("--listen", flags.listen, "HOST[:PORT]", "This node's address; the default port is 7738")
      ->required();
  CLI::Option* hosts = option("--hosts", flags.hosts, "LIST",
                              "The job's first daemons, in order: nid[001-128,200],login1:7000");
  option("--hosts-file", flags.hosts_file, "FILE", "The same, as lines of HOST[:PORT] [RACK]")
      ->excludes(hosts);
  option("--key", flags.key, "FILE", "The job's secret, mode 0600; made if missing [~/.pset/key]");
  option("--name", flags.name, "NAME", "This node's name, if it joins a running job");
  option("--rack", flags.rack, "RACK", "This node's rack, if it joins a running job");
  option("--metrics", flags.metrics, "HOST:PORT", "Serve Prometheus metrics there");
  app.set_version_flag("--version", "psetd " PSET_RELEASE);
  app.footer(
      "It stays in the foreground and logs to stderr. `pset init` begins a job; a daemon that\n"
      "finds one running, with no seat for its address, joins it.\n"
      "Exit status: 0 when the job ends or on SIGTERM, 2 for bad input, otherwise 1.");
}

Result<std::vector<Host>> read_hosts(const Flags& flags) {
  if (flags.hosts) return parse_host_list(*flags.hosts);
  if (flags.hosts_file) return read_hosts_file(*flags.hosts_file);
  return fail(PSET_BAD_ARGUMENT, "--hosts or --hosts-file is required");
}

Result<> check_self(const Host& self, const std::vector<Host>& hosts) {
  if (ip_of(self.address) == 0) {
    return fail(PSET_BAD_ARGUMENT, "--listen must be the address by which others reach this node");
  }
  if (std::max(self.name.size(), self.rack.size()) > kMaxNameBytes) {
    return fail(PSET_BAD_ARGUMENT, "--name and --rack can have {} bytes at most", kMaxNameBytes);
  }
  // Many systems map their own name to 127.0.1.1, where no other node can reach them.
  const auto apart = std::ranges::find_if(hosts, [&](const Host& host) {
    return is_loopback(ip_of(host.address)) != is_loopback(ip_of(self.address));
  });
  if (apart == hosts.end()) return {};
  return fail(
      PSET_BAD_ARGUMENT,
      "this daemon is at {} and {:?} is at {}: a job can't mix loopback and other addresses",
      to_string(self.address), apart->name, to_string(apart->address));
}

Result<Host> describe_self(const Flags& flags, const std::vector<Host>& hosts) {
  return resolve(flags.listen).and_then([&](Address address) {
    const auto listed = std::ranges::find(hosts, address, &Host::address);
    Host self = listed != hosts.end() ? *listed : Host{.address = address, .name = flags.listen};
    self.name = flags.name.value_or(self.name);
    self.rack = flags.rack.value_or(self.rack);
    return check_self(self, hosts).map([&] { return self; });
  });
}

Result<std::optional<Address>> metrics_address(const Flags& flags) {
  if (!flags.metrics) return std::nullopt;
  if (flags.metrics->find(':') == std::string::npos) {
    return fail(PSET_BAD_ARGUMENT, "--metrics needs a port, as in 127.0.0.1:9738");
  }
  return resolve(*flags.metrics);
}

Result<DaemonOptions> interpret(const Flags& flags) {
  Result<std::vector<Host>> hosts = read_hosts(flags);
  if (!hosts) return tl::unexpected(hosts.error());
  const Result<Host> self = describe_self(flags, *hosts);
  if (!self) return tl::unexpected(self.error());
  const Result<std::optional<Address>> metrics = metrics_address(flags);
  if (!metrics) return tl::unexpected(metrics.error());
  const Result<Key> key =
      flags.key ? load_or_create_key(*flags.key) : default_key_path().and_then(load_or_create_key);
  if (!key) return tl::unexpected(key.error());
  return DaemonOptions{flags.dir, *self, std::move(*hosts), *key, *metrics};
}

}  // namespace

Result<std::variant<DaemonOptions, Printout>> parse_daemon_options(
    std::span<const char* const> arguments) {
  CLI::App app("The pset daemon: one runs on each node of a job.", "psetd");
  Flags flags;
  declare(app, flags);
  try {
    app.parse(static_cast<int>(arguments.size()), arguments.data());
  } catch (const CLI::CallForHelp&) {
    return Printout{app.help()};
  } catch (const CLI::CallForVersion&) {
    return Printout{app.version() + '\n'};
  } catch (const CLI::ParseError& error) {
    return fail(PSET_BAD_ARGUMENT, "{}; see psetd --help", error.what());
  }
  return interpret(flags);
}

}  // namespace pset
