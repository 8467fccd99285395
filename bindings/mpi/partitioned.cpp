#include "partitioned.hpp"

#include <climits>
#include <list>
#include <mutex>
#include <utility>

#include "internals.hpp"
#include "open_mpi.hpp"
#include "polling_for.hpp"

extern "C" {
// Where all of Open MPI's bindings find the partitioned calls.
struct PartitionedCalls {
  void* progress;
  int (*receive)(void*, size_t, size_t, MPI_Datatype, int, int, MPI_Comm, MPI_Info, MPI_Request*);
  int (*send)(void*, size_t, size_t, MPI_Datatype, int, int, MPI_Comm, MPI_Info, MPI_Request*);
  void* start;
  int (*ready)(size_t first, size_t last, MPI_Request request);
  int (*arrived)(size_t first, size_t last, int* flag, MPI_Request request);
};
extern PartitionedCalls mca_part;
int ompi_grequest_complete(MPI_Request request);
}

namespace pset::mpi {
namespace {

constexpr int kStandardMode = 4;  // MCA_PML_BASE_SEND_STANDARD
// From -INT_MAX up. Neither the program nor Open MPI's own collectives use these.
constexpr uint32_t kChannels = 1U << 29;
// Above those. The program's tags are folded into them.
constexpr int kGreetingTags = 1 << 28;

// Both ends match in the order of their making, whatever the order of their starts. So the sender
// first tells the receiver a tag of its own for the data.
struct Transfer {
  bool is_send = false;
  void* buffer = nullptr;
  size_t partitions = 0;
  size_t count = 0;  // of each
  int peer = 0;
  MPI_Comm comm = MPI_COMM_NULL;
  MPI_Datatype type = MPI_DATATYPE_NULL;  // a copy, since the program may free its own
  struct {
    int channel = 0;
    int tag = 0;
  } told;
  MPI_Request greeting = MPI_REQUEST_NULL;  // while it exists, so does `comm`
  MPI_Request data = MPI_REQUEST_NULL;
  MPI_Request outer = MPI_REQUEST_NULL;  // the program's, until it frees that
  RequestFields::Free free_outer = nullptr;
  int tag = 0;
  size_t unready = 0;
};

// Recursive, since a send may poll.
std::recursive_mutex mutex;
bool is_advancing = false;
auto& transfers = lasting<std::list<Transfer>>();
std::atomic<bool> any_transfer = false;
uint32_t made = 0;

Transfer& transfer_of(MPI_Request outer) {
  return *static_cast<Transfer*>(fields_of(outer).callback_data);
}

void complete(Transfer& transfer, int error) {
  RequestFields& outer = fields_of(transfer.outer);
  if (transfer.data != MPI_REQUEST_NULL) {
    outer.status = fields_of(transfer.data).status;
    fields_of(transfer.data).free(&transfer.data);
  }
  outer.status.MPI_TAG = transfer.tag;
  outer.status.MPI_ERROR = error;
  ++references_to(transfer.outer);  // the next call takes one away
  ompi_grequest_complete(transfer.outer);
}

int begin_data(Transfer& transfer) {
  const size_t count = transfer.partitions * transfer.count;
  return transfer.is_send ? mca_pml_ob1_isend(transfer.buffer, count, transfer.type, transfer.peer,
                                              transfer.told.channel, kStandardMode, transfer.comm,
                                              &transfer.data)
                          : mca_pml_ob1_irecv(transfer.buffer, count, transfer.type, transfer.peer,
                                              transfer.told.channel, transfer.comm, &transfer.data);
}

void advance(Transfer& transfer) {
  if (transfer.outer == MPI_REQUEST_NULL || fields_of(transfer.outer).is_complete()) return;
  if (transfer.data == MPI_REQUEST_NULL) {
    if (is_revoked(transfer.comm)) return complete(transfer, MPIX_ERR_REVOKED);
    if (transfer.unready > 0 || !has_ended(transfer.greeting)) return;
    int error = fields_of(transfer.greeting).status.MPI_ERROR;
    if (error == MPI_SUCCESS && transfer.told.tag != transfer.tag) error = MPI_ERR_TAG;
    if (error == MPI_SUCCESS) error = begin_data(transfer);
    if (error != MPI_SUCCESS) return complete(transfer, error);
  }
  if (has_ended(transfer.data)) complete(transfer, fields_of(transfer.data).status.MPI_ERROR);
}

bool tidy_away(Transfer& transfer) {
  if (transfer.outer != MPI_REQUEST_NULL || !has_ended(transfer.greeting)) return false;
  PMPI_Request_free(&transfer.greeting);
  PMPI_Type_free(&transfer.type);
  return true;
}

// With the mutex held.
void advance_unless_nested(Transfer& transfer) {
  if (std::exchange(is_advancing, true)) return;
  advance(transfer);
  is_advancing = false;
}

int advance_all() {
  if (!any_transfer) return 0;
  const std::unique_lock lock(mutex, std::try_to_lock);
  if (!lock || is_advancing) return 0;
  for (Transfer& transfer : transfers) advance_unless_nested(transfer);
  transfers.remove_if(tidy_away);
  any_transfer = !transfers.empty();
  return 0;
}

int start(size_t count, MPI_Request* requests) {
  const std::scoped_lock lock(mutex);
  for (size_t i = 0; i < count; ++i) {
    Transfer& transfer = transfer_of(requests[i]);
    transfer.unready = transfer.is_send ? transfer.partitions : 0;
    RequestFields& outer = fields_of(requests[i]);
    outer.status.MPI_ERROR = MPI_SUCCESS;
    outer.state = RequestFields::kActive;
    outer.completion = 0;
    advance_unless_nested(transfer);
  }
  return MPI_SUCCESS;
}

// The standard forbids freeing one that is under way.
int free_transfer(MPI_Request* request) {
  const std::scoped_lock lock(mutex);
  if (!fields_of(*request).is_complete()) return MPI_ERR_REQUEST;
  Transfer& transfer = transfer_of(*request);
  transfer.outer = MPI_REQUEST_NULL;
  return transfer.free_outer(request);
}

// A generalized request, which is made to pass for a partitioned one.
void make_outer(Transfer& transfer) {
  PMPI_Grequest_start([](void*, MPI_Status*) { return MPI_SUCCESS; },
                      [](void*) { return MPI_SUCCESS; }, [](void*, int) { return MPI_SUCCESS; },
                      nullptr, &transfer.outer);
  PMPI_Grequest_complete(transfer.outer);
  RequestFields& outer = fields_of(transfer.outer);
  outer.type = RequestFields::kPartitioned;
  outer.state = RequestFields::kInactive;
  outer.is_persistent = true;
  outer.start = start;
  outer.callback_data = &transfer;
  outer.comm = transfer.comm;
  transfer.free_outer = std::exchange(outer.free, free_transfer);
}

int greet(Transfer& transfer) {
  int has_two_sides = 0;
  int peers = 0;
  PMPI_Comm_test_inter(transfer.comm, &has_two_sides);
  (has_two_sides != 0 ? PMPI_Comm_remote_size : PMPI_Comm_size)(transfer.comm, &peers);
  if (transfer.peer < 0 || transfer.peer >= peers) return MPI_ERR_RANK;
  if (transfer.tag < 0) return MPI_ERR_TAG;
  transfer.told = {-INT_MAX + static_cast<int>(made++ % kChannels), transfer.tag};
  const int tag = -INT_MAX + static_cast<int>(kChannels) + transfer.tag % kGreetingTags;
  const int error = transfer.is_send
                        ? mca_pml_ob1_isend_init(&transfer.told, 2, MPI_INT, transfer.peer, tag,
                                                 kStandardMode, transfer.comm, &transfer.greeting)
                        : mca_pml_ob1_irecv_init(&transfer.told, 2, MPI_INT, transfer.peer, tag,
                                                 transfer.comm, &transfer.greeting);
  return error != MPI_SUCCESS ? error : PMPI_Start(&transfer.greeting);
}

template <bool kIsSend>
int make(void* buffer, size_t partitions, size_t count, MPI_Datatype type, int peer, int tag,
         MPI_Comm comm, MPI_Info /*info*/, MPI_Request* request) {
  std::list<Transfer> one{{.is_send = kIsSend,
                           .buffer = buffer,
                           .partitions = partitions,
                           .count = count,
                           .peer = peer,
                           .comm = comm,
                           .tag = tag}};
  Transfer& transfer = one.front();
  const std::scoped_lock lock(mutex);
  int error = PMPI_Type_contiguous(1, type, &transfer.type);
  if (error != MPI_SUCCESS) return error;
  PMPI_Type_commit(&transfer.type);
  error = greet(transfer);
  if (error != MPI_SUCCESS) {
    PMPI_Type_free(&transfer.type);
    return error;
  }
  make_outer(transfer);
  *request = transfer.outer;
  transfers.splice(transfers.end(), one);
  any_transfer = true;
  return MPI_SUCCESS;
}

// An error is kept for the wait, as well as returned.
int mark_ready(size_t first, size_t last, MPI_Request request) {
  const std::scoped_lock lock(mutex);
  Transfer& transfer = transfer_of(request);
  if (first > last || last >= transfer.partitions || last - first >= transfer.unready)
    return MPI_ERR_ARG;
  transfer.unready -= last - first + 1;
  advance_unless_nested(transfer);
  return fields_of(request).status.MPI_ERROR;
}

int look_for_arrival(size_t /*first*/, size_t /*last*/, int* flag, MPI_Request request) {
  const RequestFields& outer = fields_of(request);
  const PollingFor polling({&request, 1});
  if (!outer.is_complete()) opal_progress();
  const bool is_complete = outer.is_complete();
  const int error = is_complete ? outer.status.MPI_ERROR : MPI_SUCCESS;
  *flag = is_complete && error == MPI_SUCCESS ? 1 : 0;
  return error;
}

}  // namespace

void prepare_for_partitioned() {
  mca_part.receive = make<false>;
  mca_part.send = make<true>;
  mca_part.ready = mark_ready;
  mca_part.arrived = look_for_arrival;
  call_while_waiting(advance_all);
}

}  // namespace pset::mpi
