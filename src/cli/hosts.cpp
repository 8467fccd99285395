// pset hosts
#include "wire/hosts.hpp"

#include <iterator>
#include <sstream>
#include <unordered_map>

#include "base/files.hpp"
#include "cli/commands.hpp"

namespace pset::cli {
namespace {

struct HostsOptions {
  std::string list;
  std::string racks;
};

struct Rack {
  std::string name;
  std::string hosts;
};

// `scontrol show topology` also lists the nodes under each higher switch, which is no rack.
std::optional<Rack> parse_switch(const std::vector<std::string>& words) {
  std::unordered_map<std::string, std::string> fields;
  for (const std::string& word : words) {
    const size_t equals = word.find('=');
    fields[CLI::detail::to_lower(word.substr(0, equals))] = word.substr(equals + 1);
  }
  if (fields.contains("switches") || !fields.contains("nodes")) return std::nullopt;
  const std::string name =
      fields.contains("blockname") ? fields["blockname"] : fields["switchname"];
  if (name.empty()) throw Failure(PSET_BAD_ARGUMENT, "expected SwitchName= or BlockName=");
  return Rack{name, fields["nodes"]};
}

std::optional<Rack> parse_line(const std::string& line) {
  std::istringstream text(line.substr(0, line.find('#')));
  const std::vector<std::string> words(std::istream_iterator<std::string>(text), {});
  if (words.empty()) return std::nullopt;
  if (words[0].find('=') != std::string::npos) return parse_switch(words);
  if (words.size() != 2) throw Failure(PSET_BAD_ARGUMENT, "expected HOSTS RACK");
  return Rack{words[1], words[0]};
}

// From each host to its rack. A host under two switches belongs to the first.
std::unordered_map<std::string, std::string> read_racks(const std::string& path) {
  std::unordered_map<std::string, std::string> racks;
  std::istringstream lines(must(read_text_file(path)));
  size_t number = 1;
  for (std::string line; std::getline(lines, line); ++number) {
    try {
      const std::optional<Rack> rack = parse_line(line);
      if (!rack) continue;
      for (const std::string& host : must(expand_hosts(rack->hosts)))
        racks.emplace(host, rack->name);
    } catch (const Failure& failure) {
      throw Failure(PSET_BAD_ARGUMENT, "{}:{}: {}", path, number, failure.what());
    }
  }
  return racks;
}

std::string render(const Json& result) {
  std::string text;
  for (const Json& entry : result["hosts"]) {
    text += text_of(entry["host"]);
    text += entry["rack"].is_null() ? "\n" : fmt::format(" {}\n", text_of(entry["rack"]));
  }
  return text;
}

int hosts(const Context& context, const HostsOptions& options) {
  const std::vector<std::string> names = must(expand_hosts(options.list));
  if (names.empty()) throw Failure(PSET_BAD_ARGUMENT, "the host list names no host");
  std::unordered_map<std::string, std::string> racks;
  if (!options.racks.empty()) racks = read_racks(options.racks);
  Json entries = Json::array();
  size_t rackless = 0;
  for (const std::string& name : names) {
    const auto rack = racks.find(name.substr(0, name.find(':')));
    rackless += rack == racks.end() ? 1 : 0;
    entries.push_back(
        {{"host", name}, {"rack", rack == racks.end() ? Json() : Json(rack->second)}});
  }
  if (!options.racks.empty() && rackless > 0) {
    progress(
        fmt::format("{} has no rack for {} of {} hosts", options.racks, rackless, names.size()));
  }
  context.out.print({{"hosts", entries}}, render);
  return kExitOk;
}

}  // namespace

void add_hosts(Commands& commands) {
  auto [app, options] = commands.add("hosts", "Print a hosts file for psetd, with racks", hosts);
  app.add_option("list", options.list, "The job's hosts, as in $SLURM_JOB_NODELIST")->required();
  app.add_option("--racks", options.racks, "Lines of HOSTS RACK, or Slurm's topology")
      ->type_name("FILE");
}

}  // namespace pset::cli
