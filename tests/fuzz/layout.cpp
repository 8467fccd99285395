// A layout file that parses can begin a job.
#include "directory/directory.hpp"
#include "fuzz/dice.hpp"
#include "layout_file/layout_file.hpp"

using namespace pset;

PSET_FUZZER(text) {
  const Result<Layout> layout = parse_layout(text, "layout.toml");
  if (!layout) return;
  const Change first = decode<Change>(encode(Change{.layout = *layout})).value();
  PSET_ASSERT(check_layout(*layout).has_value());
  PSET_ASSERT(Directory().apply(Index(1), Duration(), first).has_value());
}
