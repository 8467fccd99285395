// Typed access to one TOML table, with errors that name the file, line and key.
#pragma once

#include <toml++/toml.h>

#include <stdexcept>

#include "scenario/scenario.hpp"

namespace pset::drill {

struct InvalidScenario : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Every reader throws InvalidScenario for a wrong type or a value out of range, and returns nothing
// for an absent key. Bounds are inclusive.
class Section {
 public:
  using Words = std::vector<std::string_view>;

  Section(const toml::table& table, std::string file) : table_(&table), file_(std::move(file)) {}

  // Refuses the first key that is not in `keys`; `place` says for what it is unknown.
  void allow(const Words& keys, std::string_view place) const;
  void require(const Words& keys) const;
  // The one of `keys` that is there, if any. Two are an error.
  [[nodiscard]] std::optional<std::string_view> one_of(const Words& keys) const;
  [[nodiscard]] bool has(std::string_view key) const { return table_->contains(key); }

  [[nodiscard]] std::optional<int64_t> integer(std::string_view key, int64_t least,
                                               int64_t most) const;
  [[nodiscard]] std::optional<double> number(std::string_view key, double least, double most) const;
  [[nodiscard]] std::optional<Nanos> seconds(std::string_view key, double least, double most) const;
  [[nodiscard]] std::optional<bool> flag(std::string_view key) const;
  [[nodiscard]] std::optional<std::string> text(std::string_view key) const;
  // The position of the value in `words`.
  [[nodiscard]] std::optional<size_t> choice(std::string_view key, const Words& words) const;
  // Lists that are there must not be empty.
  [[nodiscard]] std::vector<uint32_t> integers(std::string_view key, uint32_t most) const;
  [[nodiscard]] std::vector<std::string> texts(std::string_view key) const;

  [[nodiscard]] std::optional<Section> table(std::string_view key) const;
  [[nodiscard]] std::vector<Section> tables(std::string_view key) const;

  // "file:line" of the key, or of the table if it lacks the key.
  [[nodiscard]] std::string origin(std::string_view key = {}) const;
  [[noreturn]] void refuse(std::string_view key, std::string_view cause) const;

 private:
  template <class T>
  std::optional<T> exact(std::string_view key, std::string_view wanted) const;
  template <class T>
  std::vector<T> list(std::string_view key, std::string_view wanted) const;

  const toml::table* table_;
  std::string file_;
};

}  // namespace pset::drill
