#include "flush/format.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <charconv>
#include <nlohmann/json.hpp>

#include "directory/flush_state.hpp"

namespace pset::flush {
namespace {

using Json = nlohmann::ordered_json;

// A parser throws this at a value that pset would not have written.
struct Malformed {};

void require(bool condition) {
  if (!condition) throw Malformed{};
}

template <class Number>
Number number_in(const Json& value) {
  require(value.is_number_unsigned()
              ? std::in_range<Number>(value.get<uint64_t>())
              : value.is_number_integer() && std::in_range<Number>(value.get<int64_t>()));
  return value.get<Number>();
}

const Json& array_in(const Json& value) {
  require(value.is_array());
  return value;
}

template <class Number>
std::optional<Number> number_from(std::string_view text, int base = 10) {
  Number number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number, base);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return number;
}

uint64_t digest_from(const std::string& text) {
  const std::optional<uint64_t> digest = number_from<uint64_t>(text, 16);
  if (!digest) throw Malformed{};
  return *digest;
}

bool is_plain_name(std::string_view name) {
  return !name.empty() && name.size() < NAME_MAX && name[0] != '.' &&
         name.find_first_not_of("0123456789abcdefghijklmnopqrstuvwxyz.-") == std::string::npos;
}

// A list has one line for each item, so that a person can read that of thousands of nodes.
std::string format_lines(Json head, const char* key, const std::vector<Json>& items) {
  head[key] = Json::array();
  std::string text = head.dump();
  text.resize(text.size() - std::string_view("]}").size());
  for (const Json& item : items) text += (&item == items.data() ? "\n" : ",\n") + item.dump();
  return text + "\n]}\n";
}

template <class Read>
auto parse(std::string_view text, const char* what, Read read) -> Result<decltype(read(Json()))> {
  constexpr int kDeepest = 8;
  try {
    const Json all =
        Json::parse(text, [](int depth, Json::parse_event_t /*event*/, Json& /*value*/) {
          require(depth <= kDeepest);
          return true;
        });
    if (const auto format = number_in<uint64_t>(all.at("format")); format != kFormat)
      return fail(kMisfit, "{} has format {}, and this pset reads {}", what, format, kFormat);
    return read(all);
  } catch (const Json::exception&) {
    return fail(kDamaged, "{} is malformed", what);
  } catch (const Malformed&) {
    return fail(kDamaged, "{} is malformed", what);
  }
}

Json json_of(const SavedRole& saved) {
  Json sets = Json::object();
  for (const uint64_t set : saved.role.sets) {
    const auto place = saved.role.places.find(set);
    sets[fmt::format("{:016x}", set)] =
        place == saved.role.places.end() ? Json() : Json(place->second);
  }
  return {{"program", saved.program}, {"sets", sets}};
}

SavedRole role_in(const Json& json) {
  SavedRole saved{json.at("program").get<std::string>()};
  require(json.at("sets").is_object());
  for (const auto& [name, place] : json.at("sets").items()) {
    const uint64_t set = saved.role.sets.emplace_back(digest_from(name));
    if (!place.is_null()) saved.role.places[set] = number_in<uint32_t>(place);
  }
  std::ranges::sort(saved.role.sets);
  return saved;
}

std::string seal_of(std::string_view body) {
  return fmt::format("{{\"checksum\":\"{}\"}}\n", checksum_of(body));
}

Json json_of(const TarFile& file) {
  return {{"name", file.name},
          {"ranks", format_ranges(file.ranks)},
          {"bytes", file.bytes},
          {"table_offset", file.table_offset},
          {"table_checksum", file.table_checksum}};
}

TarFile tar_file_in(const Json& one) {
  TarFile file{one.at("name").get<std::string>(),
               parse_ranges(one.at("ranks").get<std::string>()).value_or(Runs()),
               number_in<uint64_t>(one.at("bytes")), number_in<uint64_t>(one.at("table_offset")),
               one.at("table_checksum").get<std::string>()};
  require(is_plain_name(file.name) && !file.ranks.empty() && file.table_offset < file.bytes);
  return file;
}

}  // namespace

struct Hasher::State {
  XXH3_state_t state;
};

Hasher::Hasher() : state_(std::make_unique<State>()) { XXH3_128bits_reset(&state_->state); }

Hasher::~Hasher() = default;

void Hasher::add(std::string_view bytes) {
  if (!bytes.empty()) XXH3_128bits_update(&state_->state, bytes.data(), bytes.size());
}

