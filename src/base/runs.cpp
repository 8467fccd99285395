#include "base/runs.hpp"

#include <charconv>
#include <cstdlib>
#include <iterator>
#include <limits>

namespace pset {
namespace {

void skip_spaces(std::string_view& text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t\r\n"), text.size()));
}

bool take(std::string_view& text, char wanted) {
  skip_spaces(text);
  if (!text.starts_with(wanted)) return false;
  text.remove_prefix(1);
  return true;
}

bool take_number(std::string_view& text, uint32_t& number) {
  skip_spaces(text);
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  text.remove_prefix(end - text.data());
  return error == std::errc{};
}

}  // namespace

void append(Runs& runs, uint32_t number) {
  if (!runs.empty()) {
    Run& run = runs.back();
    const int64_t step = int64_t{number} - run.at(run.count - 1);
    if (run.count == 1 && step == static_cast<int32_t>(step))
      run.stride = static_cast<int32_t>(step);
    if (step == run.stride) {
      ++run.count;
      return;
    }
    // A pair with an odd stride is rarely a pattern: let its second number start the next run.
    if (run.count == 2 && run.stride != 1 && run.stride != -1 && std::abs(step) == 1) {
      run = {run.first, 1, 1};
      runs.push_back({static_cast<uint32_t>(number - step), 2, static_cast<int32_t>(step)});
      return;
    }
  }
  runs.push_back({number, 1, 1});
}

Runs to_runs(std::span<const uint32_t> numbers) {
  Runs runs;
  for (const uint32_t number : numbers) append(runs, number);
  return runs;
}

uint64_t length(const Runs& runs) {
  uint64_t total = 0;
  for (const Run& run : runs) total += run.count;
  return total;
}

std::vector<uint32_t> expand(const Runs& runs) {
  std::vector<uint32_t> numbers;
  numbers.reserve(length(runs));
  for_each_number(runs, [&](uint32_t number) { numbers.push_back(number); });
  return numbers;
}

std::string format_ranges(const Runs& runs) {
  std::string text;
  const auto out = std::back_inserter(text);
  for (const Run& run : runs) {
    const int64_t step = std::abs(int64_t{run.stride});
    if (run.count > 1 && step == 1) {
      fmt::format_to(out, "{}-{},", run.first, run.at(run.count - 1));
    } else if (run.count > 2 && step != 0) {
      fmt::format_to(out, "{}-{}:{},", run.first, run.at(run.count - 1), step);
    } else {
      for (uint32_t position = 0; position < run.count; ++position) {
        fmt::format_to(out, "{},", run.at(position));
      }
    }
  }
  if (!text.empty()) text.pop_back();
  return text;
}

Result<Runs> parse_ranges(std::string_view text) {
  const auto malformed = [whole = text] {
    return fail(PSET_BAD_ARGUMENT, "{:?} is not a list of ranges such as 0-15,32,64-128:16", whole);
  };
  Runs runs;
  uint64_t total = 0;
  skip_spaces(text);
  if (text.empty()) return runs;
  do {
    uint32_t first = 0;
    if (!take_number(text, first)) return malformed();
    uint32_t last = first;
    uint32_t step = 1;
    if (take(text, '-')) {
      if (!take_number(text, last)) return malformed();
      if (take(text, ':') && !take_number(text, step)) return malformed();
    }
    if (step == 0 || step > std::numeric_limits<int32_t>::max()) return malformed();
    const uint64_t count = std::abs(int64_t{last} - first) / step + 1;
    total += count;
    if (total > kMaxProcesses) {
      return fail(PSET_BAD_ARGUMENT, "a list of ranges holds at most {} numbers", kMaxProcesses);
    }
    const auto stride = static_cast<int32_t>(step);
    runs.push_back({first, static_cast<uint32_t>(count), last < first ? -stride : stride});
  } while (take(text, ','));
  if (!text.empty()) return malformed();
  return runs;
}

}  // namespace pset
