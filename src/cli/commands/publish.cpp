// pset publish
#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <span>

#include "cli/commands.hpp"
#include "cli/commands/planned_move.hpp"
#include "cli/daemons.hpp"
#include "cli/observer.hpp"
#include "cli/words.hpp"
#include "client/handles.hpp"
#include "local/job_note.hpp"

namespace pset::cli {
namespace {

constexpr const char* kGrammar =
    R"(Edits, any number of them, are applied in one epoch or not at all:
  create NAME MEMBERS            add SET MEMBERS         union NAME SET,SET...
  delete SET                     remove SET MEMBERS      intersection NAME SET,SET...
  replace SET RANK MEMBER                                difference NAME SET,SET...
SET is NAME@V, which fails unless V is still current, or NAME for the latest version.
MEMBERS is a comma-separated list of process ids (7, 1-16), ranks of a set (ocean/0-3),
and waiting spares (spare, or spare:4 for four); or it is none.

Example: pset publish create io ocean/0-3,spare remove ocean@6 ocean/0-3)";

struct PublishOptions {
  std::vector<std::string> words;
  std::string on_failure;
  PlannedMove move;
};

struct Verb {
  const char* name;
  EditKind kind;
  size_t operands;
};
constexpr std::array kVerbs{Verb{"create", EditKind::kCreate, 2},
                            Verb{"delete", EditKind::kDelete, 1},
                            Verb{"add", EditKind::kAdd, 2},
                            Verb{"remove", EditKind::kRemove, 2},
                            Verb{"replace", EditKind::kReplace, 3},
                            Verb{"union", EditKind::kUnion, 2},
                            Verb{"intersection", EditKind::kIntersection, 2},
                            Verb{"difference", EditKind::kDifference, 2}};

const std::map<std::string, pset_repair> kRepairs{{"replace", PSET_REPAIR_REPLACE},
                                                  {"shrink", PSET_REPAIR_SHRINK},
                                                  {"same-launch", PSET_REPAIR_REPLACE_LAUNCH}};

std::optional<pset_repair> repair_named(const std::string& name) {
  return name.empty() ? std::nullopt : std::optional(kRepairs.at(name));
}

struct Clause {
  EditKind kind;
  SetName set;
  std::span<const std::string> operands;  // those after the set
};

const Verb& find_verb(const std::string& word) {
  std::vector<std::string> known;
  for (const Verb& verb : kVerbs) {
    if (word == verb.name) return verb;
    known.emplace_back(verb.name);
  }
  throw unknown_name("edit", word, known);
}

std::vector<Clause> parse_clauses(std::span<const std::string> words) {
  std::vector<Clause> clauses;
  while (!words.empty()) {
    const Verb& verb = find_verb(words[0]);
    if (words.size() <= verb.operands) {
      throw Failure(PSET_BAD_ARGUMENT, "{} takes {}; see pset publish --help", verb.name,
                    counted(verb.operands, "operand"));
    }
    clauses.push_back({verb.kind, parse_set_name(words[1]), words.subspan(2, verb.operands - 1)});
    words = words.subspan(1 + verb.operands);
  }
  return clauses;
}

// Turns clauses into one change. Names without a version, and ranks, are read from `view`.
class ChangeBuilder {
 public:
  ChangeBuilder(const pset_view& view, std::optional<pset_repair> repair)
      : view_(view), repair_(repair) {}

  // A change that names an old version conflicts, whatever else is wrong with it by now.
  void add(const std::vector<Clause>& clauses) {
    for (const Clause& clause : clauses) {
      const Version version = clause.set.version;
      if (version != Version() && version <= view_.view->last_version(clause.set.name))
        must(view_.view->check_current(clause.set));
    }
    for (const Clause& clause : clauses) add(clause);
  }