std::string Hasher::take() {
  const XXH128_hash_t hash = XXH3_128bits_digest(&state_->state);
  XXH3_128bits_reset(&state_->state);
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

std::string checksum_of(std::string_view bytes) {
  Hasher hasher;
  hasher.add(bytes);
  return hasher.take();
}

std::string format_index(const Catalog& catalog) {
  std::vector<Json> items;
  for (const Flushed& one : catalog.list) {
    items.push_back({{"number", one.number},
                     {"ranks", one.ranks},
                     {"folder", one.folder},
                     {"manifest", one.manifest}});
  }
  const std::string body =
      format_lines({{"format", kFormat}, {"writer", catalog.writer}}, "checkpoints", items);
  return body + seal_of(body);
}

Result<Catalog> parse_index(std::string_view text) {
  const std::string_view body = text.substr(0, text.size() - seal_of("").size());
  if (text.substr(body.size()) != seal_of(body))
    return fail(kDamaged, "the index has a wrong checksum");
  return parse(body, "the index", [](const Json& all) {
    Catalog catalog{all.at("writer").get<std::string>()};
    for (const Json& one : array_in(all.at("checkpoints"))) {
      const Flushed& added = catalog.list.emplace_back(
          Flushed{one.at("folder").get<std::string>(), number_in<int64_t>(one.at("number")),
                  number_in<uint32_t>(one.at("ranks")), one.at("manifest").get<std::string>()});
      require(parse_folder_name(added.folder) && added.ranks > 0 && added.ranks <= kMaxProcesses);
    }
    return catalog;
  });
}

std::string format_manifest(const Manifest& manifest) {
  std::vector<Json> items;
  for (const TarFile& file : manifest.files) items.push_back(json_of(file));
  return format_lines({{"format", kFormat}, {"number", manifest.number}, {"ranks", manifest.ranks}},
                      "files", items);
}

Result<Manifest> parse_manifest(std::string_view text) {
  return parse(text, "the manifest", [](const Json& all) {
    Manifest manifest{number_in<int64_t>(all.at("number")), number_in<uint32_t>(all.at("ranks"))};
    require(manifest.ranks <= kMaxProcesses);
    std::vector<bool> seen(manifest.ranks);
    for (const Json& one : array_in(all.at("files"))) {
      const TarFile& file = manifest.files.emplace_back(tar_file_in(one));
      for_each_number(file.ranks, [&](uint32_t rank) {
        require(rank < seen.size() && !seen[rank]);
        seen[rank] = true;
      });
    }
    require(std::find(seen.begin(), seen.end(), false) == seen.end());
    return manifest;
  });
}

std::string format_receipt(const Receipt& receipt) {
  return format_lines(
      {{"format", kFormat}, {"ranks", receipt.size}, {"after", to_string(receipt.after)}}, "files",
      {json_of(receipt.file)});
}

Result<Receipt> parse_receipt(std::string_view text) {
  return parse(text, "the receipt", [](const Json& all) {
    const std::optional<IndexName> after = parse_index_name(all.at("after").get<std::string>());
    Receipt receipt{number_in<uint32_t>(all.at("ranks")), after.value_or(IndexName()),
                    tar_file_in(array_in(all.at("files")).at(0))};
    require(after && receipt.size <= kMaxProcesses && length(receipt.file.ranks) <= receipt.size);
    for_each_number(receipt.file.ranks, [&](uint32_t rank) { require(rank < receipt.size); });
    return receipt;
  });
}

std::string format_table(const Table& table) {
  std::vector<Json> items;
  for (const TableRow& row : table) {
    Json roles = Json::array();
    for (const SavedRole& role : row.roles) roles.push_back(json_of(role));
    items.push_back({{"rank", row.rank},
                     {"offset", row.offset},
                     {"bytes", row.bytes},
                     {"checksum", row.checksum},
                     {"roles", roles}});
  }
  return format_lines({{"format", kFormat}}, "ranks", items);
}

Result<Table> parse_table(std::string_view text) {
  return parse(text, "its table", [](const Json& all) {
    Table table;
    for (const Json& one : array_in(all.at("ranks"))) {
      TableRow& row = table.emplace_back(
          TableRow{number_in<uint32_t>(one.at("rank")), number_in<uint64_t>(one.at("offset")),
                   number_in<uint64_t>(one.at("bytes")), one.at("checksum").get<std::string>()});
      for (const Json& role : array_in(one.at("roles"))) row.roles.push_back(role_in(role));
    }
    return table;
  });
}

std::string to_string(const ShareName& name) {
  return fmt::format("{}-{}.tar", name.first_rank, name.claim);
}

std::optional<ShareName> parse_share_name(std::string_view name) {
  const size_t dash = name.find('-');
  if (dash == std::string_view::npos) return std::nullopt;
  const ShareName parsed{
      number_from<uint32_t>(name.substr(0, dash)).value_or(0),
      number_from<uint64_t>(name.substr(dash + 1, name.find('.') - dash - 1)).value_or(0)};
  return to_string(parsed) == name ? std::optional(parsed) : std::nullopt;
}

std::optional<IndexName> parse_index_name(std::string_view name) {
  const size_t first = name.find('.');
  const size_t last = name.rfind('.');
  if (first == last) return std::nullopt;
  const auto part = [&](size_t from, size_t to) {
    return number_from<uint64_t>(name.substr(from, to - from)).value_or(0);
  };
  const IndexName parsed{part(0, first), Version(part(first + 1, last)),
                         part(last + 1, name.size())};
  return to_string(parsed) == name ? std::optional(parsed) : std::nullopt;
}

std::optional<IndexName> parse_folder_name(std::string_view name) {
  const size_t first = name.find('-');
  const size_t last = name.rfind('-');
  if (!is_plain_name(name) || first == last ||
      !number_from<int64_t>(name.substr(first + 1, last - first - 1))) {
    return std::nullopt;
  }
  return parse_index_name(name.substr(0, first));
}

}  // namespace pset::flush
