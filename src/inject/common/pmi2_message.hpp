// A message of the PMI-2 wire protocol: its length in six characters, and then "NAME=VALUE;" for
// each field, of which `cmd` is the first. A semicolon in a value is doubled.
#pragma once

#include <algorithm>
#include <cstdlib>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace pset::launch {

class Pmi2Message {
 public:
  static constexpr size_t kHeaderBytes = 6;

  explicit Pmi2Message(std::string_view command) { add("cmd", command); }

  // The size of the whole message that `bytes` begin, once they show that they begin one.
  [[nodiscard]] static std::optional<size_t> size_of(std::string_view bytes) {
    if (bytes.find_first_not_of("0123456789 ") != kHeaderBytes) return std::nullopt;
    const std::string header(bytes.substr(0, kHeaderBytes));
    return kHeaderBytes + std::strtoul(header.c_str(), nullptr, 10);
  }

  // `bytes` are as many as size_of() says.
  [[nodiscard]] static Pmi2Message parse(std::string_view bytes) {
    Pmi2Message message;
    std::string field;
    for (size_t at = kHeaderBytes; at < bytes.size(); ++at) {
      if (bytes.substr(at).starts_with(";;")) {
        field += bytes[++at];
      } else if (bytes[at] != ';') {
        field += bytes[at];
      } else {
        const size_t mark = field.find('=');
        if (mark != std::string::npos) message.add(field.substr(0, mark), field.substr(mark + 1));
        field.clear();
      }
    }
    return message;
  }

  Pmi2Message& add(std::string_view name, std::string_view value) {
    fields_.emplace_back(name, value);
    return *this;
  }
  Pmi2Message& add(std::string_view name, int64_t value) {
    return add(name, std::to_string(value));
  }

  // Empty if it has no such field.
  [[nodiscard]] std::string operator[](std::string_view name) const {
    const auto found = std::ranges::find(fields_, name, &Field::first);
    return found == fields_.end() ? "" : found->second;
  }

  [[nodiscard]] std::string bytes() const {
    std::string text;
    for (const auto& [name, value] : fields_) {
      text += name + '=';
      for (const char letter : value) text.append(letter == ';' ? 2 : 1, letter);
      text += ';';
    }
    std::string header = std::to_string(text.size());
    header.resize(kHeaderBytes, ' ');
    return header + text;
  }

 private:
  using Field = std::pair<std::string, std::string>;

  Pmi2Message() = default;

  std::vector<Field> fields_;
};

}  // namespace pset::launch
