#include "scenario/section.hpp"

#include <algorithm>

namespace pset::drill {

template <class T>
std::optional<T> Section::exact(std::string_view key, std::string_view wanted) const {
  const toml::node* node = table_->get(key);
  if (node == nullptr) return std::nullopt;
  if (!node->is<T>()) refuse(key, fmt::format("must be {}", wanted));
  return node->value_exact<T>();
}

template <class T>
std::vector<T> Section::list(std::string_view key, std::string_view wanted) const {
  if (!has(key)) return {};
  const toml::array* array = table_->get_as<toml::array>(key);
  if (array == nullptr || !array->is_homogeneous<T>()) {
    refuse(key, fmt::format("must be a list of one or more {}", wanted));
  }
  std::vector<T> values;
  for (const toml::node& element : *array) values.push_back(element.ref<T>());
  return values;
}

void Section::allow(const Words& keys, std::string_view place) const {
  for (const auto& [key, value] : *table_) {
    if (std::ranges::count(keys, key.str()) == 0) {
      refuse(key.str(),
             fmt::format("unknown key for {}; it takes {}", place, fmt::join(keys, ", ")));
    }
  }
}

void Section::require(const Words& keys) const {
  for (const std::string_view key : keys) {
    if (!has(key)) refuse(key, "is missing");
  }
}

std::optional<std::string_view> Section::one_of(const Words& keys) const {
  std::optional<std::string_view> found;
  for (const std::string_view key : keys) {
    if (!has(key)) continue;
    if (found) refuse(key, fmt::format("can't go with {}", *found));
    found = key;
  }
  return found;
}

std::optional<int64_t> Section::integer(std::string_view key, int64_t least, int64_t most) const {
  const auto value = exact<int64_t>(key, "a whole number");
  if (value && (*value < least || *value > most)) {
    refuse(key, fmt::format("{} is out of range ({} to {})", *value, least, most));
  }
  return value;
}

std::optional<double> Section::number(std::string_view key, double least, double most) const {
  if (!has(key)) return std::nullopt;
  const auto value = (*table_)[key].value<double>();
  if (!value) refuse(key, "must be a number");
  const bool in_range = *value >= least && *value <= most;  // false for nan too
  if (!in_range) refuse(key, fmt::format("{} is out of range ({} to {})", *value, least, most));
  return value;
}

std::optional<Nanos> Section::seconds(std::string_view key, double least, double most) const {
  const auto value = number(key, least, most);
  return value ? std::optional(from_seconds(*value)) : std::nullopt;
}

std::optional<bool> Section::flag(std::string_view key) const {
  return exact<bool>(key, "true or false");
}

std::optional<std::string> Section::text(std::string_view key) const {
  return exact<std::string>(key, "a string");
}

std::optional<size_t> Section::choice(std::string_view key, const Words& words) const {
  const auto word = text(key);
  if (!word) return std::nullopt;
  const auto found = std::ranges::find(words, *word);
  if (found == words.end()) {
    refuse(key, fmt::format("{:?} is not one of {}", *word, fmt::join(words, ", ")));
  }
  return found - words.begin();
}

std::vector<uint32_t> Section::integers(std::string_view key, uint32_t most) const {
  std::vector<uint32_t> values;
  for (const int64_t value : list<int64_t>(key, "whole numbers")) {
    if (value < 0 || value > most) {
      refuse(key, fmt::format("{} is out of range (0 to {})", value, most));
    }
    values.push_back(value);
  }
  return values;
}

std::vector<std::string> Section::texts(std::string_view key) const {
  return list<std::string>(key, "strings");
}

std::optional<Section> Section::table(std::string_view key) const {
  if (!has(key)) return std::nullopt;
  const toml::table* inner = table_->get_as<toml::table>(key);
  if (inner == nullptr) refuse(key, fmt::format("must be a table, written [{}]", key));
  return Section(*inner, file_);
}

std::vector<Section> Section::tables(std::string_view key) const {
  if (!has(key)) return {};
  const toml::array* array = table_->get_as<toml::array>(key);
  if (array == nullptr || (!array->empty() && !array->is_array_of_tables())) {
    refuse(key, fmt::format("must be a list of tables, each written [[{}]]", key));
  }
  std::vector<Section> sections;
  for (const toml::node& element : *array) sections.emplace_back(*element.as_table(), file_);
  return sections;
}

std::string Section::origin(std::string_view key) const {
  const auto found = table_->find(key);
  const auto& source = found == table_->end() ? table_->source() : found->first.source();
  return fmt::format("{}:{}", file_, std::max(source.begin.line, 1U));
}

void Section::refuse(std::string_view key, std::string_view cause) const {
  // Formatting for debugging escapes control characters; the quotes that it adds are dropped.
  const std::string quoted = fmt::format("{:?}", key);
  throw InvalidScenario(
      fmt::format("{}: {}: {}", origin(key), quoted.substr(1, quoted.size() - 2), cause));
}

}  // namespace pset::drill
