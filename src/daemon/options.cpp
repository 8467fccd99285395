#include "daemon/options.hpp"

#include <CLI/CLI.hpp>
#include <algorithm>

#include "daemon/held_port.hpp"
#include "daemon/log_shelving.hpp"
#include "storage/stored_log.hpp"
#include "wire/resolver.hpp"

namespace pset {
namespace {

struct Flags {
  std::string dir;
  std::string listen;
  std::optional<std::string> hosts;
  std::optional<std::string> hosts_file;
  std::optional<std::string> added_file;
  std::optional<std::string> via;
  std::optional<std::string> job;
  std::optional<uint16_t> port;
  std::optional<std::string> key;
  std::optional<std::string> name;
  std::optional<std::string> rack;
  std::optional<std::string> metrics;
  bool reinstate = false;
  bool allow_unnamed = false;
};

void declare(CLI::App& app, Flags& flags) {
  const auto option = [&](const char* name, auto& value, const char* type, const char* help) {
    return app.add_option(name, value, help)->type_name(type)->check([](const std::string& text) {
      return text.empty() ? "it must not be empty" : "";
    });
  };
  option("--dir", flags.dir, "DIR", "This daemon's log and sockets; made if missing")->required();
  option("--listen", flags.listen, "HOST[:PORT]", "This node, as the others know it")->required();
  CLI::Option* hosts = option("--hosts", flags.hosts, "LIST",
                              "The job's first daemons, in order: nid[001-128,200],login1:7000");
  option("--hosts-file", flags.hosts_file, "FILE", "The same, as lines of HOST[:PORT] [RACK]")
      ->excludes(hosts);
  app.add_option(
         "--job", flags.job,
         "With the host list, it tells this job from others [$PSET_JOB, or the scheduler's job id]")
      ->type_name("NAME");
  app.add_flag("--allow-unnamed", flags.allow_unnamed,
               "Ask no name of this job or its processes, though two jobs can then mix")
      ->envname("PSET_ALLOW_UNNAMED");
  option("--port", flags.port, "PORT",
         "For hosts given without one [one that follows from the job's name, or 7738]")
      ->check(CLI::Range(1024, 65535).description(""));
  option("--key", flags.key, "FILE", "The job's secret, mode 0600; made if missing [~/.pset/key]");
  option("--name", flags.name, "NAME", "This node's name, if it joins a running job");
  option("--rack", flags.rack, "RACK", "This node's rack, if it joins a running job");
  option("--added-file", flags.added_file, "FILE",
         "A hosts file with this node's rack and address, if it joins a running job");
  option("--via", flags.via, "LIST",
         "Nodes that have joined the job, to find it through if its first hosts have gone");
  app.add_flag("--reinstate", flags.reinstate,
               "With an empty directory, join even if `pset retire` has taken this node out");
  option("--metrics", flags.metrics, "HOST:PORT", "Serve Prometheus metrics there");
  app.set_version_flag("--version", "psetd " PSET_RELEASE);
  app.footer(
      "It stays in the foreground and logs to stderr. `pset init` begins a job; a daemon that\n"
      "finds its job running, with no seat for its address, joins it.\n"
      "After SIGTERM it stays while launched ranks need it; a second signal stops it at once.\n"
      "Exit status: 0 when the job ends or on SIGTERM, 2 for bad input, otherwise 1.");
}

Result<HostList> read_hosts(const Flags& flags, uint16_t port) {
  if (flags.hosts) return parse_host_list(*flags.hosts, port);
  if (flags.hosts_file) return read_hosts_file(*flags.hosts_file, port);
  return fail(PSET_BAD_ARGUMENT, "--hosts or --hosts-file is required");
}

Result<> check_job_name(const std::string& name) {
  const auto control = [](unsigned char letter) { return std::iscntrl(letter) != 0; };
  if (name.size() <= kMaxNameBytes && std::ranges::none_of(name, control)) return {};
  return fail(PSET_BAD_ARGUMENT, "a job's name has at most {} bytes, and no control character",
              kMaxNameBytes);
}

std::optional<std::vector<Host>> recall_with_open_port(const std::filesystem::path& dir,
                                                       const JobIdentity& job) {
  const std::optional<log_format::FileHeader> header = read_log_header(dir);
  if (!header) return std::nullopt;
  const Result<Descriptor> port = hold_port(header->owner);
  return recall_hosts(dir, job);
}

// A restart asks no name service: that may be slow, and may have forgotten the dead.
Result<ResolvedHosts> locate_hosts(const Flags& flags, const HostList& list,
                                   const JobIdentity& job) {
  const bool named =
      std::ranges::any_of(list, [](const auto& h) { return !is_numeric(h.address); });
  auto recalled = named ? recall_with_open_port(flags.dir, job) : std::nullopt;
  if (recalled && recalled->size() == list.size()) return ResolvedHosts{std::move(*recalled)};
  return resolve_hosts(list);
}

// --listen, with what --added-file says of it.
Result<ListedHost> read_listen(const Flags& flags, uint16_t port) {
  Result<ListedHost> self = parse_host(flags.listen, port);
  if (!self || !flags.added_file) return self;
  return read_hosts_file(*flags.added_file, port).and_then([&](HostList added) {
    const auto line = std::ranges::find_if(added, std::bind_front(same_place, *self));
    if (line != added.end()) return Result<ListedHost>(*line);
    return Result<ListedHost>(
        fail(PSET_BAD_ARGUMENT, "{} has no line for {:?}", *flags.added_file, flags.listen));
  });
}

// The listed host of that name or that address, or else a new one. A listed host may have come back
// with a new address, and that of the `last` log in this directory then differs from the first
// roster's.
Result<Host> locate_self(ListedHost self, const HostList& list, const std::vector<Host>& hosts,
                         const std::optional<log_format::FileHeader>& last) {
  const size_t at = std::ranges::find_if(list, std::bind_front(same_place, self)) - list.begin();
  if (at < list.size()) {
    const Address first = hosts[at].address;
    if (!is_unknown(first) && (!last || last->owner == first)) return hosts[at];
    self = list[at];
  }
  return resolve(self, hosts).map([&](Address address) {
    const auto listed = std::ranges::find(hosts, address, &Host::address);
    return listed != hosts.end() ? *listed : Host{address, self.name, self.rack};
  });
}

Result<> check_self(const Host& self, const std::vector<Host>& hosts) {
  if (ip_of(self.address) == 0) {
    return fail(PSET_BAD_ARGUMENT, "--listen must be the address by which others reach this node");
  }
  if (std::max(self.name.size(), self.rack.size()) > kMaxNameBytes) {
    return fail(PSET_BAD_ARGUMENT, "--name and --rack can have {} bytes at most", kMaxNameBytes);
  }
  const auto apart = std::ranges::find_if(hosts, [&](const Host& host) {
    return !is_unknown(host.address) &&
           is_loopback(ip_of(host.address)) != is_loopback(ip_of(self.address));
  });
  if (apart == hosts.end()) return {};
  return fail(
      PSET_BAD_ARGUMENT,
      "this daemon is at {} and {:?} is at {}: a job can't mix loopback and other addresses",
      to_string(self.address), apart->name, to_string(apart->address));
}

Result<Host> describe_self(const Flags& flags, uint16_t port, const HostList& list,
                           const std::vector<Host>& hosts) {
  const std::optional<log_format::FileHeader> last = read_log_header(flags.dir);
  return read_listen(flags, port)
      .and_then([&](const ListedHost& self) { return locate_self(self, list, hosts, last); })
      .and_then([&](Host self) {
        self.name = flags.name.value_or(self.name);
        self.rack = flags.rack.value_or(self.rack);
        return check_self(self, hosts).map([&] { return self; });
      });
}

// A scheduler's host file may have the nodes' names on another network than `hostname` gives.
std::optional<std::string> remark_on_other_name(const DaemonOptions& options) {
  if (options.is_listed()) return std::nullopt;
  const Ips own = addresses_of_this_machine();
  const auto listed = std::ranges::find_if(options.hosts, [&](const Host& host) {
    return port_of(host.address) == port_of(options.self.address) &&
           std::ranges::count(own, ip_of(host.address)) > 0;
  });
  if (listed == options.hosts.end()) return std::nullopt;
  return fmt::format(
      "--listen is at {}, but the list has this machine at {}; to be that host, give --listen {}",
      to_string(options.self.address), to_string(listed->address), listed->name);
}

std::vector<std::string> remarks_on(const DaemonOptions& options, const ResolvedHosts& resolved) {
  std::vector<std::string> remarks{fmt::format(
      "serving {}, with a host list of {} that begins with {}{}", describe_job(options.job.name),
      options.hosts.size(), options.hosts[0].name,
      options.is_listed() ? "" : "; this node is not listed, so it joins when it finds that job")};
  if (auto remark = remark_on_other_name(options)) remarks.push_back(*std::move(remark));
  if (!resolved.failures.empty()) {
    remarks.push_back(fmt::format("going on without {} of the hosts' addresses: {}",
                                  resolved.failures.size(), resolved.failures[0]));
  }
  if (const uint16_t port = port_of(options.self.address); is_ephemeral(port)) {
    remarks.push_back(fmt::format(
        "port {} is in net.ipv4.ip_local_port_range, so any connection may take it before a daemon "
        "does; give all daemons a --port outside that range",
        port));
  }
  return remarks;
}

// Like the first hosts, some may have gone, and the name service may have forgotten them.
Result<> interpret_via(const Flags& flags, uint16_t port, DaemonOptions& options) {
  if (!flags.via) return {};
  const Result<HostList> list = parse_host_list(*flags.via, port);
  if (const Result<> plain = list.and_then(check_names); !plain)
    return fail(plain.error().status, "--via: {}", plain.error().message);
  for (const ListedHost& host : *list) {
    if (const Result<Address> address = resolve(host, {options.self}); !address) {
      options.remarks.push_back("going on without one of --via: " + address.error().message);
    } else if (*address != options.self.address) {
      options.contacts.push_back(*address);
    }
  }
  return {};
}

Result<> interpret_hosts(const Flags& flags, DaemonOptions& options) {
  const uint16_t port = flags.port.value_or(default_port_for(options.job.name));
  const Result<HostList> list = read_hosts(flags, port);
  if (!list) return tl::unexpected(list.error());
  options.job.hosts = digest_of(*list);
  // A job is known by its list, and up to release 0.5.0 one could begin with such names.
  if (Result<> plain = check_names(*list); !plain && !recall_hosts(flags.dir, options.job))
    return plain;
  Result<ResolvedHosts> resolved = locate_hosts(flags, *list, options.job);
  if (!resolved) return tl::unexpected(resolved.error());
  options.hosts = std::exchange(resolved->hosts, {});
  return describe_self(flags, port, *list, options.hosts).and_then([&](Host self) {
    options.self = std::move(self);
    options.remarks = remarks_on(options, *resolved);
    return interpret_via(flags, port, options);
  });
}

Result<> interpret_metrics(const Flags& flags, DaemonOptions& options) {
  if (!flags.metrics) return {};
  const Result<ListedHost> host = parse_host(*flags.metrics, 0);
  if (!host) return tl::unexpected(host.error());
  if (host->port == 0) {
    return fail(PSET_BAD_ARGUMENT, "--metrics needs a port from 1024 up, as in 127.0.0.1:9738");
  }
  return resolve(*host).map([&](Address address) { options.metrics = address; });
}

Result<> interpret_key(const Flags& flags, DaemonOptions& options) {
  return (flags.key ? Result<std::filesystem::path>(*flags.key) : default_key_path())
      .and_then([&](const std::filesystem::path& path) {
        options.key_file = std::filesystem::absolute(path);
        return load_or_create_key(path);
      })
      .map([&](const Key& key) { options.key = key; });
}

Result<DaemonOptions> interpret(const Flags& flags) {
  DaemonOptions options{.dir = flags.dir,
                        .reinstate = flags.reinstate,
                        .allow_unnamed = flags.allow_unnamed,
                        .claim = JobClaim::from_environment()};
  options.job.name = flags.job.value_or(options.claim.name());
  return check_job_name(options.job.name)
      .and_then([&] { return interpret_hosts(flags, options); })
      .and_then([&] { return interpret_metrics(flags, options); })
      .and_then([&] { return interpret_key(flags, options); })
      .map([&] { return std::move(options); });
}

}  // namespace

bool DaemonOptions::is_listed() const {
  return std::ranges::count(hosts, self.address, &Host::address) > 0;
}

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
  // tl::expected's own conversion builds the value over a default one, and leaks what that owns.
  return interpret(flags).map([](DaemonOptions&& options) {
    return std::variant<DaemonOptions, Printout>(std::move(options));
  });
}

}  // namespace pset
