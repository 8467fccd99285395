// A daemon's status in Prometheus's text format, over HTTP.
#pragma once

#include <string>
#include <string_view>

#include "directory/repair_stages.hpp"
#include "local/admin.hpp"

namespace pset {

constexpr size_t kMaxHttpRequestBytes = 8 << 10;

// The whole response to a request's head. The only page is /metrics.
[[nodiscard]] std::string metrics_response(std::string_view request, const admin::Status& status,
                                           const RepairStages& last_repair);

}  // namespace pset
