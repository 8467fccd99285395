#include "flush/describe.hpp"

#include <fmt/ranges.h>

namespace pset::flush {

std::string describe(const FlushNote& note, const FlushState& after) {
  if (const auto* committed = std::get_if<FlushCommitted>(&note.what)) {
    if (committed->manifest.empty()) return "the rejection is on disk";
    return fmt::format("checkpoint {} is flushed to disk", after.flushed.number);
  }
  if (std::holds_alternative<FlushGivenUp>(note.what)) return describe_loss(after);
  if (std::holds_alternative<Resumed>(note.what)) {
    return after.current
               ? fmt::format("the world goes on from checkpoint {} on disk", *after.current)
               : "the world starts from the beginning";
  }
  if (const auto* read = std::get_if<ResumeRead>(&note.what)) {
    if (read->reading == Reading::kRefuted)
      return fmt::format("another node finds no fault with ranks {}", format_ranges(read->ranks));
    const bool is_doubt = read->reading == Reading::kDoubted && !read->damage.empty();
    return is_doubt ? "another node is to check " + read->damage : read->damage;
  }
  const auto* given = std::get_if<ShareGivenUp>(&note.what);
  if (given && after.open)
    return given->why.empty() ? "" : "a node could not write its share: " + given->why;
  if (after.failure && (given || std::holds_alternative<FlushFailed>(note.what)))
    return describe_failure(after);
  return "";
}

std::string describe_failure(const FlushState& state) {
  const FailedFlush failure = state.failure.value_or(FailedFlush());
  if (state.must_flush_rejection()) return "the rejection could not be flushed: " + failure.why;
  return fmt::format("checkpoint {} could not be flushed: {}", failure.id.number, failure.why);
}

std::string describe_loss(const FlushState& state, std::string_view why) {
  std::vector<std::string> losses;
  if (state.is_rejecting) losses.emplace_back("the disk still has checkpoints that were rejected");
  if (state.unflushed) {
    losses.push_back(fmt::format("checkpoint {} is given up without having reached the disk",
                                 state.unflushed->id.number));
  }
  if (losses.empty()) return "";
  if (why.empty()) why = state.failure ? std::string_view(state.failure->why) : "no flush was made";
  return fmt::format("{}: {}", fmt::join(losses, ", and "), why);
}

}  // namespace pset::flush
