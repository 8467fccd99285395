#include "layout_file/layout_file.hpp"

#include <toml++/toml.h>

#include <algorithm>
#include <array>
#include <initializer_list>

#include "base/duration.hpp"
#include "base/option_values.hpp"
#include "directory/limits.hpp"

namespace pset {
namespace {

// Thrown by the readers below, and caught by parse_layout.
struct Mistake {
  uint32_t line = 0;
  std::string key;
  std::string message;
};

constexpr std::array<std::string_view, 5> kTopKeys{"startup_limit", "meeting_limit", "spares",
                                                   "end", "programs"};

// One TOML table. Each reader gives nothing if the key is absent, and throws if its value is wrong.
class Table {
 public:
  explicit Table(const toml::table& table) : table_(table) {}

  [[noreturn]] void refuse(std::string_view key, std::string message) const {
    const toml::node* place = has(key) ? table_.get(key) : &table_;
    throw Mistake{place->source().begin.line, std::string(key), std::move(message)};
  }

  void allow_only(std::initializer_list<std::string_view> keys) const {
    for (const auto& [key, value] : table_) {
      if (std::ranges::find(keys, key.str()) != keys.end()) continue;
      // TOML gives a key at the file's end to the last table.
      if (std::ranges::count(kTopKeys, key.str()) > 0)
        refuse(key.str(), "it belongs at the top of the file, above every [[set]] and [[world]]");
      refuse(key.str(), fmt::format("unknown key; the keys here are {}", fmt::join(keys, ", ")));
    }
  }

  void forbid_beside(std::string_view present, std::initializer_list<std::string_view> keys) const {
    for (const std::string_view key : keys) {
      if (has(present) && has(key)) refuse(key, fmt::format("it can't go with {}", present));
    }
  }

  [[nodiscard]] bool has(std::string_view key) const { return table_.contains(key); }

  template <class T>
  [[nodiscard]] std::optional<T> get(std::string_view key, std::string_view expected) const {
    std::optional<T> value = table_[key].value_exact<T>();
    if (has(key) && !value) refuse(key, fmt::format("expected {}", expected));
    return value;
  }

  template <class T>
  [[nodiscard]] std::optional<T> parsed(std::string_view key, Result<T> (*parse)(std::string_view),
                                        std::string_view expected) const {
    const std::optional<std::string> text = get<std::string>(key, expected);
    if (!text) return std::nullopt;
    Result<T> value = parse(*text);
    if (!value) refuse(key, value.error().message);
    return *std::move(value);
  }

  [[nodiscard]] std::optional<Duration> duration(std::string_view key) const {
    return parsed(key, parse_duration, "a duration in quotes, such as \"60s\"");
  }

  // Whether the key has the second of its two values. The first is its default.
  [[nodiscard]] bool is_second(std::string_view key, std::string_view first,
                               std::string_view second) const {
    const std::string choices = fmt::format("{:?} or {:?}", first, second);
    const std::optional<std::string> value = get<std::string>(key, choices);
    if (value && value != first && value != second)
      refuse(key, fmt::format("expected {}, not {:?}", choices, *value));
    return value == second;
  }

  [[nodiscard]] Runs ranges(std::string_view key) const {
    return parsed(key, parse_ranges, "ranges in quotes, such as \"0-15,32\"").value_or(Runs());
  }

  [[nodiscard]] std::optional<int64_t> integer(std::string_view key, int64_t least) const {
    const std::string expected = fmt::format("an integer from {} to {}", least, kMaxLayoutRanks);
    const std::optional<int64_t> number = get<int64_t>(key, expected);
    if (number && (*number < least || *number > kMaxLayoutRanks)) {
      refuse(key, fmt::format("expected {}", expected));
    }
    return number;
  }

  // The elements of an array, which must all be of type T.
  template <class T>
  [[nodiscard]] std::vector<T> list(std::string_view key, std::string_view expected) const {
    if (!has(key)) return {};
    const toml::array* array = table_[key].as_array();
    if (array == nullptr || !array->is_homogeneous<Element<T>>()) {
      refuse(key, fmt::format("expected {}", expected));
    }
    std::vector<T> elements;
    for (const toml::node& element : *array) elements.emplace_back(element.ref<Element<T>>());
    return elements;
  }

 private:
  template <class T>
  using Element = std::conditional_t<std::is_same_v<T, Table>, toml::table, T>;

