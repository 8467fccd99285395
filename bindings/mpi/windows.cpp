#include "windows.hpp"

#include <algorithm>
#include <cstring>
#include <mutex>
#include <unordered_map>
#include <utility>
#include <vector>

#include "connections.hpp"
#include "derived.hpp"
#include "failures.hpp"
#include "internals.hpp"
#include "polling_for.hpp"

extern "C" OpalClass mca_btl_base_am_rdma_module_t_class;

namespace pset::mpi {
namespace {

// A look goes through all open transfers.
constexpr unsigned kPollsPerLook = 64;
// A wait for a transfer, in which Open MPI may hold a mutex, is over long before.
constexpr unsigned kPollsInVain = 16;
// A step that only reads its window gets this long to come to a call that fails anyway.
constexpr Timeout kLongestSpin{1000};
constexpr int kIs32Bits = 1;  // MCA_BTL_ATOMIC_FLAG_32BIT

using Completion = void (*)(void* transport, void* endpoint, void* local, void* local_key,
                            void* context, void* data, int status);

// Open MPI's ways to begin a transfer differ only in the middle.
template <typename... Middle>
using Begin = int (*)(void* channel, void* endpoint, void* local, uint64_t remote, void* local_key,
                      void* remote_key, Middle..., int flags, int order, Completion complete,
                      void* context, void* data);

// The end of mca_btl_base_am_rdma_module_t: a window's channel through one transport.
struct Operations {
  Begin<size_t> put;
  Begin<size_t> get;
  Begin<int, uint64_t> fetch;
  Begin<uint64_t, uint64_t> swap;
};

struct Window {
  std::shared_ptr<Generation> generation;
  MPI_Comm comm = MPI_COMM_NULL;    // Open MPI's own for this window
  bool is_direct = false;           // it has no channel
  std::atomic<unsigned> looks = 0;  // while a rebuild is due
  std::atomic<Clock::time_point> first_look = Clock::time_point();
  std::atomic<bool> is_damaged = false;
  std::atomic<size_t> open_transfers = 0;  // their ends may write to a caller's stack
  std::atomic<unsigned> idle_polls = 0;    // since the revocation, and since the last transfer
  std::atomic<bool> is_abandoned = false;  // in mid-call, so no other may follow
  std::atomic<bool> is_retired = false;    // by a rebuild, so no peer's transfer can reach it

