// The command's attachment to a job: libpset as an observer, with owned handles and Failures.
#pragma once

#include <pset.h>

#include <optional>
#include <string>
#include <vector>

#include "base/api_handles.hpp"
#include "cli/daemons.hpp"
#include "cli/output.hpp"
#include "directory/request.hpp"

namespace pset::cli {

// Unless it is PSET_OK, the command fails with libpset's message.
void check(pset_status status);

class Observer {
 public:
  explicit Observer(const Daemon& daemon);

  // Needs a quorum.
  [[nodiscard]] ViewHandle latest();
  // Any committed version that this node has.
  [[nodiscard]] SetHandle history(const SetName& set);
  // Gives the very view that the change made. Repeats it for a while if its outcome is unknown,
  // and gives null if it stays so.
  [[nodiscard]] ViewHandle publish(pset_change& change);
  [[nodiscard]] pset_member_info describe(uint32_t member);

  struct Next {
    ViewHandle view;  // null if none came in time, or the job has ended
    uint64_t skipped = 0;
    std::optional<int64_t> ended;  // the job's status
  };
  // The first call gives this node's present view, with or without a quorum. The end comes last.
  [[nodiscard]] Next next(int64_t timeout_ms);
  // After the end. Nothing until this node's daemon has known it, and it outlasts that daemon.
  [[nodiscard]] std::optional<int32_t> final_status();

 private:
  ProcessHandle process_;
};

[[nodiscard]] std::vector<std::string> names_in(const pset_view& view);
// Fails with a suggestion if the view has no such set.
[[nodiscard]] SetHandle set_in(const pset_view& view, const std::string& name);
[[nodiscard]] std::vector<uint32_t> members_of(const pset_set& set);
// As ranges.
[[nodiscard]] std::string vacant_ranks(const std::vector<uint32_t>& members);

// {name, version, epoch, size, vacant}, the last as ranges.
[[nodiscard]] Json summary_of(const SetName& set, Epoch epoch, uint32_t size,
                              const std::string& vacant);
[[nodiscard]] Json summary_of(const pset_set& set);
// An array of them, one for each set.
[[nodiscard]] Json summaries_of(const pset_view& view);
[[nodiscard]] std::string table_of_sets(const Json& summaries);

}  // namespace pset::cli
