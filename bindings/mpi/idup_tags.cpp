#include "idup_tags.hpp"

#include <algorithm>
#include <climits>
#include <mutex>
#include <span>
#include <unordered_map>
#include <utility>
#include <vector>

#include "internals.hpp"

namespace pset::mpi {
namespace {

constexpr int kNone = 0;
constexpr int kLeadersTag = -9;  // OMPI_COMM_ALLREDUCE_TAG
// A communicator counts its tags down through this range, and then starts over.
constexpr int kFirstTag = -64;
constexpr int kTagCount = INT_MAX / 2 - 128;

std::mutex mutex;  // also for every communicator's next tag
auto& tags = lasting<std::unordered_map<MPI_Request, int>>();  // chains come from a small pool
size_t next_tag_word = 0;
thread_local int own_tag = kNone;

int& next_tag(MPI_Comm comm) { return reinterpret_cast<int*>(comm)[next_tag_word]; }

template <typename Step>
int with_tag(int tag, const Step& step) {
  const int outer = std::exchange(own_tag, tag);
  const int error = step();
  own_tag = outer;
  return error;
}

}  // namespace

// The next tag is the word of a communicator that a collective counts down.
bool prepare_for_idup_tags() {
  const std::span words(reinterpret_cast<const int*>(MPI_COMM_SELF),
                        ompi_communicator_t_class.size / sizeof(int));
  const std::vector before(words.begin(), words.end());
  MPI_Request request = MPI_REQUEST_NULL;
  PMPI_Ibarrier(MPI_COMM_SELF, &request);
  PMPI_Wait(&request, MPI_STATUS_IGNORE);
  const auto is_other = [](int was, int is) { return was >= 0 || is != int64_t{was} - 1; };
  next_tag_word = std::ranges::mismatch(before, words, is_other).in1 - before.begin();
  return next_tag_word < words.size();
}

int begin_with_own_tag(MPI_Comm parent, const std::function<int()>& begin) {
  std::unique_lock lock(mutex);
  const int taken = next_tag(parent)--;
  lock.unlock();
  // Half the range away, since the rounds on an inter-communicator run on one of its sides, which
  // has a count of its own.
  return with_tag(kFirstTag + (taken - kTagCount / 2) % kTagCount, begin);
}

void inherit_tag(MPI_Request chain) {
  const std::scoped_lock lock(mutex);
  tags[chain] = own_tag;
}

int run_with_tag(MPI_Request chain, int (*link)(MPI_Request)) {
  std::unique_lock lock(mutex);
  const int tag = tags[chain];
  lock.unlock();
  return with_tag(tag, [&] { return link(chain); });
}

int schedule_with_tag(MPI_Comm comm, const std::function<int()>& schedule) {
  const std::scoped_lock lock(mutex);
  if (own_tag == kNone) return schedule();
  const int programs = std::exchange(next_tag(comm), own_tag);
  const int error = schedule();
  next_tag(comm) = programs;
  return error;
}

int tag_for_message(int tag) { return tag == kLeadersTag && own_tag != kNone ? own_tag : tag; }

}  // namespace pset::mpi
