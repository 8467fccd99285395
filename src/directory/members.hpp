// An ordered list of processes that never changes. Copies share their storage.
#pragma once

#include <optional>
#include <span>

#include "directory/change.hpp"

namespace pset {

class Members {
 public:
  Members() = default;
  explicit Members(const Runs& runs);

  [[nodiscard]] uint32_t size() const;
  [[nodiscard]] uint32_t vacancies() const;
  [[nodiscard]] ProcessId at(uint32_t rank) const;
  [[nodiscard]] std::optional<uint32_t> rank_of(ProcessId process) const;
  [[nodiscard]] Runs runs() const;
  // Costs in proportion to the splices, not to the list. Fails if one is out of range.
  [[nodiscard]] Result<Members> spliced(std::span<const Splice> splices) const;
};

}  // namespace pset
