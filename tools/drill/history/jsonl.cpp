#include "history/jsonl.hpp"

#include <istream>
#include <nlohmann/json.hpp>
#include <ostream>

namespace pset::drill {
namespace {

using Json = nlohmann::ordered_json;

template <class Enum>
const std::vector<std::string_view> kWords;
template <>
const std::vector<std::string_view> kWords<SetKind> = {"share", "sample", "union", "scratch"};
template <>
const std::vector<std::string_view> kWords<Direction> = {"both", "in", "out"};
template <>
const std::vector<std::string_view> kWords<Action> = {kActionNames.begin(), kActionNames.end()};
template <>
const std::vector<std::string_view> kWords<ProposedEdit::Kind> = {"swap", "create", "delete"};
template <>
const std::vector<std::string_view> kWords<Op> = {
    "birth", "attach", "leave", "wait",    "latest",  "lookup",   "history",
    "audit", "arrive", "meet",  "rebuild", "publish", "republish"};
template <>
const std::vector<std::string_view> kWords<FaultKind> = {
    "process_dead", "process_frozen", "daemon_dead", "daemon_frozen", "not_joined",    "cut",
    "loss",         "slow_disk",      "full_disk",   "busy_cores",    "probes_dropped"};

// The names of a struct's PSET_FIELDS, in their order. A record's kind comes first.
template <class Struct>
const std::vector<const char*> kNames;
#define PSET_NAMES(Struct, ...) \
  template <>                   \
  const std::vector<const char*> kNames<Struct> = {__VA_ARGS__}

PSET_NAMES(Run, "", "first", "count", "stride");
PSET_NAMES(PlannedSet, "", "name", "kind", "parents");
PSET_NAMES(Expectations, "", "max_versions", "max_rounds", "agreed_within", "max_elections",
           "max_refusals", "evict_only_killed", "may_evict_nodes", "min_elections");
PSET_NAMES(ClusterSpec, "", "nodes", "spare_nodes", "processes_per_node", "nodes_per_rack",
           "node_timeout", "process_timeout", "checks", "arp_wait");
PSET_NAMES(ProposedEdit, "", "kind", "set", "version", "rank", "outgoing", "incoming");
PSET_NAMES(Job, "job", "name", "seed", "cluster", "all_nodes", "sets", "groups", "expect", "skew",
           "launched", "daemons_up", "start", "end", "nodes_run", "hosts_run", "ready", "machines",
           "unrecorded", "missed");
PSET_NAMES(Call, "call", "op", "status", "slot", "count", "begin", "end", "epoch", "tag", "set",
           "meeting", "version", "stamp", "given", "value", "starved");
PSET_NAMES(SetSeen, "set", "slot", "set", "version", "epoch", "digest", "listed", "members");
PSET_NAMES(ViewSeen, "view", "slot", "epoch", "digest", "versions");
PSET_NAMES(Proposal, "proposal", "id", "time", "epoch", "occurrence", "edits");
PSET_NAMES(Fault, "fault", "id", "kind", "targets", "others", "direction", "amount", "from",
           "sure_from", "sure_until", "until", "burst");
PSET_NAMES(Strike, "strike", "occurrence", "do", "relief", "began", "time", "victims", "held",
           "wiped");
PSET_NAMES(Sample, "sample", "time", "commit", "term");
PSET_NAMES(Usage, "usage", "node", "occurrence", "span", "cpu", "memory_kib", "peers", "messages",
           "retransmissions");
PSET_NAMES(LoggedRepair, "repair", "epoch", "stages", "slowest");
PSET_NAMES(Crash, "crash", "node", "time", "what");

// Calls visit(name, field) for each field.
template <class Struct, class Visit>
void for_each_field(Struct& value, Visit visit) {
  size_t position = 0;
  const auto& names = kNames<std::remove_const_t<Struct>>;
  std::apply([&](auto&... field) { (visit(names.at(++position), field), ...); }, value.fields());
}

template <class T>
Json to_json(const T& value);

template <class Struct>
Json all_fields(const Struct& value) {
  Json object;
  for_each_field(value,
                 [&](const char* name, const auto& field) { object[name] = to_json(field); });
  return object;
}

template <class Struct>
void add_fields(const Struct& value, Json& object) {
  static const Json kDefaults = all_fields(Struct{});
  for_each_field(value, [&](const char* name, const auto& field) {
    if (Json json = to_json(field); json != kDefaults[name]) object[name] = std::move(json);
  });
}

template <class T>
Json to_json(const T& value) {
  if constexpr (std::is_enum_v<T>) {
    return kWords<T>.at(static_cast<size_t>(value));
  } else if constexpr (std::is_same_v<T, Nanos>) {
    return value.count();
  } else if constexpr (codec::kIs<T, std::optional>) {
    return value ? to_json(*value) : Json();
  } else if constexpr (codec::kIs<T, std::vector>) {
    Json array = Json::array();
    for (const auto& element : value) array.push_back(to_json(element));
    return array;
  } else if constexpr (requires { value.fields(); }) {
    Json object = Json::object();
    add_fields(value, object);
    return object;
  } else {
    return value;
  }
}

template <class T>
void from_json(const Json& json, T& value) {
  if constexpr (std::is_enum_v<T>) {
    const auto found = std::ranges::find(kWords<T>, json.get<std::string>());
    if (found == kWords<T>.end()) throw std::invalid_argument("unknown word " + json.dump());
    value = static_cast<T>(found - kWords<T>.begin());
  } else if constexpr (std::is_same_v<T, Nanos>) {
    value = std::clamp(Nanos(json.get<int64_t>()), Nanos{}, kForever);
  } else if constexpr (codec::kIs<T, std::optional>) {
    if (!json.is_null()) from_json(json, value.emplace());
  } else if constexpr (codec::kIs<T, std::vector>) {
    for (const Json& element : json) from_json(element, value.emplace_back());
  } else if constexpr (requires { value.fields(); }) {
    for_each_field(value, [&](const char* name, auto& field) {
      if (const auto found = json.find(name); found != json.end()) from_json(*found, field);
    });
  } else {
    json.get_to(value);
  }
}

template <class... Records>
void add_line(const Json& json, History& history) {
  const auto kind = json.at("record").get<std::string>();
  const auto add = [&]<class Record>(Record record) {
    if (kind != kNames<Record>.front()) return false;
    from_json(json, record);
    history.add(std::move(record));
    return true;
  };
  if (!(add(Records{}) || ...)) {
    throw std::invalid_argument(fmt::format("unknown record {:?}", kind));
  }
}

}  // namespace

void write_jsonl(std::ostream& out, const History& history) {
  history.for_each([&]<class Record>(const Record& record) {
    Json object = {{"record", kNames<Record>.front()}};
    add_fields(record, object);
    out << object.dump(-1, ' ', false, Json::error_handler_t::replace) << '\n';
  });
}

Result<History> read_jsonl(std::istream& in, const std::string& file) {
  History history;
  std::string line;
  for (size_t number = 1; std::getline(in, line); ++number) {
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    try {
      add_line<Call, SetSeen, ViewSeen, Proposal, Fault, Strike, Sample, Usage, Crash, LoggedRepair,
               Job>(Json::parse(line), history);
    } catch (const std::exception& error) {
      return fail(PSET_BAD_ARGUMENT, "{}:{}: {}", file, number, error.what());
    }
  }
  if (const auto arranged = history.arrange(); !arranged) {
    return fail(PSET_BAD_ARGUMENT, "{}: {}", file, arranged.error().message);
  }
  return history;
}

}  // namespace pset::drill
