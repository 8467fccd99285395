#include "flush/describe.hpp"

namespace pset::flush {

std::string describe(const FlushNote& note, const FlushState& after) {
  if (std::holds_alternative<FlushCommitted>(note.what))
    return fmt::format("checkpoint {} is flushed to disk", after.flushed.number);
  if (std::holds_alternative<Resumed>(note.what)) {
    return after.current
               ? fmt::format("the world goes on from checkpoint {} on disk", *after.current)
               : "the world starts from the beginning";
  }
  if (const auto* read = std::get_if<ResumeRead>(&note.what)) return read->damage;
  const auto* given = std::get_if<ShareGivenUp>(&note.what);
  if (given && after.open)
    return given->why.empty() ? "" : "a node could not write its share: " + given->why;
  if (after.failure && (given || std::holds_alternative<FlushFailed>(note.what))) {
    return fmt::format("checkpoint {} could not be flushed: {}", after.failure->id.number,
                       after.failure->why);
  }
  return "";
}

}  // namespace pset::flush
