#include "cli/output.hpp"

#include <algorithm>
#include <cctype>
#include <cstdio>

namespace pset::cli {
namespace {

bool write_now(std::FILE* stream, std::string_view text) {
  return std::fwrite(text.data(), 1, text.size(), stream) == text.size() &&
         std::fflush(stream) == 0;
}

std::string json_line(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

std::string upper_case(std::string text) {
  std::ranges::transform(text, text.begin(), [](unsigned char c) { return std::toupper(c); });
  return text;
}

}  // namespace

void Output::print(const Json& result, const Render& render) const {
  if (!write_now(stdout, json_ ? json_line(result) : render(result))) {
    throw system_failure("write the output");
  }
}

void Output::say(Json result, const std::string& message) const {
  result["message"] = message;
  print(result, [](const Json& said) { return text_of(said["message"]) + '\n'; });
}

void Output::print(const Failure& failure) const {
  progress(failure.what());
  if (json_) {
    write_now(stdout, json_line({{"error", pset_status_name(failure.status())},
                                 {"message", failure.what()}}));
  }
}

void progress(std::string_view line) { write_now(stderr, "pset: " + printable(line) + '\n'); }

std::string printable(std::string_view text) {
  std::string safe;
  for (const unsigned char c : text) {
    if (std::iscntrl(c) != 0) {
      safe += fmt::format("\\x{:02x}", c);
    } else {
      safe += static_cast<char>(c);
    }
  }
  return safe;
}

std::string text_of(const Json& value) {
  if (value.is_null()) return "-";
  if (value.is_string()) return printable(value.get_ref<const std::string&>());
  return value.dump();
}

std::string table(const Json& rows, const std::vector<std::string>& keys) {
  std::vector<std::string> lines(rows.size() + 1);
  for (const std::string& key : keys) {
    size_t width = 0;
    for (const std::string& line : lines) width = std::max(width, line.size());
    for (size_t row = 0; row < lines.size(); ++row) {
      const std::string cell = row == 0 ? upper_case(key) : text_of(rows[row - 1].at(key));
      if (width > 0) lines[row].resize(width + 2, ' ');
      lines[row] += cell.empty() ? "-" : cell;
    }
  }
  return fmt::format("{}\n", fmt::join(lines, "\n"));
}

}  // namespace pset::cli
