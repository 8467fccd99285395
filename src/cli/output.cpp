#include "cli/output.hpp"

#include <algorithm>
#include <cctype>
#include <csignal>
#include <cstdio>

namespace pset::cli {
namespace {

bool write_now(std::FILE* stream, std::string_view text) {
  return std::fwrite(text.data(), 1, text.size(), stream) == text.size() &&
         std::fflush(stream) == 0;
}

// JSON itself escapes only the controls below the space.
std::string json_line(const Json& value) {
  std::string line;
  for (const unsigned char byte : value.dump(-1, ' ', false, Json::error_handler_t::replace)) {
    const bool is_c1 = byte < 0xa0 && line.ends_with('\xc2');
    if (is_c1) line.pop_back();
    if (is_c1 || byte == 0x7f) {
      line += fmt::format("\\u{:04x}", byte);
    } else {
      line += static_cast<char>(byte);
    }
  }
  return line + '\n';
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

// Children begin with an empty mask, but would inherit SIG_IGN.
void outlive_readers() {
  sigset_t broken_pipe;
  sigemptyset(&broken_pipe);
  sigaddset(&broken_pipe, SIGPIPE);
  sigprocmask(SIG_BLOCK, &broken_pipe, nullptr);
}

void progress(std::string_view line) { write_now(stderr, "pset: " + printable(line) + '\n'); }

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