  const toml::table& table_;
};

Runs read_ranks(const Table& set) {
  set.forbid_beside("ranks", {"first", "count", "stride"});
  if (!set.has("first") && !set.has("count") && !set.has("stride")) return set.ranges("ranks");
  const std::optional<int64_t> first = set.integer("first", 0);
  const std::optional<int64_t> count = set.integer("count", 1);
  const int64_t stride = set.integer("stride", 1).value_or(1);
  if (!first) set.refuse("first", "it is missing; give first and count, or ranks");
  if (!count) set.refuse("count", "it is missing; give first and count, or ranks");
  if (const int64_t last = *first + (*count - 1) * stride; last >= kMaxLayoutRanks) {
    set.refuse("count", fmt::format("the last rank would be {}, and a layout's end at {}", last,
                                    kMaxLayoutRanks - 1));
  }
  return {
      {static_cast<uint32_t>(*first), static_cast<uint32_t>(*count), static_cast<int32_t>(stride)}};
}

pset_repair read_repair(const Table& set) {
  const bool shrinks = set.is_second("on_failure", "replace", "shrink");
  const bool same_launch = set.get<bool>("same_launch", "true or false").value_or(false);
  if (!shrinks) return same_launch ? PSET_REPAIR_REPLACE_LAUNCH : PSET_REPAIR_REPLACE;
  if (same_launch) set.refuse("same_launch", "a set that shrinks uses no spares");
  return PSET_REPAIR_SHRINK;
}

LayoutSet read_set(const Table& set) {
  set.allow_only({"name", "ranks", "first", "count", "stride", "on_failure", "same_launch",
                  "family", "union"});
  set.forbid_beside("union",
                    {"ranks", "first", "count", "stride", "on_failure", "same_launch", "family"});
  const std::optional<std::string> name = set.get<std::string>("name", "a name in quotes");
  if (!name) set.refuse("name", "every set needs one");
  return {*name, read_ranks(set),
          set.list<std::string>("union", R"(a list of names, such as ["ocean", "ice"])"),
          read_repair(set), set.get<std::string>("family", "a name in quotes")};
}

Result<uint64_t> parse_keep(std::string_view text) {
  return text == "0" ? Result<uint64_t>(0) : parse_size(text);
}

WorldTerms read_terms(const Table& world) {
  const auto text = [&](std::string_view key) {
    return world.get<std::string>(key, "text in quotes");
  };
  WorldTerms terms{.program = text("program").value_or(""),
                   .parameter = text("parameter").value_or(""),
                   .service = world.get<bool>("service", "true or false").value_or(false),
                   .ends_job = world.is_second("on_error", "continue", "end-job")};
  terms.limits = {.keep = world.parsed("keep", parse_keep, "a size in quotes, such as \"16M\""),
                  .max_crashes = world.integer("max_crashes", 1),
                  .retry_for = world.duration("retry_for"),
                  .restart_on = text("restart_on"),
                  .progress_limit = world.duration("progress_limit"),
                  .progress_file = text("progress_file")};
  return terms;
}

// Each copy has the ranks that follow those of the one before.
void add_copies(const Table& world, const WorldTerms& terms, const LayoutSet& first,
                Layout& layout) {
  world.forbid_beside("copies", {"ranks", "stride"});
  const auto copies = static_cast<uint32_t>(world.integer("copies", 1).value_or(1));
  if (layout.sets.size() + copies > kMaxSets)
    world.refuse("copies", fmt::format("a job has {} sets at most", kMaxSets));
  const Run ranks = first.ranks.front();
  if (const uint64_t end = ranks.first + uint64_t{copies} * ranks.count; end > kMaxLayoutRanks) {
    world.refuse("copies", fmt::format("the last rank would be {}, and a layout's end at {}",
                                       end - 1, kMaxLayoutRanks - 1));
  }
  const size_t digits = std::max<size_t>(2, std::to_string(copies - 1).size());
  for (uint32_t copy = 0; copy < copies; ++copy) {
    LayoutSet& set = layout.sets.emplace_back(first);
    set.name = fmt::format("{}.{:0{}}", first.name, copy, digits);
    set.ranks.front().first += copy * ranks.count;
    WorldTerms& one = layout.worlds.emplace_back(terms);
    one.set = set.name;
    one.copy = copy;
    one.group = first.name;
  }
}

void add_world(const Table& world, Layout& layout) {
  world.allow_only({"name", "set", "copies", "ranks", "first", "count", "stride", "on_failure",
                    "program", "parameter", "service", "on_error", "keep", "max_crashes",
                    "retry_for", "restart_on", "progress_limit", "progress_file"});
  world.forbid_beside("set", {"name", "copies", "ranks", "first", "count", "stride", "on_failure"});
  WorldTerms terms = read_terms(world);
  const bool has_own_set = !world.has("set");
  const auto name = world.get<std::string>(has_own_set ? "name" : "set", "a name in quotes");
  if (!name) world.refuse("name", "every world needs a name, or else a set");
  terms.set = *name;
  if (has_own_set) {
    const LayoutSet set{.name = *name, .ranks = read_ranks(world), .repair = read_repair(world)};
    if (set.ranks.empty()) world.refuse("ranks", "a world needs ranks, or first and count");
    if (const Result<> checked = check_name(*name); !checked)
      world.refuse("name", checked.error().message);
    if (world.has("copies")) return add_copies(world, terms, set, layout);
    layout.sets.push_back(set);
  }
  layout.worlds.push_back(std::move(terms));
}

Layout read_layout(const Table& file) {
  file.allow_only({"startup_limit", "meeting_limit", "spares", "set", "world", "end", "programs"});
  Layout layout;
  layout.startup_limit = file.duration("startup_limit").value_or(layout.startup_limit);
  layout.meeting_limit = file.duration("meeting_limit").value_or(layout.meeting_limit);
  layout.spares = file.ranges("spares");
  layout.programs = file.list<std::string>("programs", R"(a list of names, such as ["analysis"])");
  if (file.is_second("end", "after-worlds", "on-request")) layout.end = JobEnd::kOnRequest;
  // The table from which each of the layout's sets and worlds has come.
  std::vector<const Table*> of_set;
  std::vector<const Table*> of_world;
  // The worlds' sets come first, so that a union may name them.
  const std::vector<Table> worlds = file.list<Table>("world", "tables, each headed [[world]]");
  for (const Table& world : worlds) {
    add_world(world, layout);
    of_set.resize(layout.sets.size(), &world);
    of_world.resize(layout.worlds.size(), &world);
  }
  const std::vector<Table> sets = file.list<Table>("set", "tables, each headed [[set]]");
  for (const Table& set : sets) {
    layout.sets.push_back(read_set(set));
    of_set.push_back(&set);
  }
  if (file.has("end") && !layout.declares_worlds())
    file.refuse("end", "the layout has no [[world]] to wait for");
  if (file.has("programs") && !layout.declares_worlds())
    file.refuse("programs", "it is for pset start, which needs a layout with [[world]]");
  if (const std::optional<LayoutFault> fault = find_fault(layout)) {
    const Table* table = fault->set ? of_set[*fault->set] : &file;
    (fault->world ? of_world[*fault->world] : table)->refuse(fault->key, fault->message);
  }
  return layout;
}

// toml++ goes a level deeper for each part of a dotted key, until its stack is used up. A layout
// has no use for dots but in strings and comments.
bool has_too_many_dots(std::string_view text) {
  constexpr size_t kMostDots = 1000;
  size_t dots = 0;
  for (size_t at = 0; at < text.size() && dots <= kMostDots; ++at) {
    const char first = text[at];
    if (first == '.') ++dots;
    if (first != '#' && first != '"' && first != '\'') continue;
    const bool triple = text.substr(at, 3) == std::string(3, first);
    const std::string_view end = first == '#' ? "\n" : text.substr(at, triple ? 3 : 1);
    for (at += end.size(); at < text.size() && !text.substr(at).starts_with(end); ++at) {
      if (first == '"' && text[at] == '\\') ++at;
    }
    // A long string may end in quotes of its own.
    while (end.size() == 3 && at + 1 < text.size() && text[at + 1] == first) ++at;
  }
  return dots > kMostDots;
}

}  // namespace

Result<Layout> parse_layout(std::string_view text, std::string_view file_name) {
  if (has_too_many_dots(text)) {
    return fail(PSET_BAD_ARGUMENT,
                "{} has too many dots outside quotes; a layout has no dotted keys", file_name);
  }
  try {
    const toml::table file = toml::parse(text);
    if (file.empty()) return fail(PSET_BAD_ARGUMENT, "{} is empty: it has no [[set]]", file_name);
    return read_layout(Table(file));
  } catch (const toml::parse_error& error) {
    return fail(PSET_BAD_ARGUMENT, "{}:{}: {}", file_name, error.source().begin.line,
                error.description());
  } catch (const Mistake& mistake) {
    return fail(PSET_BAD_ARGUMENT, "{}:{}: {}: {}", file_name, mistake.line, mistake.key,
                mistake.message);
  }
}

}  // namespace pset
