#include "cli/commands/get.hpp"

#include <unordered_map>

#include "cli/history/replay.hpp"
#include "cli/observer.hpp"
#include "cli/which_run.hpp"
#include "cli/words.hpp"

namespace pset::cli {
namespace {

struct GetOptions {
  std::string set;
  bool all_ranks = false;
  std::string ranks;
};

// One version, from a daemon or from a log.
struct Listing {
  SetName id;
  Epoch epoch;
  std::vector<uint32_t> members;
  std::unordered_map<uint32_t, Attached> processes;  // its members at least
  std::vector<std::string> hosts;                    // by node
};

Listing ask_daemon(const std::filesystem::path& dir, const SetName& name) {
  Observer observer(find_job(dir));
  const SetHandle set =
      name.version == Version() ? set_in(*observer.latest(), name.name) : observer.history(name);
  Listing listing{{name.name, Version(pset_set_version(set.get()))},
                  Epoch(pset_set_epoch(set.get())),
                  members_of(*set)};
  for (const uint32_t member : listing.members) {
    if (member == PSET_VACANT) continue;
    const pset_member_info info = observer.describe(member);
    listing.processes[member] = {
        .node = NodeId(info.node), .label = {info.launch, info.rank}, .contact = info.contact};
  }
  // Asked last, so that it has the seats of all members, if the daemon is still there.
  if (const Result<Daemon> daemon = find_daemon(dir, {.roster = true})) {
    for (const admin::Seat& seat : daemon->status.roster) listing.hosts.push_back(seat.host.name);
  }
  return listing;
}

Listing read_log(const std::filesystem::path& dir, const SetName& name) {
  Listing listing{name};
  require_meant_run(dir);
  Replay replay(dir);
  replay.warn_of_gap();
  replay.run([&](const Event& event) {
    if (event.kind != EventKind::kAttach) return;
    for (const Attached& row : event.change->attached.rows()) {
      listing.processes[row.process.value] = row;
    }
  });
  const SetPointer set = replay.history(name);
  listing.epoch = set->epoch;
  listing.members = expand(set->members.runs());
  for (NodeId node; node.value < replay.roster().seats(); node = node.next()) {
    listing.hosts.push_back(replay.host_of(node));
  }
  return listing;
}

// A log can't say what is latest, but it has every version that it has seen committed.
Listing find_listing(const std::filesystem::path& dir, const SetName& name) {
  const auto has_log = [](const std::filesystem::path& node) { return exists(node / "log"); };
  const Result<Daemon> daemon = find_daemon(dir);
  const bool saved = name.version != Version() &&
                     (!daemon || daemon->status.ended || may_be_a_straggler(*daemon, dir)) &&
                     std::ranges::any_of(daemon_directories(dir), has_log);
  return saved ? read_log(dir, name) : ask_daemon(dir, name);
}

Json describe_rank(const Listing& listing, uint32_t rank) {
  if (rank >= listing.members.size()) {
    throw Failure(PSET_BAD_ARGUMENT, "{} has no rank {}: its size is {}", listing.id.name, rank,
                  listing.members.size());
  }
  Json row{{"rank", rank},    {"process", nullptr}, {"node", nullptr},
           {"host", nullptr}, {"label", nullptr},   {"contact", nullptr}};
  const uint32_t member = listing.members[rank];
  if (member == PSET_VACANT) return row;
  const Attached& process = listing.processes.at(member);
  row["process"] = member;
  row["node"] = process.node.value;
  if (process.node.value < listing.hosts.size()) row["host"] = listing.hosts[process.node.value];
  row["label"] = fmt::format("{}:{}", process.label.launch, process.label.rank);
  row["contact"] = process.contact;
  return row;
}

std::string render_set(const Json& set) {
  std::string text =
      fmt::format("{}@{}: {}, since epoch {}\n", text_of(set["name"]), text_of(set["version"]),
                  counted(set["size"], "rank"), text_of(set["epoch"]));
  if (set.contains("ranks")) {
    return text + table(set["ranks"], {"rank", "process", "node", "host", "label", "contact"});
  }
  for (const char* key : {"members", "nodes", "vacant"}) {
    const std::string ranges = text_of(set[key]);
    if (!ranges.empty()) text += fmt::format("{:9}{}\n", key, ranges);
  }
  return text;
}

int get(const Context& context, const GetOptions& options) {
  const SetName name = parse_set_name(options.set);
  Runs ranks = must(parse_ranges(options.ranks));
  const Listing listing = find_listing(context.dir, name);

  Bitmap nodes;
  for (const uint32_t member : listing.members) {
    if (member != PSET_VACANT) nodes.set(listing.processes.at(member).node);
  }
  const auto size = static_cast<uint32_t>(listing.members.size());
  Json result = summary_of(listing.id, listing.epoch, size, vacant_ranks(listing.members));
  result["members"] = ranges_of(listing.members);
  result["nodes"] = ranges_of(nodes);
  if (options.all_ranks || !ranks.empty()) {
    if (ranks.empty()) ranks = {{0, size, 1}};
    Json& rows = result["ranks"] = Json::array();
    for (const uint32_t rank : expand(ranks)) rows.push_back(describe_rank(listing, rank));
  }
  context.out.print(result, render_set);
  return kExitOk;
}

}  // namespace

void add_get(Commands& commands) {
  auto [app, options] = commands.add("get", "Show a set's latest version, or the one named", get);
  app.add_option("set", options.set, "NAME or NAME@VERSION")->required();
  app.add_flag("-l,--long", options.all_ranks,
               "A line for each rank: its process, node, label and contact");
  app.add_option("--ranks", options.ranks, "Such lines for these ranks only")->type_name("RANGES");
}

}  // namespace pset::cli
