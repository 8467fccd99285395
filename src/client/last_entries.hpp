// For a process that wakes when its daemon has gone for good. The entries that it has missed may
// hold the outcome of its last meeting or change, and the node's log outlives any daemon.
#pragma once

#include <filesystem>

#include "client/client.hpp"

namespace pset {

using MemberInfos = std::map<ProcessId, pset_member_info>;

// Gives the client the committed entries that it lacks, as far as the log in `directory` can be
// read. It gives none unless that log is the one that the client has followed.
// Adds the processes that attach in those entries to `attached`.
void read_last_entries(const std::filesystem::path& directory, Client& client,
                       MemberInfos& attached);

}  // namespace pset
