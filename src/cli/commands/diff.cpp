// pset diff
#include <unordered_map>

#include "cli/commands.hpp"
#include "cli/history/replay.hpp"
#include "cli/which_run.hpp"
#include "cli/words.hpp"

namespace pset::cli {
namespace {

struct DiffOptions {
  std::string from;
  std::string to;
};

// The members of one set that the other lacks, with their ranks.
struct Only {
  Runs ranks;
  Runs processes;
};

using RankIndex = std::unordered_map<uint32_t, uint32_t>;

RankIndex index_ranks(const std::vector<uint32_t>& members) {
  RankIndex ranks(members.size());
  for (uint32_t rank = 0; rank < members.size(); ++rank) ranks[members[rank]] = rank;
  return ranks;
}

Json describe_only(const std::vector<uint32_t>& members, const RankIndex& other,
                   const Replay& replay) {
  Only only;
  for (uint32_t rank = 0; rank < members.size(); ++rank) {
    if (members[rank] == PSET_VACANT || other.contains(members[rank])) continue;
    append(only.ranks, rank);
    append(only.processes, members[rank]);
  }
  const Bitmap nodes = replay.nodes_of(only.processes);
  return {{"count", length(only.ranks)},
          {"ranks", format_ranges(only.ranks)},
          {"processes", format_ranges(only.processes)},
          {"nodes", ranges_of(nodes)},
          {"hosts", replay.hosts_of(nodes)}};
}

Json describe_moved(const std::vector<uint32_t>& from, const RankIndex& to) {
  Runs old_ranks;
  Runs new_ranks;
  for (uint32_t rank = 0; rank < from.size(); ++rank) {
    const auto found = to.find(from[rank]);
    if (from[rank] == PSET_VACANT || found == to.end() || found->second == rank) continue;
    append(old_ranks, rank);
    append(new_ranks, found->second);
  }
  return {{"count", length(old_ranks)},
          {"from", format_ranges(old_ranks)},
          {"to", format_ranges(new_ranks)}};
}

Json describe_side(const Set& set) {
  return {{"set", to_text(set.id)},
          {"epoch", set.epoch.value},
          {"size", set.members.size()},
          {"vacancies", set.members.vacancies()}};
}

std::string render_side(const char* mark, const Json& side) {
  return fmt::format("{} {}: {}, {} vacant, epoch {}\n", mark, text_of(side["set"]),
                     counted(side["size"], "rank"), text_of(side["vacancies"]),
                     text_of(side["epoch"]));
}

std::string render_diff(const Json& diff) {
  std::string text;
  for (const char* key : {"removed", "added"}) {
    const Json& only = diff[key];
    if (only["count"] == 0) continue;
    text += fmt::format("{:8}{} at ranks {}: processes {} on {} ({})\n", key,
                        text_of(only["count"]), text_of(only["ranks"]), text_of(only["processes"]),
                        named("node", only["nodes"]), printable(list_some(only["hosts"])));
  }
  if (const Json& moved = diff["moved"]; moved["count"] != 0) {
    text += fmt::format("{:8}{} from ranks {} to {}\n", "moved", text_of(moved["count"]),
                        text_of(moved["from"]), text_of(moved["to"]));
  }
  return render_side("---", diff["from"]) + render_side("+++", diff["to"]) +
         (text.empty() ? "the same processes at the same ranks\n" : text);
}

SetPointer version_of(Replay& replay, SetName set) {
  if (set.version == Version()) set.version = replay.directory().view().last_version(set.name);
  return replay.history(set);
}

int diff(const Context& context, const DiffOptions& options) {
  SetName from_name = parse_set_name(options.from);
  const SetName to_name = options.to.empty() ? SetName{from_name.name} : parse_set_name(options.to);
  require_meant_run(context.dir);
  Replay replay(context.dir);
  replay.warn_of_gap();
  Version last_but_one;
  replay.run([&](const Event& event) {
    const Version before = replay.before().last_version(from_name.name);
    if (event.kind == EventKind::kVersion &&
        before != replay.directory().view().last_version(from_name.name)) {
      last_but_one = before;
    }
  });
  // A name alone asks for its last change, and not for a version against itself.
  if (options.to.empty() && from_name.version == Version()) from_name.version = last_but_one;
  const SetPointer from = version_of(replay, from_name);
  const SetPointer to = version_of(replay, to_name);

  const std::vector<uint32_t> before = expand(from->members.runs());
  const std::vector<uint32_t> after = expand(to->members.runs());
  const RankIndex new_ranks = index_ranks(after);
  context.out.print({{"from", describe_side(*from)},
                     {"to", describe_side(*to)},
                     {"removed", describe_only(before, new_ranks, replay)},
                     {"added", describe_only(after, index_ranks(before), replay)},
                     {"moved", describe_moved(before, new_ranks)}},
                    render_diff);
  // The last version may lie beyond the damage.
  const bool needs_last = from_name.version == Version() || to_name.version == Version();
  return needs_last && replay.lacks_entries() ? kExitFailure : kExitOk;
}

}  // namespace

void add_diff(Commands& commands) {
  auto [app, options] = commands.add("diff", "Show who differs between two versions", diff);
  app.add_option("from", options.from, "NAME@VERSION, or NAME alone for its last change")
      ->required();
  app.add_option("to", options.to, "NAME@VERSION; by default, the last version in the log");
}

}  // namespace pset::cli
