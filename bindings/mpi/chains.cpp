#include "chains.hpp"

#include <array>
#include <atomic>
#include <cstdlib>
#include <utility>

#include "internals.hpp"

namespace pset::mpi {
namespace {

// Open MPI has about 20 kinds of link.
constexpr size_t kMostLinks = 64;
std::array<std::atomic<Link>, kMostLinks> links;

int error_of(MPI_Request chain) { return fields_of(chain).status.MPI_ERROR; }

template <size_t kIndex>
int unless_failed(MPI_Request chain) {
  const int error = error_of(chain);
  return error != MPI_SUCCESS ? error : links[kIndex].load()(chain);
}

template <size_t... kIndexes>
constexpr auto make_guards(std::index_sequence<kIndexes...> /*indexes*/) {
  return std::array<Link, kMostLinks>{unless_failed<kIndexes>...};
}

}  // namespace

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
