// libpset's calls, for an event loop that never waits in one.
#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <vector>
#include "base/api_handles.hpp"
#include "local/admin.hpp"
#include "os/background_call.hpp"

namespace pset::launch {

struct OwnedResult : pset_result {
  OwnedResult() : pset_result{} {}
  OwnedResult(const OwnedResult&) = delete;
  OwnedResult& operator=(const OwnedResult&) = delete;
  ~OwnedResult() { pset_result_clear(this); }
};

// The same call may succeed later.
[[nodiscard]] inline bool is_passing(pset_status status) {
  return status == PSET_PENDING || status == PSET_NO_QUORUM || status == PSET_UNKNOWN ||
         status == PSET_UNREACHABLE || status == PSET_TIMED_OUT;
}

// The call's outcome, if it has one. The handle is then empty.
inline pset_status collect(RequestHandle& request, pset_result& result) {
  const pset_status status = pset_test(request.get(), &result);
  if (status != PSET_PENDING) std::ignore = request.release();
  return status;
}

// The same, but it starts the call first unless that is under way.
template <class Start>
pset_status advance(RequestHandle& request, pset_result& result, Start start) {
  if (!request) {
    pset_request* started = nullptr;
    if (const pset_status status = start(&started); status != PSET_OK) return status;
    request.reset(started);
  }
  return collect(request, result);
}

// Null if the view has none of that name.
[[nodiscard]] inline SetHandle set_in(const pset_view& view, const std::string& name) {
  pset_set* set = nullptr;
  pset_view_set(&view, name.c_str(), &set);
  return SetHandle(set);
}

[[nodiscard]] inline std::vector<uint32_t> members_of(const pset_set& set) {
  std::vector<uint32_t> members(pset_set_size(&set));
  pset_set_members(&set, members.data(), members.size());
  return members;
}

// Nothing for a process that no launcher can have started.
[[nodiscard]] inline std::optional<uint32_t> mpi_rank_of(pset_process& reader, uint32_t member) {
  pset_member_info info{};
  const bool known = pset_describe(&reader, member, &info) == PSET_OK && info.launch == 0;
  return known ? std::optional(info.rank) : std::nullopt;
}

// A request to the coordinator, as an Errand.
inline void submit(Errand<Result<>>& errand, const std::filesystem::path& dir,
                   const admin::Submit& request) {
  errand.start([dir, request] { return admin::call(dir, request).map([](const auto&) {}); });
}

}  // namespace pset::launch