  void add(const Clause& clause) {
    switch (clause.kind) {
      case EditKind::kCreate:
        return create(clause);
      case EditKind::kDelete:
        return check(pset_change_delete(&change(), clause.set.name.c_str(), version(clause.set)));
      case EditKind::kAdd:
        return resize(clause, pset_change_add);
      case EditKind::kRemove:
        return resize(clause, pset_change_remove);
      case EditKind::kReplace:
        return replace(clause);
      case EditKind::kUnion:
        return combine(clause, PSET_UNION);
      case EditKind::kIntersection:
        return combine(clause, PSET_INTERSECTION);
      case EditKind::kDifference:
        return combine(clause, PSET_DIFFERENCE);
    }
  }

  pset_change& change() { return *change_; }

  // The library's advice is for this very change, which ends with the command.
  [[nodiscard]] Failure doubt() const {
    std::string message =
        "no outcome came in time, and the change may yet take effect; see pset status and pset log";
    if (!read_.empty()) {
      message +=
          fmt::format("; a repeat could apply it twice, so name the versions that it read: {}",
                      fmt::join(read_, ", "));
    }
    return Failure(Error{PSET_UNKNOWN, message});
  }

 private:
  const char* new_name(const SetName& set) {
    if (set.version != Version()) {
      throw Failure(PSET_BAD_ARGUMENT, "{}: a new set is named without a version", to_text(set));
    }
    created_.insert(set.name);
    return set.name.c_str();
  }

  void create(const Clause& clause) {
    const std::vector<uint32_t> ids = members(clause.operands[0]);
    check(pset_change_create(&change(), new_name(clause.set), ids.data(), ids.size(),
                             repair_.value_or(PSET_REPAIR_REPLACE)));
  }

  void resize(const Clause& clause, decltype(pset_change_add)* edit) {
    const std::vector<uint32_t> ids = members(clause.operands[0]);
    check(edit(&change(), clause.set.name.c_str(), version(clause.set), ids.data(), ids.size()));
  }

  void replace(const Clause& clause) {
    const uint64_t rank = parse_number(clause.operands[0], "rank", UINT32_MAX);
    const std::vector<uint32_t> ids = members(clause.operands[1]);
    if (ids.size() != 1) throw Failure(PSET_BAD_ARGUMENT, "replace takes exactly one member");
    check(
        pset_change_replace(&change(), clause.set.name.c_str(), version(clause.set), rank, ids[0]));
  }

  void combine(const Clause& clause, pset_combination how) {
    std::vector<std::string> parents = split_at_commas(clause.operands[0]);
    std::vector<const char*> names;
    std::vector<uint64_t> versions;
    for (std::string& parent : parents) {
      const SetName set = parse_set_name(parent);
      parent = set.name;
      names.push_back(parent.c_str());
      versions.push_back(version(set));
    }
    check(pset_change_combine(&change(), new_name(clause.set), how, names.data(), versions.data(),
                              names.size()));
    if (!repair_) return;
    Edit& edit = change().publish.edits.back();
    edit.repair = *repair_;
    edit.inherits_repair = false;
  }

  [[nodiscard]] uint64_t version(const SetName& set) {
    if (created_.contains(set.name)) {
      return set.version == Version() ? view_.view->next_version(set.name).value
                                      : set.version.value;
    }
    const uint64_t latest = pset_set_version(set_in(view_, set.name).get());
    if (set.version != Version()) return set.version.value;
    read_.insert(to_text(SetName{set.name, Version(latest)}));
    return latest;
  }

  [[nodiscard]] std::vector<uint32_t> members(const std::string& list) const {
    std::vector<uint32_t> ids;
    for (const std::string& item : split_at_commas(list)) {
      const std::vector<uint32_t> some = members_of_item(item);
      ids.insert(ids.end(), some.begin(), some.end());
      if (ids.size() > kMaxProcesses) {
        throw Failure(PSET_BAD_ARGUMENT, "a set has at most {} members", kMaxProcesses);
      }
    }
    return ids;
  }

