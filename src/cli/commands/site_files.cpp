#include "cli/commands/site_files.hpp"

#include <CLI/CLI.hpp>
#include <functional>
#include <iterator>
#include <sstream>

#include "base/files.hpp"
#include "base/host_name.hpp"
#include "cli/failure.hpp"
#include "wire/hosts.hpp"

namespace pset::cli {
namespace {

namespace fs = std::filesystem;

constexpr int kDeepestInclude = 8;

// One line, in Slurm's syntax or of plain words.
class Line {
 public:
  explicit Line(const std::string& text) {
    std::istringstream stream(text);
    words_.assign(std::istream_iterator<std::string>(stream), {});
    for (const std::string& word : words_) {
      const size_t equals = word.find('=');
      if (equals == std::string::npos) continue;
      std::string value = word.substr(equals + 1);
      std::erase(value, '"');
      fields_.emplace(CLI::detail::to_lower(word.substr(0, equals)), std::move(value));
    }
  }

  [[nodiscard]] const std::vector<std::string>& words() const { return words_; }
  [[nodiscard]] bool is_plain() const { return words_[0].find('=') == std::string::npos; }
  // The value of the first of these keys that the line has, or else nothing.
  [[nodiscard]] std::string field(std::initializer_list<const char*> keys) const {
    for (const char* key : keys) {
      if (const auto found = fields_.find(key); found != fields_.end()) return found->second;
    }
    return "";
  }

 private:
  std::vector<std::string> words_;
  std::unordered_map<std::string, std::string> fields_;
};

using Visitor = std::function<void(const Line&)>;

// With comments, continued lines and Include, as slurm.conf(5) has them.
void read_lines(const fs::path& path, const Visitor& visit, int depth = 0) {
  if (depth > kDeepestInclude) throw Failure(PSET_BAD_ARGUMENT, "Include goes round in a circle");
  std::istringstream lines(must(read_text_file(path)) + "\n\n");
  std::string text;
  size_t number = 1;
  for (std::string part; std::getline(lines, part); ++number) {
    text += CLI::detail::trim_copy(part.substr(0, part.find('#')));
    if (text.ends_with('\\')) {
      text.pop_back();
      if (lines.peek() == ' ' || lines.peek() == '\t') text += ' ';
      continue;
    }
    const Line line(std::exchange(text, ""));
    if (line.words().empty()) continue;
    try {
      if (line.words().size() == 2 && CLI::detail::to_lower(line.words()[0]) == "include") {
        read_lines(path.parent_path() / line.words()[1], visit, depth + 1);
      } else {
        visit(line);
      }
    } catch (const Failure& failure) {
      throw Failure(PSET_BAD_ARGUMENT, "{}:{}: {}", path.string(), number, failure.what());
    }
  }
}

// In a hosts file, "//" begins a comment, a bracket joins words, and "=" makes one a setting.
void require_readable(const std::string& rack) {
  const Result<HostList> read = parse_hosts_file("host rack=" + rack + " address=a", "");
  if (rack.find('=') != std::string::npos || !read || read->front().rack != rack)
    throw Failure(PSET_BAD_ARGUMENT, "{:?} can't be a rack's name in a hosts file", rack);
}

}  // namespace

ByHost read_racks(const std::string& path) {
  ByHost racks;
  const auto add = [&](const std::string& hosts, const std::string& rack) {
    if (!hosts.empty()) require_readable(rack);
    for (const std::string& host : must(expand_hosts(hosts))) racks.emplace(lowered(host), rack);
  };
  read_lines(path, [&](const Line& line) {
    if (line.is_plain()) {
      if (line.words().size() == 2) return add(line.words()[0], line.words()[1]);
      // A site without a topology may get a sentence from scontrol in place of one.
      if (line.words()[0] != "No") throw Failure(PSET_BAD_ARGUMENT, "expected HOSTS RACK");
    }
    // Higher switches and aggregated blocks list their nodes too. Other topologies have no racks.
    const std::string name = line.field({"switchname", "blockname", "ringname", "torusname"});
    if (!name.empty() && line.field({"switches"}).empty()) add(line.field({"nodes"}), name);
  });
  return racks;
}

ByHost read_addresses(const std::string& path) {
  ByHost addresses;
  read_lines(path, [&](const Line& line) {
    if (line.is_plain() && line.words().size() != 2) {
      throw Failure(PSET_BAD_ARGUMENT, "expected HOST ADDRESS");
    }
    const auto hosts =
        must(expand_hosts(line.is_plain() ? line.words()[0] : line.field({"nodename"})));
    const auto theirs = must(expand_hosts(
        line.is_plain() ? line.words()[1] : line.field({"nodeaddr", "nodehostname", "nodename"})));
    if (theirs.size() < hosts.size()) {
      throw Failure(PSET_BAD_ARGUMENT, "there are fewer addresses than hosts");
    }
    for (size_t at = 0; at < hosts.size(); ++at) {
      const auto known = addresses.emplace(lowered(hosts[at]), theirs[at]).first;
      if (line.is_plain() && known->second != theirs[at])
        throw Failure(PSET_BAD_ARGUMENT, "{} has the address {} already", hosts[at], known->second);
    }
  });
  return addresses;
}

}  // namespace pset::cli
