// pset hosts
#include "wire/hosts.hpp"

#include <algorithm>

#include "base/fresh_name.hpp"
#include "cli/commands.hpp"
#include "cli/commands/site_files.hpp"
#include "wire/key.hpp"
#include "wire/resolver.hpp"

namespace pset::cli {
namespace {

struct HostsOptions {
  std::string list;
  std::string file;
  std::string racks;
  std::string addresses;
  bool resolve = false;
};

HostList read_list(const HostsOptions& options) {
  if (!options.file.empty()) return must(read_hosts_file(options.file));
  const std::vector<std::string> names = must(expand_hosts(options.list));
  return must(parse_hosts_file(fmt::to_string(fmt::join(names, "\n")), "the host list"));
}

const std::string* find_host(const ByHost& table, const std::string& host) {
  auto found = table.find(lowered(host));
  if (found == table.end()) found = table.find(lowered(without_domain(host)));
  return found == table.end() ? nullptr : &found->second;
}

void add_racks(HostList& hosts, const std::string& path) {
  const ByHost racks = read_racks(path);
  for (ListedHost& host : hosts) {
    if (const std::string* rack = find_host(racks, host.host)) host.rack = *rack;
  }
  if (const size_t rackless = std::ranges::count(hosts, "", &ListedHost::rack); rackless > 0) {
    progress(fmt::format("{} has no rack for {} of {} hosts", path, rackless, hosts.size()));
  }
}

void add_addresses(HostList& hosts, const std::string& path) {
  const ByHost addresses = read_addresses(path);
  bool any = false;
  for (ListedHost& host : hosts) {
    if (const std::string* given = find_host(addresses, host.host)) {
      host.address = *given;
      any = true;
    }
  }
  if (!any) progress(fmt::format("{} has no line HOST ADDRESS for any of these hosts", path));
}

void resolve_all(HostList& hosts) {
  const ResolvedHosts resolved = must(resolve_hosts(hosts));
  for (const std::string& failure : resolved.failures) progress(failure);
  for (size_t at = 0; at < hosts.size(); ++at) {
    const Address address = resolved.hosts[at].address;
    if (!is_unknown(address)) hosts[at].address = ip_to_string(ip_of(address));
  }
}

std::string render(const Json& result) {
  std::string text;
  for (const Json& entry : result["hosts"]) {
    text += text_of(entry["host"]);
    if (!entry["rack"].is_null()) {
      const std::string rack = text_of(entry["rack"]);
      const bool is_number = rack.find_first_not_of("0123456789") == std::string::npos;
      text += (is_number || rack.find_first_of(":=") != std::string::npos ? " rack=" : " ") + rack;
    }
    if (entry.contains("address")) text += " address=" + text_of(entry["address"]);
    text += '\n';
  }
  return text;
}

int hosts(const Context& context, const HostsOptions& options) {
  HostList hosts = read_list(options);
  must(check_names(hosts));
  if (!options.racks.empty()) add_racks(hosts, options.racks);
  if (!options.addresses.empty()) add_addresses(hosts, options.addresses);
  if (options.resolve) resolve_all(hosts);
  Json entries = Json::array();
  for (const ListedHost& host : hosts) {
    Json entry{{"host", host.name}, {"rack", host.rack.empty() ? Json() : Json(host.rack)}};
    if (host.address != host.host) entry["address"] = host.address;
    entries.push_back(std::move(entry));
  }
  context.out.print({{"hosts", entries}}, render);
  return kExitOk;
}

struct NameOptions {
  std::string stem = "job";
};

int print_name(const Context& context, const NameOptions& options) {
  context.out.print({{"name", fresh_name(options.stem, random_id())}},
                    [](const Json& made) { return made["name"].get<std::string>() + '\n'; });
  return kExitOk;
}

}  // namespace

void add_hosts(Commands& commands) {
  auto [naming, name] = commands.add("name", "Print a name for one run, for PSET_JOB", print_name);
  naming.add_option("stem", name.stem, "What the name begins with");
  auto [app, options] = commands.add("hosts", "Print a hosts file for psetd, with racks", hosts);
  CLI::Option* list =
      app.add_option("list", options.list, "The job's hosts, as in $SLURM_JOB_NODELIST");
  app.add_option("--file", options.file, "The same from a host file of PBS, MPICH or Open MPI")
      ->type_name("FILE")
      ->check(refuse_empty)
      ->excludes(list);
  app.add_option("--racks", options.racks, "Lines of HOSTS RACK, or Slurm's topology")
      ->type_name("FILE")
      ->check(refuse_empty);
  app.add_option("--addresses", options.addresses, "Lines of HOST ADDRESS, or Slurm's nodes")
      ->type_name("FILE")
      ->check(refuse_empty);
  app.add_flag("--resolve", options.resolve, "Look the addresses up now, so that no daemon has to");
}

}  // namespace pset::cli
