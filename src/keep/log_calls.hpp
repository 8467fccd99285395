// How checkpoints in memory talk to the node's daemon.
#pragma once

#include "keep/settings.hpp"
#include "local/admin.hpp"

namespace pset::keep {

// In the status that these two give, the fields of a world are those of `settings.world`.
[[nodiscard]] Result<admin::Status> read_log(const Settings& settings,
                                             admin::GetStatus question = {},
                                             Duration limit = kCallLimit);
[[nodiscard]] Result<admin::Status> submit(const Settings& settings, admin::Submit request);
// The status, once the log has this launcher's address.
[[nodiscard]] Result<admin::Status> declare(const Settings& settings);

// Whether the one world that the status was asked for has ended by itself.
[[nodiscard]] bool has_world_ended(const admin::Status& status);
// Whether that world or the whole job has ended, so that no attempt can follow.
[[nodiscard]] bool is_over(const admin::Status& status);

}  // namespace pset::keep
