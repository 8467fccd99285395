// All that the command prints. A result is always built as JSON, and its text for people is
// rendered from that JSON, so the two can't disagree.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.hpp"
#include "base/text.hpp"
#include "cli/failure.hpp"

namespace pset::cli {

using Json = nlohmann::ordered_json;

class Output {
 public:
  using Render = std::function<std::string(const Json&)>;

  explicit Output(bool json) : json_(json) {}

  [[nodiscard]] bool is_json() const { return json_; }
  // To stdout, at once: one line of JSON, or the rendered text.
  void print(const Json& result, const Render& render) const;
  // For a result whose text is one sentence, which the JSON gets as "message".
  void say(Json result, const std::string& message) const;
  // To stderr; with --json, to stdout too.
  void print(const Failure& failure) const;

 private:
  bool json_;
};

constexpr Duration kProgressInterval = std::chrono::seconds(2);

// A line on stderr, about work under way.
void progress(std::string_view line);

// For a command whose status matters more than its output: a closed pipe then only fails the write.
void outlive_readers();

// A JSON scalar as printable text; null is "-".
[[nodiscard]] std::string text_of(const Json& value);

template <class Tag, class Integer>
[[nodiscard]] Json json_of(const std::optional<Tagged<Tag, Integer>>& number) {
  return number ? Json(number->value) : Json(nullptr);
}

// Aligned columns, one for each of `keys` and headed by it, from an array of objects.
[[nodiscard]] std::string table(const Json& rows, const std::vector<std::string>& keys);

}  // namespace pset::cli
