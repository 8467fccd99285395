#include "chains.hpp"

#include <array>
#include <atomic>
#include <cstdlib>
#include <utility>

namespace pset::mpi {
namespace {

// Open MPI has about 20 kinds of link.
constexpr size_t kMostLinks = 64;
std::array<std::atomic<Link>, kMostLinks> links;

// A request's status lies where MPI_REQUEST_NULL has its empty one.
size_t find_status() {
  const auto* words = reinterpret_cast<const int*>(MPI_REQUEST_NULL);
  size_t word = 0;
  while (words[word] >= 0 || words[word + 1] != MPI_ANY_TAG) word += 2;
  return word;
}

int error_of(MPI_Request chain) {
  static const size_t status = find_status();
  return reinterpret_cast<const MPI_Status*>(reinterpret_cast<const int*>(chain) + status)
      ->MPI_ERROR;
}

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
