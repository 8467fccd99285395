#include "cli/outlast.hpp"

#include <algorithm>

#include "cli/daemons.hpp"
#include "local/end_note.hpp"
#include "storage/data_directory.hpp"
#include "storage/stored_log.hpp"

namespace pset::cli {

bool may_pass(const Failure& failure, const std::filesystem::path& dir) {
  const pset_status status = failure.status();
  if (status != PSET_UNREACHABLE)
    return status == PSET_TIMED_OUT || status == PSET_UNKNOWN || status == PSET_NO_QUORUM;
  const std::vector<std::filesystem::path> nodes = daemon_directories(dir);
  const auto has_log = [](const auto& node) { return read_log_header(node).has_value(); };
  const auto has_ended = [](const auto& node) { return read_end_note(node).has_value(); };
  return std::ranges::any_of(nodes, has_log) && std::ranges::none_of(nodes, has_ended);
}

}  // namespace pset::cli