  // From then on a lock may be held for good, and no transfer begins.
  bool is_revoked() const { return generation->is_revoked(); }
  // Counts a call with which the program itself can spin on memory.
  bool is_spun_on_in_vain() {
    if (!generation->is_rebuild_due()) return false;
    if (looks++ == 0) first_look = Clock::now();
    return looks > kPollsInVain && Clock::now() > first_look.load() + kLongestSpin;
  }
  // Counts a poll. A node's shared memory still works where no rebuild is due.
  bool is_awaited_in_vain() {
    const bool is_over = is_direct ? generation->is_rebuild_due() : is_revoked();
    return open_transfers == 0 && is_over && ++idle_polls > kPollsInVain;
  }
};

struct Transfer {
  std::shared_ptr<Window> window;
  void* endpoint;
  void* local;
  void* local_key;
  size_t bytes_to_get;
  Completion complete;
  void* context;
  void* data;
  bool is_unsent = false;
};

std::mutex mutex;
auto& windows = lasting<std::unordered_map<void*, std::shared_ptr<Window>>>();  // and by channel
// Of a generation too, but with no channel. So is one in a node's shared memory.
auto& direct_windows = lasting<std::unordered_map<MPI_Win, std::shared_ptr<Window>>>();
auto& transfers = lasting<std::unordered_set<Transfer*>>();
auto& freed_early = lasting<std::vector<MPI_Win>>();  // by the program, but not yet retired
Operations real;
std::atomic<int> finishing = 0;  // transfers, each of which may begin another
std::atomic<bool> has_channels = false;
thread_local std::shared_ptr<Window> being_made;
thread_local bool lacks_segment = false;
thread_local Window* awaited = nullptr;
thread_local bool was_freed_alone = false;  // by the MPI_Win_free that this thread is in

struct WaitInVain {};

// Whoever gets true must end it.
bool claim(Transfer* transfer) {
  const std::scoped_lock lock(mutex);
  return transfers.erase(transfer) > 0;
}

void finish(void* transport, void* endpoint, void* local, void* local_key, void* context,
            void* /*data*/, int status) {
  auto* const transfer = static_cast<Transfer*>(context);
  ++finishing;
  if (claim(transfer)) {
    transfer->complete(transport, endpoint, local, local_key, transfer->context, transfer->data,
                       status);
    --transfer->window->open_transfers;
    delete transfer;
  }
  --finishing;
}

template <auto kOperation, bool kGets, typename... Middle>
int begin(void* channel, void* endpoint, void* local, uint64_t remote, void* local_key,
          void* remote_key, Middle... middle, int flags, int order, Completion complete,
          void* context, void* data) {
  std::unique_lock lock(mutex);
  const std::shared_ptr<Window> window = windows.at(channel);
  size_t bytes = (flags & kIs32Bits) != 0 ? 4 : 8;  // of an atomic's result
  if constexpr (sizeof...(Middle) == 1) bytes = (middle, ...);
  const bool is_in_vain = window->is_damaged || window->is_revoked();
  auto* const transfer =
      new Transfer{window, endpoint, local, local_key, kGets ? bytes : 0, complete, context, data};
  transfers.insert(transfer);
  ++window->open_transfers;
  window->idle_polls = 0;
  const auto call = real.*kOperation;
  lock.unlock();
  const int outcome = is_in_vain ? kUnreachable
                                 : call(channel, endpoint, local, remote, local_key, remote_key,
                                        middle..., flags, order, finish, transfer, nullptr);
  // Open MPI repeats a refused put or get for ever, and aborts at a refused unlock.
  if (outcome == kUnreachable) {
    window->is_damaged = true;
    lock.lock();
    transfer->is_unsent = true;
    return MPI_SUCCESS;
  }
  if (outcome == MPI_SUCCESS || !claim(transfer)) return MPI_SUCCESS;
  --window->open_transfers;
  delete transfer;
  return outcome;
}

Transfer* claim_cut_transfer() {
  const std::scoped_lock lock(mutex);
  const auto found = std::ranges::find_if(transfers, [](const Transfer* transfer) {
    return transfer->is_unsent ||
           (transfer->window->is_revoked() && is_closed_for_good(transfer->endpoint));
  });
  return found == transfers.end() ? nullptr : transfers.extract(found).value();
}

// Their memory stays, since Open MPI still refers to it.
int end_cut_transfers() {
  ++finishing;
  while (const Transfer* const cut = claim_cut_transfer()) {
    cut->window->is_damaged = true;
    // Open MPI ignores the status of what it reads for itself, and 0 is a valid index and a free
    // lock.
    std::memset(cut->local, 0, cut->bytes_to_get);
    cut->complete(nullptr, cut->endpoint, cut->local, cut->local_key, cut->context, cut->data,
                  MPIX_ERR_PROC_FAILED);
    --cut->window->open_transfers;
  }
  --finishing;
  return 0;
}

std::shared_ptr<Window> window_of(MPI_Win handle) {
  const std::scoped_lock lock(mutex);
  const auto found = windows.find(handle);
  return found == windows.end() ? nullptr : found->second;
}

std::shared_ptr<Window> direct_window_of(MPI_Win handle) {
  const std::scoped_lock lock(mutex);
  const auto found = direct_windows.find(handle);
  return found == direct_windows.end() ? nullptr : found->second;
}

// Open MPI spins on memory that a peer will never write, and has no way out but its polls.
template <typename Call>
int synchronize(MPI_Win handle, const std::shared_ptr<Window>& window, Call call) {
  if (!window) {
    const PollingFor polling(handle);
    return call();
  }
  if (window->is_abandoned) return MPIX_ERR_PROC_FAILED;
  Window* const outer = std::exchange(awaited, window.get());
  int error = MPI_SUCCESS;
  try {
    error = call();
  } catch (const WaitInVain&) {
    window->is_abandoned = true;
    window->is_damaged = true;
  }
  awaited = outer;
  return window->is_damaged ? MPIX_ERR_PROC_FAILED : error;
}

template <typename Call>
int synchronize(MPI_Win handle, Call call) {
  return synchronize(handle, window_of(handle), call);
}

// For a call that waits for nobody.
template <typename Call>
int look(const std::shared_ptr<Window>& window, Call call) {
  if (window && (window->is_abandoned || window->is_spun_on_in_vain())) return MPIX_ERR_PROC_FAILED;
  const PollingFor polling(MPI_COMM_SELF);
  return call();
}

int fail_if_damaged(MPI_Request request) {
  RequestFields& fields = fields_of(request);
  const auto window = window_of(reinterpret_cast<MPI_Win>(fields.comm));  // that is a union
  if (window && window->is_damaged) fields.status.MPI_ERROR = MPIX_ERR_PROC_FAILED;
  return MPI_SUCCESS;
}

// Open MPI drops the errors of a request's parts. It calls a request's callback just before its
// end.
int follow_request(MPI_Win handle, const MPI_Request* request, int error) {
  const std::shared_ptr<Window> window = window_of(handle);
  if (error != MPI_SUCCESS || !window) return error;
  RequestFields& fields = fields_of(*request);
  std::atomic_ref(fields.callback) = reinterpret_cast<void*>(fail_if_damaged);
  // Another thread may have ended it already.
  return window->is_damaged ? MPIX_ERR_PROC_FAILED : MPI_SUCCESS;
}

// No transfer may write to the buffers of a call that has failed.
int outwait_transfers(MPI_Win handle, int error) {
  const auto window = error == MPIX_ERR_PROC_FAILED ? window_of(handle) : nullptr;
  while (window && window->open_transfers > 0) opal_progress();
  return error;
}

// Whether all its ranks have come to free it, with their transfers done. Open MPI's own barrier
// ignores a failure.
bool agree_to_free(Window& window) {
  while (window.open_transfers > 0 && !window.is_revoked()) opal_progress();
  if (window.is_revoked()) return false;
  if (window.comm == MPI_COMM_NULL) return true;  // it has only this rank
  PMPI_Comm_set_errhandler(window.comm, MPI_ERRORS_RETURN);
  return PMPI_Barrier(window.comm) == MPI_SUCCESS;
}

// Its peers' transfers may be missing from its memory, which the program must not take for whole.
// A program that clears up after an error is not ended for that, though.
void fail_free(MPI_Win handle) {
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  PMPI_Win_get_errhandler(handle, &handler);
  const bool is_fatal = handler == MPI_ERRORS_ARE_FATAL || handler == MPI_ERRORS_ABORT;
  PMPI_Errhandler_free(&handler);
  if (!is_fatal) PMPI_Win_call_errhandler(handle, MPIX_ERR_REVOKED);
  was_freed_alone = true;
}

// An error from within Open MPI's call would leave the program with the handle.
int free_window(MPI_Win* handle, decltype(&MPI_Win_free) free) {
  const int error = free(handle);
  return std::exchange(was_freed_alone, false) ? MPIX_ERR_REVOKED : error;
}

int free_now(MPI_Win handle) {
  static const auto free = original(free_now, "ompi_win_free");
  const PollingFor polling(handle);
  return free(handle);
}

// Open MPI tries for ever to send the rest of a cut transfer through them.
void keep_channels(const std::shared_ptr<Window>& window, MPI_Win handle) {
  const std::scoped_lock lock(mutex);
  for (const auto& [key, owner] : windows) {
    if (owner == window && key != handle) ++references_to(key);
  }
}

void forget(const std::shared_ptr<Window>& window) {
  const std::scoped_lock lock(mutex);
  std::erase_if(windows, [&](const auto& entry) { return entry.second == window; });
}

}  // namespace

bool is_any_window_transfer_open() {
  const std::scoped_lock lock(mutex);
  return finishing > 0 || std::ranges::any_of(transfers, [](const Transfer* transfer) {
           return transfer->window->is_revoked();
         });
}

void retire_windows_of(const std::string& whole) {
  std::unique_lock lock(mutex);
  for (const auto& [key, window] : windows) {
    if (window->generation->is_succeeded_on(whole)) window->is_retired = true;
  }
  std::vector<MPI_Win> handles;
  for (MPI_Win handle : std::exchange(freed_early, {}))
    (windows.at(handle)->is_retired ? handles : freed_early).push_back(handle);
  lock.unlock();
  for (MPI_Win handle : handles) free_now(handle);
}

void prepare_for_windows() {
  call_while_waiting([] {
    thread_local unsigned polls = 0;
    return has_channels && ++polls % kPollsPerLook == 0 ? end_cut_transfers() : 0;
  });
}

int poll_or_leave_window(int (*poll)()) {
  Window* const window = std::exchange(awaited, nullptr);  // polls can nest
  const int events = poll();
  awaited = window;
  if (window != nullptr && window->is_awaited_in_vain()) throw WaitInVain();
  return events;
}

}  // namespace pset::mpi

