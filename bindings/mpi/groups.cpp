#include "groups.hpp"

#include <algorithm>
#include <numeric>

namespace pset::mpi {
namespace {

// Empty if the call that gives it fails.
class Group {
 public:
  Group(int (*get)(MPI_Comm, MPI_Group*), MPI_Comm comm) { get(comm, &group_); }
  ~Group() {
    if (group_ != MPI_GROUP_EMPTY) MPI_Group_free(&group_);
  }
  Group(const Group&) = delete;
  Group& operator=(const Group&) = delete;

  int size() const {
    int size = 0;
    MPI_Group_size(group_, &size);
    return size;
  }

  int own_rank() const {
    int rank = MPI_UNDEFINED;
    MPI_Group_rank(group_, &rank);
    return rank;
  }

  std::vector<int> ranks_in(const Group& other) const {
    std::vector<int> here(size());
    std::iota(here.begin(), here.end(), 0);
    std::vector<int> there(here.size());
    MPI_Group_translate_ranks(group_, size(), here.data(), other.group_, there.data());
    return there;
  }

 private:
  MPI_Group group_ = MPI_GROUP_EMPTY;
};

}  // namespace

std::vector<int> ranks_within(MPI_Comm comm, MPI_Comm wider) {
  const Group local(MPI_Comm_group, comm);
  if (local.own_rank() == MPI_UNDEFINED) return {};
  const Group all(MPI_Comm_group, wider);
  std::vector<int> ranks = local.ranks_in(all);
  int has_two_sides = 0;
  MPI_Comm_test_inter(comm, &has_two_sides);
  if (has_two_sides != 0) {
    std::ranges::copy(Group(MPI_Comm_remote_group, comm).ranks_in(all), std::back_inserter(ranks));
  }
  if (std::ranges::count(ranks, MPI_UNDEFINED) > 0) return {};
  std::ranges::sort(ranks);
  return ranks;
}

// Each round doubles the number of those whom a process has heard from, directly or not.
int barrier_among(const std::vector<int>& ranks, MPI_Comm wider) {
  int self = 0;
  MPI_Comm_rank(wider, &self);
  const size_t count = ranks.size();
  const size_t place = std::ranges::lower_bound(ranks, self) - ranks.begin();
  int error = MPI_SUCCESS;
  for (size_t distance = 1; distance < count && error == MPI_SUCCESS; distance *= 2) {
    error = MPI_Sendrecv(nullptr, 0, MPI_BYTE, ranks[(place + distance) % count], 0, nullptr, 0,
                         MPI_BYTE, ranks[(place + count - distance) % count], 0, wider,
                         MPI_STATUS_IGNORE);
  }
  return error;
}

}  // namespace pset::mpi
