// A request to the coordinator, as an Errand.
#pragma once

#include "launch/errand.hpp"
#include "local/admin.hpp"

namespace pset::launch {

inline void submit(Errand<Result<>>& errand, const std::filesystem::path& dir,
                   const admin::Submit& request) {
  errand.start([dir, request] { return admin::call(dir, request).map([](const auto&) {}); });
}

}  // namespace pset::launch
