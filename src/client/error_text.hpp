// What a call says when it ends without what it came for.
#pragma once

#include <string_view>

#include "client/session.hpp"

namespace pset {

// For a call that has run out of time, or of patience with its daemon.
[[nodiscard]] Answer excuse(const Session& session, const OpenCall& open, Time now);
[[nodiscard]] Answer unknown_fate(std::string_view reason);
[[nodiscard]] Answer uncollected(pset_status status, const Visit& visit);
[[nodiscard]] std::string_view explain(Cause cause);

}  // namespace pset