using namespace pset::mpi;

#pragma GCC visibility push(default)
extern "C" {

void* opal_shmem_segment_attach(void* segment) {
  static const auto attach = original(opal_shmem_segment_attach, __func__);
  void* const memory = attach(segment);
  if (memory == nullptr) lacks_segment = true;
  return memory;
}

// A rank that has seen a fault removes a window's memory. Open MPI then frees the others' windows,
// and calls that a success.
int ompi_osc_base_select(MPI_Win handle, void** base, size_t size, int unit, MPI_Comm comm,
                         int flavor, int* model) {
  static const auto make = original(ompi_osc_base_select, __func__);
  if (const auto generation = owner_of(comm)) {
    being_made = std::make_shared<Window>();
    being_made->generation = generation;
  }
  lacks_segment = false;
  const PollingFor polling(comm);
  const int error = make(handle, base, size, unit, comm, flavor, model);
  if (const auto window = std::exchange(being_made, nullptr)) {
    const std::scoped_lock lock(mutex);
    if (window.use_count() > 1) {
      windows[handle] = window;
    } else if (error == MPI_SUCCESS && !lacks_segment) {
      window->is_direct = true;
      direct_windows[handle] = window;
    }
  }
  return error == MPI_SUCCESS && lacks_segment ? MPI_ERR_RMA_SHARED : error;
}

int ompi_comm_dup(MPI_Comm comm, MPI_Comm* copy) {
  static const auto duplicate = original(ompi_comm_dup, __func__);
  const int error = duplicate(comm, copy);
  if (error == MPI_SUCCESS && being_made) being_made->comm = *copy;
  return error;
}

int ompi_win_free(MPI_Win handle) {
  std::shared_ptr<Window> window = window_of(handle);
  if (!window) window = direct_window_of(handle);
  if (!window || window->is_retired) return free_now(handle);
  const bool is_agreed = agree_to_free(*window);
  if (!is_agreed && !window->generation->is_work_over()) fail_free(handle);
  std::unique_lock lock(mutex);
  if (is_agreed || window->is_direct) {
    direct_windows.erase(handle);
    lock.unlock();
    return free_now(handle);
  }
  freed_early.push_back(handle);
  return MPI_SUCCESS;
}

// C calls the first name and Fortran the second. A profiling tool's own first one is still reached.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
[[gnu::weak]] int MPI_Win_free(MPI_Win* handle) {
  static const auto free = original(MPI_Win_free, __func__);
  return free_window(handle, free);
}

[[gnu::weak]] int PMPI_Win_free(MPI_Win* handle) {
  static const auto free = original(PMPI_Win_free, __func__);
  return free_window(handle, free);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

int opal_btl_base_am_rdma_create(void* transport, uint32_t flags, bool lacks_keys, char** channel) {
  static const auto create = original(opal_btl_base_am_rdma_create, __func__);
  const int error = create(transport, flags, lacks_keys, channel);
  if (error != MPI_SUCCESS || !being_made) return error;
  auto& operations =
      reinterpret_cast<Operations*>(*channel + mca_btl_base_am_rdma_module_t_class.size)[-1];
  const std::scoped_lock lock(mutex);
  windows[*channel] = being_made;
  real = std::exchange(
      operations, {begin<&Operations::put, false, size_t>, begin<&Operations::get, true, size_t>,
                   begin<&Operations::fetch, true, int, uint64_t>,
                   begin<&Operations::swap, true, uint64_t, uint64_t>});
  has_channels = true;
  return error;
}

int ompi_osc_rdma_free(MPI_Win handle) {
  static const auto free = original(ompi_osc_rdma_free, __func__);
  // It would use a communicator whose making the fault has failed.
  if (being_made && being_made->generation->is_damaged()) return MPI_SUCCESS;
  const std::shared_ptr<Window> window = window_of(handle);
  if (window && window->is_damaged) keep_channels(window, handle);
  const int error = free(handle);
  forget(window);
  return error;
}

// These say that earlier transfers are complete, or that a lock is held or an epoch open.
#define PSET_ON_WINDOW(name, parameters, arguments)                    \
  int ompi_osc_rdma_##name parameters {                                \
    static const auto call = original(ompi_osc_rdma_##name, __func__); \
    return synchronize(handle, [&] { return call arguments; });        \
  }

PSET_ON_WINDOW(fence_atomic, (int hints, MPI_Win handle), (hints, handle))
PSET_ON_WINDOW(lock_atomic, (int kind, int rank, int hints, MPI_Win handle),
               (kind, rank, hints, handle))
PSET_ON_WINDOW(lock_all_atomic, (int hints, MPI_Win handle), (hints, handle))
PSET_ON_WINDOW(unlock_atomic, (int rank, MPI_Win handle), (rank, handle))
PSET_ON_WINDOW(flush, (int rank, MPI_Win handle), (rank, handle))
PSET_ON_WINDOW(flush_local, (int rank, MPI_Win handle), (rank, handle))
PSET_ON_WINDOW(unlock_all_atomic, (MPI_Win handle), (handle))
PSET_ON_WINDOW(flush_all, (MPI_Win handle), (handle))
PSET_ON_WINDOW(flush_local_all, (MPI_Win handle), (handle))
PSET_ON_WINDOW(complete_atomic, (MPI_Win handle), (handle))
PSET_ON_WINDOW(start_atomic, (MPI_Group group, int hints, MPI_Win handle), (group, hints, handle))
PSET_ON_WINDOW(post_atomic, (MPI_Group group, int hints, MPI_Win handle), (group, hints, handle))
PSET_ON_WINDOW(wait_atomic, (MPI_Win handle), (handle))
PSET_ON_WINDOW(test_atomic, (MPI_Win handle, int* done), (handle, done))

int ompi_osc_rdma_sync(MPI_Win handle) {
  static const auto sync = original(ompi_osc_rdma_sync, __func__);
  return look(window_of(handle), [&] { return sync(handle); });
}

// A window in one node's shared memory has no transfers, so only its waits fail. A wait that has
// failed leaves the window's mutex held, which the calls that open and close an epoch take.
#define PSET_WAIT_IN_NODE(name, parameters, arguments)                       \
  int ompi_osc_sm_##name parameters {                                        \
    static const auto call = original(ompi_osc_sm_##name, __func__);         \
    const auto window = direct_window_of(handle);                            \
    if (window && window->is_spun_on_in_vain()) return MPIX_ERR_PROC_FAILED; \
    return synchronize(handle, window, [&] { return call arguments; });      \
  }
#define PSET_LOOK_IN_NODE(name, parameters, arguments)                     \
  int ompi_osc_sm_##name parameters {                                      \
    static const auto call = original(ompi_osc_sm_##name, __func__);       \
    return look(direct_window_of(handle), [&] { return call arguments; }); \
  }

PSET_WAIT_IN_NODE(lock, (int kind, int rank, int hints, MPI_Win handle),
                  (kind, rank, hints, handle))
PSET_WAIT_IN_NODE(lock_all, (int hints, MPI_Win handle), (hints, handle))
PSET_WAIT_IN_NODE(start, (MPI_Group group, int hints, MPI_Win handle), (group, hints, handle))
PSET_WAIT_IN_NODE(post, (MPI_Group group, int hints, MPI_Win handle), (group, hints, handle))
PSET_WAIT_IN_NODE(complete, (MPI_Win handle), (handle))
PSET_WAIT_IN_NODE(wait, (MPI_Win handle), (handle))
PSET_LOOK_IN_NODE(test, (MPI_Win handle, int* done), (handle, done))
PSET_LOOK_IN_NODE(rget,
                  (void* to, int count, MPI_Datatype type, int rank, ptrdiff_t at, int far_count,
                   MPI_Datatype far_type, MPI_Win handle, MPI_Request* request),
                  (to, count, type, rank, at, far_count, far_type, handle, request))
PSET_LOOK_IN_NODE(rget_accumulate,
                  (const void* from, int count, MPI_Datatype type, void* to, int to_count,
                   MPI_Datatype to_type, int rank, ptrdiff_t at, int far_count,
                   MPI_Datatype far_type, MPI_Op op, MPI_Win handle, MPI_Request* request),
                  (from, count, type, to, to_count, to_type, rank, at, far_count, far_type, op,
                   handle, request))
PSET_LOOK_IN_NODE(sync, (MPI_Win handle), (handle))
PSET_LOOK_IN_NODE(flush, (int rank, MPI_Win handle), (rank, handle))
PSET_LOOK_IN_NODE(flush_local, (int rank, MPI_Win handle), (rank, handle))
PSET_LOOK_IN_NODE(flush_all, (MPI_Win handle), (handle))
PSET_LOOK_IN_NODE(flush_local_all, (MPI_Win handle), (handle))

// These may wait for the target's lock.
#define PSET_TRANSFER(name, parameters, arguments)                                         \
  int ompi_osc_rdma_##name parameters {                                                    \
    static const auto call = original(ompi_osc_rdma_##name, __func__);                     \
    return outwait_transfers(handle, synchronize(handle, [&] { return call arguments; })); \
  }
#define PSET_REQUEST(name, parameters, arguments)                             \
  int ompi_osc_rdma_##name parameters {                                       \
    static const auto call = original(ompi_osc_rdma_##name, __func__);        \
    const int error = synchronize(handle, [&] { return call arguments; });    \
    return outwait_transfers(handle, follow_request(handle, request, error)); \
  }
#define PSET_LIST(...) __VA_ARGS__
#define PSET_BOTH_FORMS(name, parameters, arguments)                                         \
  PSET_TRANSFER(name, (PSET_LIST parameters, MPI_Win handle), (PSET_LIST arguments, handle)) \
  PSET_REQUEST(r##name, (PSET_LIST parameters, MPI_Win handle, MPI_Request * request),       \
               (PSET_LIST arguments, handle, request))

PSET_BOTH_FORMS(get,
                (void* to, int count, MPI_Datatype type, int rank, ptrdiff_t at, int far_count,
                 MPI_Datatype far_type),
                (to, count, type, rank, at, far_count, far_type))
PSET_BOTH_FORMS(put,
                (const void* from, int count, MPI_Datatype type, int rank, ptrdiff_t at,
                 int far_count, MPI_Datatype far_type),
                (from, count, type, rank, at, far_count, far_type))
PSET_BOTH_FORMS(accumulate,
                (const void* from, int count, MPI_Datatype type, int rank, ptrdiff_t at,
                 int far_count, MPI_Datatype far_type, MPI_Op op),
                (from, count, type, rank, at, far_count, far_type, op))
PSET_BOTH_FORMS(get_accumulate,
                (const void* from, int count, MPI_Datatype type, void* to, int to_count,
                 MPI_Datatype to_type, int rank, ptrdiff_t at, int far_count, MPI_Datatype far_type,
                 MPI_Op op),
                (from, count, type, to, to_count, to_type, rank, at, far_count, far_type, op))
PSET_TRANSFER(fetch_and_op,
              (const void* from, void* to, MPI_Datatype type, int rank, ptrdiff_t at, MPI_Op op,
               MPI_Win handle),
              (from, to, type, rank, at, op, handle))
PSET_TRANSFER(compare_and_swap,
              (const void* from, const void* expected, void* to, MPI_Datatype type, int rank,
               ptrdiff_t at, MPI_Win handle),
              (from, expected, to, type, rank, at, handle))

}  // extern "C"
#pragma GCC visibility pop