  [[nodiscard]] std::vector<uint32_t> members_of_item(const std::string& item) const {
    if (item.empty() || item.ends_with('/')) {
      throw Failure(PSET_BAD_ARGUMENT,
                    "a list of members has an empty item; write none for nobody");
    }
    if (item == "none") return {};
    if (item == "spare") return {PSET_ANY_SPARE};
    if (item.starts_with("spare:")) {
      const uint64_t count = parse_number(item.substr(6), "number of spares", kMaxProcesses);
      return std::vector<uint32_t>(count, PSET_ANY_SPARE);
    }
    const size_t slash = item.find('/');
    if (slash == std::string::npos) {
      std::vector<uint32_t> ids = expand(must(parse_ranges(item)));
      if (std::ranges::count(ids, PSET_ANY_SPARE) == 0) return ids;
      throw Failure(PSET_BAD_ARGUMENT, "there is no process {}", PSET_ANY_SPARE);
    }
    if (created_.contains(item.substr(0, slash))) {
      throw Failure(PSET_BAD_ARGUMENT, "{}: a set that this change creates has no ranks yet", item);
    }
    const SetHandle set = set_in(view_, item.substr(0, slash));
    std::vector<uint32_t> ids;
    for (const uint32_t rank : expand(must(parse_ranges(item.substr(slash + 1))))) {
      ids.push_back(pset_set_member(set.get(), rank));
      if (ids.back() == PSET_VACANT) {
        throw Failure(PSET_BAD_ARGUMENT, "{} has nobody at rank {}", pset_set_name(set.get()),
                      rank);
      }
    }
    return ids;
  }

  const pset_view& view_;
  std::optional<pset_repair> repair_;
  std::set<std::string> created_;  // by this change, and so not in the view
  std::set<std::string> read_;     // the versions that bare names have stood for
  ChangeHandle change_{pset_change_new()};
};

std::string render_published(const Json& result) {
  std::string text = result["sets"].empty() ? "" : table_of_sets(result["sets"]);
  for (const Json& name : result["deleted"]) text += fmt::format("deleted {}\n", text_of(name));
  return text;
}

int publish(const Context& context, const PublishOptions& options) {
  const std::vector<Clause> clauses = parse_clauses(options.words);
  const Daemon daemon = find_job(context.dir);
  must(check_job(daemon.dir, JobClaim::from_environment(), Intent::kTakePart));
  Observer observer(daemon);
  if (options.move.is_asked()) {
    // A bad edit must fail before the wait. A restart during it makes these versions old.
    const ViewHandle early = observer.latest();
    ChangeBuilder trial(*early, repair_named(options.on_failure));
    trial.add(clauses);
    options.move.make(context.dir, {}, [](const AfterCommit& /*commit*/) { return true; });
  }
  const ViewHandle before = observer.latest();
  ChangeBuilder builder(*before, repair_named(options.on_failure));
  builder.add(clauses);
  const ViewHandle after = observer.publish(builder.change());
  if (!after) throw builder.doubt();

  Json result{
      {"epoch", pset_view_epoch(after.get())}, {"sets", Json::array()}, {"deleted", Json::array()}};
  for (const std::string& name : names_in(*after)) {
    const auto edits_it = [&](const Clause& clause) { return clause.set.name == name; };
    if (std::ranges::any_of(clauses, edits_it)) {
      result["sets"].push_back(summary_of(*set_in(*after, name)));
    }
  }
  for (const Clause& clause : clauses) {
    const bool gone = pset_view_version(after.get(), clause.set.name.c_str()) == 0;
    if (clause.kind == EditKind::kDelete && gone) result["deleted"].push_back(clause.set.name);
  }
  context.out.print(result, render_published);
  return kExitOk;
}

}  // namespace

void add_publish(Commands& commands) {
  auto [app, options] = commands.add("publish", "Create, change or delete sets", publish);
  app.add_option("edits", options.words, "See below")->required();
  app.add_option("--on-failure", options.on_failure, "How the sets that are created get repaired")
      ->check(CLI::IsMember(kRepairs))
      ->capture_default_str();
  options.move.add_flags(app, true);
  app.footer(kGrammar);
}

}  // namespace pset::cli
