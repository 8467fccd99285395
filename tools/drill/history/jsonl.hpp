// A history as text: one JSON object a line, with its kind under "record". Fields that have their
// default value are left out.
#pragma once

#include <iosfwd>

#include "history/history.hpp"

namespace pset::drill {

void write_jsonl(std::ostream& out, const History& history);
// An error names `file` and the line.
[[nodiscard]] Result<History> read_jsonl(std::istream& in, const std::string& file);

}  // namespace pset::drill
