// The library's one thread, and the list of this OS process's links, which it tends.
#pragma once

#include <filesystem>
#include <memory>

#include "client/daemon_link.hpp"

namespace pset {

// The link to the daemon in `directory`, shared with other attachments while any holds it. The
// child of a fork starts with no links, and has let go of its parent's connections.
[[nodiscard]] Result<std::shared_ptr<DaemonLink>> link_to(const std::filesystem::path& directory);

}  // namespace pset
