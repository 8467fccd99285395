#include "fortran_waits.hpp"

#include <algorithm>
#include <span>
#include <type_traits>
#include <vector>

#include "internals.hpp"

namespace pset::mpi {
namespace {

// A LOGICAL has that size too, and every compiler takes 1 for true.
static_assert(std::is_same_v<MPI_Fint, int>);

int null_handle = 0;

// C's forms of one call's requests and statuses.
class Completion {
 public:
  Completion(int count, int* handles, int* statuses)
      : handles_(handles, std::max(count, 0)),
        wanted_(statuses == MPI_F_STATUS_IGNORE || statuses == MPI_F_STATUSES_IGNORE ? nullptr
                                                                                     : statuses),
        requests_(handles_.size()),
        statuses_(std::max(count, 1)) {
    std::ranges::transform(handles_, requests_.begin(), PMPI_Request_f2c);
  }

  MPI_Request* requests() { return requests_.data(); }
  MPI_Status* statuses() { return statuses_.data(); }

  // The call has given `count` statuses and indexes, or MPI_UNDEFINED.
  void pass_back(int count, int* indexes = nullptr) {
    for (size_t i = 0; i < handles_.size(); ++i) {
      if (requests_[i] == MPI_REQUEST_NULL) handles_[i] = null_handle;
    }
    for (ptrdiff_t i = 0; i < count; ++i) {
      if (indexes != nullptr && indexes[i] != MPI_UNDEFINED) ++indexes[i];
      if (wanted_ != nullptr) PMPI_Status_c2f(&statuses_[i], wanted_ + i * MPI_F_STATUS_SIZE);
    }
  }

 private:
  std::span<int> handles_;
  int* wanted_;
  std::vector<MPI_Request> requests_;
  std::vector<MPI_Status> statuses_;
};

void wait(int* handle, int* status, int* error) {
  Completion call(1, handle, status);
  *error = PMPI_Wait(call.requests(), call.statuses());
  call.pass_back(1);
}

void test(int* handle, int* done, int* status, int* error) {
  Completion call(1, handle, status);
  *done = 0;
  *error = PMPI_Test(call.requests(), done, call.statuses());
  call.pass_back(*done);
}

void waitany(const int* count, int* handles, int* index, int* status, int* error) {
  Completion call(*count, handles, status);
  *index = MPI_UNDEFINED;
  *error = PMPI_Waitany(*count, call.requests(), index, call.statuses());
  call.pass_back(1, index);
}

void testany(const int* count, int* handles, int* index, int* done, int* status, int* error) {
  Completion call(*count, handles, status);
  *done = 0;
  *index = MPI_UNDEFINED;
  *error = PMPI_Testany(*count, call.requests(), index, done, call.statuses());
  call.pass_back(1, index);
}

void waitall(const int* count, int* handles, int* statuses, int* error) {
  Completion call(*count, handles, statuses);
  *error = PMPI_Waitall(*count, call.requests(), call.statuses());
  call.pass_back(*count);
}

void testall(const int* count, int* handles, int* done, int* statuses, int* error) {
  Completion call(*count, handles, statuses);
  *done = 0;
  *error = PMPI_Testall(*count, call.requests(), done, call.statuses());
  call.pass_back(*done != 0 || *error != MPI_SUCCESS ? *count : 0);
}

template <auto kComplete>
void some(const int* count, int* handles, int* done, int* indexes, int* statuses, int* error) {
  Completion call(*count, handles, statuses);
  int completed = 0;
  *error = kComplete(*count, call.requests(), &completed, indexes, call.statuses());
  call.pass_back(*done = completed, indexes);
}

// Open MPI's own forms keep the handle of what was freed with an error, and its number is used
// again.
void free_window(int* handle, int* error) {
  MPI_Win window = PMPI_Win_f2c(*handle);
  *error = PMPI_Win_free(&window);
  if (window == MPI_WIN_NULL) *handle = PMPI_Win_c2f(MPI_WIN_NULL);
}

void close_file(int* handle, int* error) {
  MPI_File file = PMPI_File_f2c(*handle);
  *error = PMPI_File_close(&file);
  if (file == MPI_FILE_NULL) *handle = PMPI_File_c2f(MPI_FILE_NULL);
}

constexpr auto kWaitsome = some<PMPI_Waitsome>;
constexpr auto kTestsome = some<PMPI_Testsome>;

// A profiling tool's function of that name is still reached. It goes on to the name with a P.
template <typename Function>
Function* tools_or(Function& ours, const char* name, const char* open_mpis_name) {
  Function* const next = original(ours, name);
  return next == original(ours, open_mpis_name) ? ours : next;
}

}  // namespace

void prepare_for_fortran() { null_handle = PMPI_Request_c2f(MPI_REQUEST_NULL); }

}  // namespace pset::mpi

// `use mpi_f08` calls ompi_NAME_f. The others are for mpif.h and `use mpi`, as compilers spell
// them.
#define PSET_SPELL(name, suffix, parameters, arguments)                                          \
  [[gnu::alias("ompi_" #name "_f")]] void pmpi_##name##suffix parameters;                        \
  [[gnu::weak]] void mpi_##name##suffix parameters {                                             \
    static const auto call = pset::mpi::tools_or(ompi_##name##_f, __func__, "ompi_" #name "_f"); \
    call arguments;                                                                              \
  }
#define PSET_STAND_IN(name, function, parameters, arguments)         \
  void ompi_##name##_f parameters { pset::mpi::function arguments; } \
  PSET_SPELL(name, , parameters, arguments)                          \
  PSET_SPELL(name, _, parameters, arguments)                         \
  PSET_SPELL(name, __, parameters, arguments)
#define PSET_WITH_2(...) PSET_STAND_IN(__VA_ARGS__, (int* a, int* b), (a, b))
#define PSET_WITH_3(...) PSET_STAND_IN(__VA_ARGS__, (int* a, int* b, int* c), (a, b, c))
#define PSET_WITH_4(...) PSET_STAND_IN(__VA_ARGS__, (int* a, int* b, int* c, int* d), (a, b, c, d))
#define PSET_WITH_5(...) \
  PSET_STAND_IN(__VA_ARGS__, (int* a, int* b, int* c, int* d, int* e), (a, b, c, d, e))
#define PSET_WITH_6(...) \
  PSET_STAND_IN(__VA_ARGS__, (int* a, int* b, int* c, int* d, int* e, int* f), (a, b, c, d, e, f))

#pragma GCC visibility push(default)
extern "C" {
PSET_WITH_2(win_free, free_window)
PSET_WITH_2(file_close, close_file)
PSET_WITH_3(wait, wait)
PSET_WITH_4(test, test)
PSET_WITH_5(waitany, waitany)
PSET_WITH_6(testany, testany)
PSET_WITH_4(waitall, waitall)
PSET_WITH_5(testall, testall)
PSET_WITH_6(waitsome, kWaitsome)
PSET_WITH_6(testsome, kTestsome)
}
#pragma GCC visibility pop
