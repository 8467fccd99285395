// Stream sockets in a daemon's directory. All are non-blocking and closed on exec.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string_view>

#include "base/descriptor.hpp"

namespace pset {

// Listens at `directory`/`name`, however long that path is, in place of any old socket there.
[[nodiscard]] Result<Descriptor> listen_at(const std::filesystem::path& directory,
                                           std::string_view name);

// PSET_UNREACHABLE if nobody listens there, or the listener's backlog is full. PSET_BAD_ARGUMENT
// if the listener is another user's.
[[nodiscard]] Result<Descriptor> connect_at(const std::filesystem::path& directory,
                                            std::string_view name);

// A sign is a name in no directory, which this user's processes in this network namespace see
// until this process exits. A sign that can't be raised is only not seen.
void raise_sign(std::string_view name);
// Each look takes a place in the sign's backlog, so look seldom.
[[nodiscard]] bool has_sign(std::string_view name);

// The peer's OS process, or 0 if it is in an unrelated PID namespace. PSET_BAD_ARGUMENT if it runs
// as another user.
[[nodiscard]] Result<pid_t> same_user_peer(int socket);

}  // namespace pset
