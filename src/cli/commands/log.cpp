// pset log
#include <algorithm>
#include <deque>

#include "cli/commands.hpp"
#include "cli/history/replay.hpp"
#include "cli/which_run.hpp"
#include "cli/words.hpp"

namespace pset::cli {
namespace {

struct LogOptions {
  std::string set;
  bool all = false;
  size_t last = 0;  // 0 for no limit
};

// With no name, any set; with no version, any version.
bool matches(const SetName& wanted, const SetName& set) {
  if (wanted.name.empty()) return true;
  return set.name == wanted.name && (wanted.version == Version() || set.version == wanted.version);
}

bool concerns(const Event& event, const SetName& wanted) {
  if (wanted.version == Version() && event.about == wanted.name) return true;
  if (event.world) return matches(wanted, event.world->world);
  if (event.kind == EventKind::kMeeting) {
    return std::ranges::any_of(event.change->met,
                               [&](const Met& met) { return matches(wanted, met.set); });
  }
  if (const auto checkpoint = event.change ? event.change->in_memory : std::nullopt) {
    return matches(wanted, checkpoint->world);
  }
  if (const std::optional<Keep> kept =
          event.kind == EventKind::kValue ? event.change->kept : std::nullopt) {
    return matches(wanted, kept->set);
  }
  return event.kind == EventKind::kVersion &&
         std::ranges::any_of(event.change->sets,
                             [&](const SetChange& set) { return matches(wanted, set.set); });
}

Json describe_moves(const Event& event, const Replay& replay) {
  const auto host = [&](std::optional<NodeId> node) {
    return node ? Json(replay.host_of(*node)) : Json();
  };
  Json moves = Json::array();
  for (const Move& move : replay.moves_in(event)) {
    moves.push_back({{"set", move.set},
                     {"ranks", format_ranges(move.ranks)},
                     {"from", host(move.from)},
                     {"to", host(move.to)}});
  }
  return moves;
}

Json describe(const Event& event, const Replay& replay, const SetName& wanted) {
  Json versions = Json::array();
  if (event.kind == EventKind::kVersion) {
    for (const SetChange& set : event.change->sets) {
      if (matches(wanted, set.set)) versions.push_back(to_text(set));
    }
  }
  Json described = Json::object();
  described["time"] = format_time(event.time);
  described["index"] = event.index.value;
  described["epoch"] = replay.directory().view().epoch().value;
  described["kind"] = to_text(event.kind);
  described["versions"] = std::move(versions);
  described["why"] = event.why;
  described["by"] = event.by;
  described["by_host"] = event.origin ? Json(replay.host_of(*event.origin)) : Json();
  described["hosts"] = replay.hosts_of(event.nodes);
  described["moves"] = describe_moves(event, replay);
  described["effects"] = replay.effects(event);
  return described;
}

std::string render_event(const Json& event) {
  std::string text = text_of(event["time"]) + "  ";
  if (!event["hosts"].empty()) text += list_some(event["hosts"]) + ": ";
  text += text_of(event["why"]);
  text += name_asker(event["by"], event["by_host"].is_null() ? "" : text_of(event["by_host"]));
  if (!event["effects"].empty()) text += "; " + list_some(event["effects"], "; ");
  if (!event["versions"].empty()) {
    text += fmt::format("; epoch {}: {}", text_of(event["epoch"]), list_some(event["versions"]));
  }
  return printable(text) + '\n';
}

int log(const Context& context, const LogOptions& options) {
  const SetName wanted = options.set.empty() ? SetName() : parse_set_name(options.set);
  require_meant_run(context.dir);
  Replay replay(context.dir);
  replay.warn_of_gap();
  std::deque<Json> tail;
  replay.run([&](const Event& event) {
    const bool routine = event.kind == EventKind::kAttach || event.kind == EventKind::kMeeting ||
                         event.kind == EventKind::kValue || event.kind == EventKind::kExit;
    if ((routine && !options.all) || (!wanted.name.empty() && !concerns(event, wanted))) return;
    if (options.last == 0) return context.out.print(describe(event, replay, wanted), render_event);
    tail.push_back(describe(event, replay, wanted));
    if (tail.size() > options.last) tail.pop_front();
  });
  if (!wanted.name.empty()) replay.require_name(wanted.name);
  if (wanted.version != Version()) std::ignore = replay.history(wanted);
  for (const Json& event : tail) context.out.print(event, render_event);
  return replay.lacks_entries() ? kExitFailure : kExitOk;
}

}  // namespace

void add_log(Commands& commands) {
  auto [app, options] = commands.add("log", "Say when and why each version came to be", log);
  app.add_option("set", options.set, "Only this set or world: NAME or NAME@VERSION");
  app.add_flag("-a,--all", options.all, "Meetings, kept values and attachments too");
  app.add_option("--last", options.last, "Only this many events, from the end")
      ->check(CLI::Range(1U, UINT32_MAX));
}

}  // namespace pset::cli
