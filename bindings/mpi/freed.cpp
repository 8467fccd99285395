#include "freed.hpp"

#include <algorithm>
#include <mutex>
#include <vector>

#include "internals.hpp"
#include "transfers.hpp"

namespace pset::mpi {
namespace {

std::recursive_mutex mutex;
auto& kept = lasting<std::vector<MPI_Request>>();
size_t left_by_sweep = 0;

void sweep() {
  const auto ended = std::partition(kept.begin(), kept.end(),
                                    [](MPI_Request request) { return !has_ended(request); });
  const std::vector<MPI_Request> done(ended, kept.end());
  kept.erase(ended, kept.end());
  left_by_sweep = kept.size();
  for (MPI_Request request : done) fields_of(request).free(&request);
}

}  // namespace

void keep_freed(MPI_Request request) {
  const std::scoped_lock lock(mutex);
  kept.push_back(request);
  if (kept.size() > 2 * left_by_sweep) sweep();
}

bool is_any_freed_open() {
  const std::scoped_lock lock(mutex);
  sweep();
  return std::any_of(kept.begin(), kept.end(),
                     [](MPI_Request request) { return is_revoked(fields_of(request).comm); });
}

bool is_sending_freed() {
  const std::scoped_lock lock(mutex);
  sweep();
  return std::ranges::any_of(kept, [](MPI_Request request) {
    return !is_receive(request) && !is_revoked(fields_of(request).comm);
  });
}

}  // namespace pset::mpi
