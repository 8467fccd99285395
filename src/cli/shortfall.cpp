#include "cli/shortfall.hpp"

#include "agreement/quorum.hpp"
#include "cli/node_names.hpp"
#include "cli/words.hpp"

namespace pset::cli {
namespace {

constexpr const char* kDisksFail =
    "the log can't be written here, and perhaps on other nodes: make room, or mend the disks";

// The roster that a daemon shows is the committed one, and a join needs a quorum of the next too.
std::optional<std::string> unfinished_join(const admin::Status& status) {
  Bitmap lacking = status.awaited;
  lacking.merge(status.voteless);
  Bitmap joiners;
  lacking.for_each([&](NodeId node) {
    if (node.value >= status.roster.size()) joiners.set(node);
  });
  const bool one_answers =
      status.joining && status.answering + status.awaited.count() > status.roster_size;
  if (joiners.empty() && !(one_answers && !lacking.empty())) return std::nullopt;
  const std::string cause = "a join is under way, and needs a majority that counts the new node";
  const Bitmap others = lacking - joiners;
  if (others.empty()) return cause + ": start it again, or mend its disk";
  return fmt::format("{}: bring back {} ({}); or see pset recover, with the new node running",
                     cause, name_nodes(others), list_some(hosts_of(status.roster, others)));
}

}  // namespace

std::string what_is_missing(const admin::Status& status) {
  const uint32_t majority = majority_of(status.roster_size);
  // Such a daemon never stands, so if all are like it, nobody counts them.
  if (status.answering == 0 && !status.disk_error.empty()) return kDisksFail;
  if (status.answering == 0) return "not known yet: no count of the daemons has ended";
  if (status.answering < majority) {
    return fmt::format(
        "{} more must answer: restart them, or mend the network; for emptied ones see pset recover",
        counted(majority - status.answering, "daemon"));
  }
  if (const std::optional<std::string> join = unfinished_join(status)) return *join;
  if (status.standing < majority && status.awaited.empty() &&
      status.answering < majority + status.voteless.count()) {
    return fmt::format("the log can't be written on {} ({}): make room there, or mend the disks",
                       name_nodes(status.voteless),
                       list_some(hosts_of(status.roster, status.voteless)));
  }
  if (status.standing >= majority || (status.awaited.empty() && status.readable >= majority)) {
    if (!status.disk_error.empty()) return kDisksFail;
    return "nothing that this daemon knows of: an election should end soon";
  }
  if (!status.awaited.empty()) {
    return fmt::format(
        "too many have restarted or been absent, so the job waits for {} ({}); or see pset recover",
        name_nodes(status.awaited), list_some(hosts_of(status.roster, status.awaited)));
  }
  return fmt::format("too many logs are lost: {} more must be readable; or see pset recover",
                     majority - status.readable);
}

}  // namespace pset::cli
