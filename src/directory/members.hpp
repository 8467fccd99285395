// An ordered list of processes that never changes. Copies share their storage, and any number of
// threads may read one at once.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "directory/change.hpp"
#include "directory/run_tree.hpp"

namespace pset {

class Members {
 public:
  Members() = default;
  // From valid runs of at most kMaxProcesses slots. For received runs, use spliced().
  explicit Members(const Runs& runs);

  [[nodiscard]] uint32_t size() const;
  [[nodiscard]] uint32_t vacancies() const;
  // 0 if the rank is vacant or out of range.
  [[nodiscard]] ProcessId at(uint32_t rank) const;
  // Scans the runs. A list of many that is asked often builds an index, which outlives repairs.
  [[nodiscard]] std::optional<uint32_t> rank_of(ProcessId process) const;
  // As users see the list: a vacant rank is 0.
  [[nodiscard]] Runs runs() const;
  // Costs in proportion to the splices, not to the list. Fails if one is out of range.
  [[nodiscard]] Result<Members> spliced(std::span<const Splice> splices) const;

  // As stored: a vacant rank says whose it was.
  [[nodiscard]] const RunTree& tree() const;
  [[nodiscard]] Runs slot_runs() const;
  [[nodiscard]] Slots slots() const;

 private:
  struct Storage;
  explicit Members(std::shared_ptr<const Storage> storage) : storage_(std::move(storage)) {}

  std::shared_ptr<const Storage> storage_;
};

// SetChange::digest of a new set, from its list as users see it.
[[nodiscard]] uint64_t digest_of(Slots slots);
// The same of a later version, from the digest before and the splices between the two lists. So it
// changes just when the list does. Readers take a digest from the log, and never work it out.
[[nodiscard]] uint64_t digest_after(uint64_t digest, std::span<const Splice> splices);

}  // namespace pset
