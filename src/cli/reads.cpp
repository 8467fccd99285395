// pset ls, pset get, pset watch
#include <map>

#include "cli/commands.hpp"
#include "cli/daemons.hpp"
#include "cli/observer.hpp"
#include "cli/words.hpp"

namespace pset::cli {
namespace {

int ls(const Context& context, const NoOptions& /*options*/) {
  Observer observer(find_job(context.dir));
  const ViewHandle view = observer.latest();
  context.out.print({{"epoch", pset_view_epoch(view.get())}, {"sets", summaries_of(*view)}},
                    [](const Json& result) { return table_of_sets(result["sets"]); });
  return kExitOk;
}

struct GetOptions {
  std::string set;
  bool all_ranks = false;
  std::string ranks;
};

Json describe_rank(Observer& observer, const admin::Status& status, const pset_set& set,
                   uint32_t rank) {
  if (rank >= pset_set_size(&set)) {
    throw Failure(PSET_BAD_ARGUMENT, "{} has no rank {}: its size is {}", pset_set_name(&set), rank,
                  pset_set_size(&set));
  }
  Json row{{"rank", rank},    {"process", nullptr}, {"node", nullptr},
           {"host", nullptr}, {"label", nullptr},   {"contact", nullptr}};
  const uint32_t member = pset_set_member(&set, rank);
  if (member == PSET_VACANT) return row;
  const pset_member_info info = observer.describe(member);
  row["process"] = member;
  row["node"] = info.node;
  if (info.node < status.roster.size()) row["host"] = status.roster[info.node].host.name;
  row["label"] = fmt::format("{}:{}", info.launch, info.rank);
  row["contact"] = info.contact;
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
  const bool each_rank = options.all_ranks || !ranks.empty();
  const Daemon daemon = find_job(context.dir, {.roster = each_rank});
  Observer observer(daemon);
  const SetHandle set =
      name.version == Version() ? set_in(*observer.latest(), name.name) : observer.history(name);

  const std::vector<uint32_t> members = members_of(*set);
  Bitmap nodes;
  for (const uint32_t member : members) {
    if (member != PSET_VACANT) nodes.set(NodeId(observer.describe(member).node));
  }
  Json result = summary_of(*set);
  result["members"] = ranges_of(members);
  result["nodes"] = ranges_of(nodes);
  if (each_rank) {
    if (ranks.empty()) ranks = {{0, pset_set_size(set.get()), 1}};
    Json& rows = result["ranks"] = Json::array();
    for (const uint32_t rank : expand(ranks)) {
      rows.push_back(describe_rank(observer, daemon.status, *set, rank));
    }
  }
  context.out.print(result, render_set);
  return kExitOk;
}

struct WatchOptions {
  std::vector<std::string> names;
  uint64_t count = UINT64_MAX;
};

// Tells how each view differs from the one before.
class Changes {
 public:
  explicit Changes(std::vector<std::string> wanted) : wanted_(std::move(wanted)) {}

  Json next(const pset_view& view, uint64_t skipped) {
    Json change{{"epoch", pset_view_epoch(&view)},
                {"skipped", sets_.empty() ? 0 : skipped},
                {"sets", Json::array()},
                {"deleted", Json::array()}};
    std::erase_if(sets_, [&](const auto& known) {
      const bool gone = pset_view_version(&view, known.first.c_str()) == 0;
      if (gone) change["deleted"].push_back(known.first);
      return gone;
    });
    for (const std::string& name : wanted_.empty() ? names_in(view) : wanted_) {
      const uint64_t version = pset_view_version(&view, name.c_str());
      if (version == 0) continue;
      SetHandle& known = sets_[name];
      if (known && pset_set_version(known.get()) == version) continue;
      const SetHandle before = std::exchange(known, set_in(view, name));
      Json& summary = change["sets"].emplace_back(summary_of(*known));
      summary["changed"] = before ? changed_ranks(*before, *known) : "";
    }
    return change;
  }

 private:
  static std::string changed_ranks(const pset_set& from, const pset_set& to) {
    std::vector<uint32_t> ranks(pset_set_size(&to));
    ranks.resize(pset_set_diff(&from, &to, ranks.data(), ranks.size()));
    return ranges_of(ranks);
  }

  std::vector<std::string> wanted_;  // empty for all
  std::map<std::string, SetHandle> sets_;
};

std::string render_change(const Json& change) {
  const std::string epoch = "epoch " + text_of(change["epoch"]);
  std::string text;
  if (change["skipped"] != 0)
    text += fmt::format("({} skipped)\n", counted(change["skipped"], "epoch"));
  for (const Json& set : change["sets"]) {
    text += fmt::format("{}: {}@{} has {}", epoch, text_of(set["name"]), text_of(set["version"]),
                        counted(set["size"], "rank"));
    for (const char* key : {"changed", "vacant"}) {
      const std::string ranges = abridged(set[key]);
      if (!ranges.empty()) text += fmt::format("; {}: {}", key, ranges);
    }
    text += '\n';
  }
  for (const Json& name : change["deleted"]) {
    text += fmt::format("{}: {} deleted\n", epoch, text_of(name));
  }
  return text;
}

// A name that is not there yet may come, so it gets a warning and no error.
void warn_of_unknown(const pset_view& view, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (pset_view_version(&view, name.c_str()) != 0) continue;
    progress(fmt::format("so far, {}", unknown_name("set", name, names_in(view)).what()));
  }
}

int watch(const Context& context, const WatchOptions& options) {
  for (const std::string& name : options.names) must(check_name(name));
  Observer observer(find_job(context.dir));
  Changes changes(options.names);
  bool first = true;
  for (uint64_t shown = 0; shown < options.count;) {
    const Observer::Next next = observer.next(PSET_FOREVER);
    if (next.ended) {
      context.out.say({{"ended", *next.ended}},
                      fmt::format("the job has ended with status {}", *next.ended));
      break;
    }
    if (std::exchange(first, false)) warn_of_unknown(*next.view, options.names);
    const Json change = changes.next(*next.view, next.skipped);
    if (change["sets"].empty() && change["deleted"].empty()) continue;
    context.out.print(change, render_change);
    ++shown;
  }
  return kExitOk;
}

}  // namespace

void add_reads(Commands& commands) {
  commands.add("ls", "List the latest version of every set", ls);

  auto getting = commands.add("get", "Show a set's latest version, or the one named", get);
  getting.app.add_option("set", getting.options.set, "NAME or NAME@VERSION")->required();
  getting.app.add_flag("-l,--long", getting.options.all_ranks,
                       "A line for each rank: its process, node, label and contact");
  getting.app.add_option("--ranks", getting.options.ranks, "Such lines for these ranks only")
      ->type_name("RANGES");

  auto watching = commands.add("watch", "Print each new version, until the job ends", watch);
  watching.app.add_option("names", watching.options.names, "Only these sets");
  watching.app.add_option("--count", watching.options.count, "Stop after this many epochs");
}

}  // namespace pset::cli
