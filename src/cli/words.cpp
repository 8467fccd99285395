#include "cli/words.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <numeric>

#include "directory/layout.hpp"

namespace pset::cli {
namespace {

// Levenshtein's distance, blind to case. Two neighbours that are swapped count as one slip.
size_t edit_distance(std::string_view from, std::string_view to) {
  const auto same = [&](size_t i, size_t j) {
    return std::tolower(static_cast<uint8_t>(from[i - 1])) ==
           std::tolower(static_cast<uint8_t>(to[j - 1]));
  };
  std::vector<size_t> row(to.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  std::vector<size_t> last = row;
  for (size_t i = 1; i <= from.size(); ++i) {
    const std::vector<size_t> before_last = std::exchange(last, row);
    row[0] = i;
    for (size_t j = 1; j <= to.size(); ++j) {
      row[j] = std::min({last[j] + 1, row[j - 1] + 1, last[j - 1] + (same(i, j) ? 0 : 1)});
      if (i > 1 && j > 1 && same(i, j - 1) && same(i - 1, j))
        row[j] = std::min(row[j], before_last[j - 2] + 1);
    }
  }
  return row.back();
}

std::string inflected(std::string_view noun, bool one) {
  const char* const plural = noun.ends_with('s') ? "es" : "s";
  return fmt::format("{}{}", noun, one ? "" : plural);
}

// "3,5,7" reads better than "3-7:2".
std::string plain_ranges(const Runs& runs) {
  constexpr uint32_t kMostSpelledOut = 8;
  Runs plain;
  for (const Run run : runs) {
    const bool whole = run.stride == 1 || run.count > kMostSpelledOut;
    for (uint32_t at = 0; at < (whole ? 1 : run.count); ++at) {
      plain.push_back(whole ? run : Run{run.at(at), 1});
    }
  }
  return format_ranges(plain);
}

}  // namespace

SetName parse_set_name(std::string_view text) {
  const size_t at = text.find('@');
  SetName set{std::string(text.substr(0, at))};
  must(check_name(set.name));
  if (at == std::string_view::npos) return set;
  set.version = Version(parse_number(text.substr(at + 1), "version"));
  if (set.version == Version()) {
    throw Failure(PSET_BAD_ARGUMENT, "{}: versions count from 1", text);
  }
  return set;
}

std::string to_text(const SetName& set) {
  return fmt::format("{}@{}", set.name, set.version.value);
}

uint64_t parse_number(std::string_view text, std::string_view what, uint64_t most) {
  uint64_t number = 0;
  const char* const last = text.data() + text.size();
  const auto [end, error] = std::from_chars(text.data(), last, number);
  if (error != std::errc{} || end != last || number > most) {
    throw Failure(PSET_BAD_ARGUMENT, "{:?} is not a {}", text, what);
  }
  return number;
}

std::vector<std::string> split_at_commas(std::string_view text) {
  std::vector<std::string> parts(1);
  for (const char c : text) {
    if (c == ',') {
      parts.emplace_back();
    } else {
      parts.back() += c;
    }
  }
  return parts;
}

Failure unknown_name(std::string_view kind, std::string_view name,
                     std::span<const std::string> known) {
  const auto distance = [&](const std::string& other) {
    const bool abbreviated = !name.empty() && other.starts_with(name);
    return abbreviated ? 1 : edit_distance(name, other);
  };
  const auto nearest = std::ranges::min_element(known, {}, distance);
  const bool likely =
      nearest != known.end() &&
      distance(*nearest) <= std::max<size_t>(name.size() > 3 ? 2 : 1, name.size() / 3);
  return {PSET_NOT_FOUND, "no {} named {:?}{}", kind, name,
          likely ? fmt::format("; did you mean {:?}?", *nearest) : ""};
}

std::string ranges_of(std::span<const uint32_t> numbers) { return format_ranges(to_runs(numbers)); }

std::string ranges_of(const Bitmap& nodes) {
  Runs runs;
  nodes.for_each([&](NodeId node) { append(runs, node.value); });
  return format_ranges(runs);
}

std::string abridged(std::string ranges) {
  constexpr size_t kWidth = 60;
  if (ranges.size() <= kWidth) return ranges;
  ranges.resize(ranges.rfind(',', kWidth) + 1);
  return ranges + "...";
}

std::string list_some(const std::vector<std::string>& names, std::string_view between) {
  const size_t shown = std::min<size_t>(names.size(), 6);
  return fmt::format("{}{}", fmt::join(names.begin(), names.begin() + shown, between),
                     shown < names.size() ? fmt::format(" and {} more", names.size() - shown) : "");
}

std::string counted(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}", count, inflected(noun, count == 1));
}

std::string named(std::string_view noun, const std::string& ranges) {
  const bool one = !ranges.empty() && ranges.find_first_of(",-") == std::string::npos;
  return fmt::format("{} {}", inflected(noun, one), abridged(ranges));
}

std::string to_text(JobId job) { return fmt::format("{:016x}", job.value); }

std::string format_time(Duration time) {
  const int64_t milliseconds = std::chrono::floor<std::chrono::milliseconds>(time).count();
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:03}Z", fmt::gmtime(milliseconds / 1000),
                     milliseconds % 1000);
}

std::string name_nodes(const Bitmap& nodes) { return named("node", ranges_of(nodes)); }

std::string name_processes(const Runs& ids) { return named("process", plain_ranges(ids)); }

std::string name_ranks(const std::string& set, const Runs& ranks) {
  return fmt::format("{} {}", set, named("rank", plain_ranges(ranks)));
}

std::string name_asker(const std::string& by, const std::string& host) {
  if (by != "operator" && by != "launcher" && !by.starts_with("process")) return "";
  return fmt::format(" (by {}{}{})", by, host.empty() ? "" : " on ", host);
}

std::string why_vacant(const VacantRanks& vacant) {
  std::string why(to_string(vacant.why));
  if (vacant.why != Unfilled::kCrashes && vacant.why != Unfilled::kCrashesThere) return why;
  return fmt::format("{}, and takes {} until {}", why,
                     vacant.why == Unfilled::kCrashes ? "no spare" : "only a spare on another node",
                     format_time(vacant.until));
}

std::string explain_vacancy(const VacantRanks& vacant) {
  return fmt::format("{} {} vacant: {}", name_ranks(vacant.set.name, vacant.ranks),
                     length(vacant.ranks) == 1 ? "is" : "are", why_vacant(vacant));
}

}  // namespace pset::cli
