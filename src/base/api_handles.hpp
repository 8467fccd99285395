// Owners for libpset's handles, for our own programs that want statuses and not exceptions.
#pragma once

#include <pset.h>

#include <memory>

namespace pset {

template <auto Free>
struct FreeWith {
  void operator()(auto* handle) const { Free(handle); }
};
using ProcessHandle = std::unique_ptr<pset_process, FreeWith<pset_detach>>;
using ViewHandle = std::unique_ptr<pset_view, FreeWith<pset_view_free>>;
using SetHandle = std::unique_ptr<pset_set, FreeWith<pset_set_free>>;
using ChangeHandle = std::unique_ptr<pset_change, FreeWith<pset_change_free>>;
using RequestHandle = std::unique_ptr<pset_request, FreeWith<pset_cancel>>;

}  // namespace pset
