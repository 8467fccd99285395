#include "agreement/wave.hpp"

namespace pset {

bool Segment::valid() const {
  if (term.value >= kMaxCounter || after.index.value >= kMaxCounter) return false;
  LogPosition before = after;
  for (const EntryPointer& entry : entries) {
    const bool first = before.index == Index(0);
    if (entry->term < before.term || entry->term > term) return false;
    if (entry->committed > before.index || entry->genesis.has_value() != first) return false;
    if (first && (!entry->roster || entry->roster->added.empty())) return false;
    before = {entry->term, before.index.next()};
  }
  return true;
}

bool Wave::wants_reply() const {
  return !std::holds_alternative<Decision>(question) &&
         !std::holds_alternative<Resignation>(question) &&
         !std::holds_alternative<Shortfall>(question) && !std::holds_alternative<Overrun>(question);
}

size_t Wave::kind() const {
  const auto* beat = std::get_if<Beat>(&question);
  return beat && !beat->routine ? std::variant_size_v<Question> : question.index();
}

const Segment* Wave::segment() const {
  return std::visit(
      [](const auto& asked) -> const Segment* {
        if constexpr (requires { asked.log; }) return &asked.log;
        return nullptr;
      },
      question);
}

}  // namespace pset
