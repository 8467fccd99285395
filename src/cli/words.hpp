// The words that users type and read: names, versions, ranges and counts.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bitmap.hpp"
#include "cli/failure.hpp"
#include "directory/reserves.hpp"

namespace pset::cli {

// NAME or NAME@V; the version is 0 if it was left out.
[[nodiscard]] SetName parse_set_name(std::string_view text);
[[nodiscard]] std::string to_text(const SetName& set);
[[nodiscard]] uint64_t parse_number(std::string_view text, std::string_view what,
                                    uint64_t most = UINT64_MAX);
[[nodiscard]] std::vector<std::string> split_at_commas(std::string_view text);

// "no set named X", with the nearest of `known` as a suggestion if there is a likely one.
[[nodiscard]] Failure unknown_name(std::string_view kind, std::string_view name,
                                   std::span<const std::string> known);

[[nodiscard]] std::string ranges_of(std::span<const uint32_t> numbers);
[[nodiscard]] std::string ranges_of(const Bitmap& nodes);
// Ranges cut to fit a line, with "..." for the rest.
[[nodiscard]] std::string abridged(std::string ranges);

// The first few, then "and 12 more".
[[nodiscard]] std::string list_some(const std::vector<std::string>& names,
                                    std::string_view between = ", ");

// "1 node", "2 nodes", "2 processes".
[[nodiscard]] std::string counted(uint64_t count, std::string_view noun);
[[nodiscard]] std::string to_text(JobId job);
// A time since the Unix epoch as ISO 8601, in UTC, to the millisecond.
[[nodiscard]] std::string format_time(Duration time);

// "node 3", "nodes 3-5".
[[nodiscard]] std::string named(std::string_view noun, const std::string& ranges);
[[nodiscard]] std::string name_nodes(const Bitmap& nodes);
[[nodiscard]] std::string name_processes(const Runs& ids);
// "ocean ranks 3,5,7".
[[nodiscard]] std::string name_ranks(const std::string& set, const Runs& ranks);
// " (by operator on nid003)", if a person or a program asked for it. The host may be empty.
[[nodiscard]] std::string name_asker(const std::string& by, const std::string& host);
// A clause, such as "no spare is left".
[[nodiscard]] std::string why_vacant(const VacantRanks& vacant);
// "ocean rank 2 is vacant: no spare is left".
[[nodiscard]] std::string explain_vacancy(const VacantRanks& vacant);

}  // namespace pset::cli
