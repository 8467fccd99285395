#include "chains.hpp"

#include <array>
#include <atomic>
#include <cstdlib>
#include <mutex>
#include <unordered_map>
#include <utility>
#include <vector>

#include "idup_tags.hpp"
#include "internals.hpp"

namespace pset::mpi {
namespace {

// Open MPI has about 20 kinds of link.
constexpr size_t kMostLinks = 64;
std::array<std::atomic<Link>, kMostLinks> links;

std::mutex mutex;
auto& watched =
    lasting<std::unordered_map<MPI_Request, std::vector<MPI_Request>>>();  // by their chain
std::atomic<bool> any_watched = false;

// It runs once the exchanges before it have ended.
int error_of(MPI_Request chain) {
  if (any_watched) {
    const std::scoped_lock lock(mutex);
    watched.erase(chain);
    any_watched = !watched.empty();
  }
  return fields_of(chain).status.MPI_ERROR;
}

// A creation that is still waiting for its turn would take it after the rebuild, fail, and keep it.
bool is_pointless(MPI_Request chain) {
  MPI_Comm parent = fields_of(chain).comm;
  return parent != nullptr && is_revoked(parent);
}

template <size_t kIndex>
int unless_failed(MPI_Request chain) {
  if (const int error = error_of(chain); error != MPI_SUCCESS) return error;
  return is_pointless(chain) ? MPIX_ERR_REVOKED : run_with_tag(chain, links[kIndex]);
}

template <size_t... kIndexes>
constexpr auto make_guards(std::index_sequence<kIndexes...> /*indexes*/) {
  return std::array<Link, kMostLinks>{unless_failed<kIndexes>...};
}

}  // namespace

void watch_exchanges(MPI_Request chain, std::span<MPI_Request> exchanges) {
  const std::scoped_lock lock(mutex);
  watched[chain].assign(exchanges.begin(), exchanges.end());
  any_watched = true;
}

int end_failed_exchanges() {
  if (!any_watched) return 0;
  const std::scoped_lock lock(mutex);
  for (const auto& [chain, exchanges] : watched) {
    for (MPI_Request exchange : exchanges) ompi_request_is_failed_fn(exchange);
  }
  return 0;
}

// A link is a bare function, so each kind needs a guard of its own.
Link guard_for(Link link) {
  if (link == nullptr) return error_of;
  constexpr auto kGuards = make_guards(std::make_index_sequence<kMostLinks>());
  for (size_t index = 0; index < kMostLinks; ++index) {
    Link known = nullptr;
    if (links[index].compare_exchange_strong(known, link) || known == link) return kGuards[index];
  }
  std::abort();
}

}  // namespace pset::mpi
