#include "transfers.hpp"

#include <cstdlib>
#include <mutex>
#include <span>

#include "buffered.hpp"
#include "collectives.hpp"
#include "freed.hpp"
#include "idup_tags.hpp"
#include "internals.hpp"
#include "probed.hpp"
#include "start.hpp"

// It needs mpi.h first.
#include <mpi-ext.h>

namespace pset::mpi {
namespace {

constexpr int kOutOfResource = -2;  // OMPI_ERR_OUT_OF_RESOURCE
constexpr int kBuffered = 2;        // MCA_PML_BASE_SEND_BUFFERED
enum class Kind { kSend, kReceive };

// A receiver's answer to the start of a long or synchronous send, as a transport hands it over.
struct Answer {
  uint8_t type;
  MPI_Request send;
  void* receive;  // null if it declines
};
struct Delivery {
  void* endpoint;
  const Answer* const* segments;
};

// Held while a request takes in what has come for it, and while it is cancelled or let go.
std::recursive_mutex writing;
std::atomic<uint64_t> pieces = 0;
std::atomic<bool> declined = false;

template <Kind>
std::atomic<RequestFields::Free> real_free = nullptr;
std::atomic<RequestFields::Cancel> real_cancel_receive = nullptr;

// Whether it has ended before its message did, so that more of that may come.
bool is_cut_short(MPI_Request request) {
  const RequestFields& fields = fields_of(request);
  if (!fields.is_complete()) return false;
  int cancelled = 0;
  PMPI_Test_cancelled(&fields.status, &cancelled);
  const int error = fields.status.MPI_ERROR;
  const bool was_matched = fields.status.MPI_TAG != MPI_ANY_TAG;
  return was_matched && (cancelled != 0 || (error != MPI_SUCCESS && error != MPI_ERR_TRUNCATE));
}

// A request that is freed while it is under way runs on, unless it has failed or is part of a
// collective, which then has. The revocation ends a receive that has not begun, and declines the
// sends of peers that are waiting here as well.
//
// One that was cut short keeps its memory for ever, so that what comes late is known for it.
template <Kind kKind, bool kInCollective>
int free_request(MPI_Request* request) {
  RequestFields& fields = fields_of(*request);
  if (!fields.is_complete() && (kInCollective || fields.status.MPI_ERROR != MPI_SUCCESS)) {
    PMPIX_Comm_revoke(fields.comm);
    ompi_request_default_wait(request, MPI_STATUS_IGNORE);
    if (*request == MPI_REQUEST_NULL) return MPI_SUCCESS;  // it succeeded, and has been freed
  }
  if (Collective::current != nullptr) Collective::current->remove(*request);
  if (fields.status.MPI_ERROR == MPI_SUCCESS) ++pieces;
  if (!fields.is_complete()) {
    keep_freed(*request);
  } else if (!is_cut_short(*request)) {
    return real_free<kKind>.load()(request);
  }
  *request = MPI_REQUEST_NULL;
  return MPI_SUCCESS;
}

int cancel_receive(MPI_Request request, int flag) {
  const std::scoped_lock lock(writing);
  return real_cancel_receive.load()(request, flag);
}

// Open MPI keeps its requests in pools, so one may have been here before. Collectives have tags
// below MPI_ANY_TAG.
template <Kind kKind>
int guard(int error, const MPI_Request* request, int tag) {
  if (error != MPI_SUCCESS) return Collective::noted(error);
  RequestFields& fields = fields_of(*request);
  // All short sends that have left at once share one request, which belongs to no communicator.
  if (kKind == Kind::kSend && fields.is_complete() && !fields.is_persistent &&
      fields.status.MPI_ERROR == MPI_SUCCESS) {
    return MPI_SUCCESS;
  }
  if (fields.free != free_request<kKind, false> && fields.free != free_request<kKind, true>) {
    real_free<kKind> = fields.free;
    if (kKind == Kind::kReceive) {
      real_cancel_receive = fields.cancel;
      fields.cancel = cancel_receive;
    }
  }
  if (Collective::current != nullptr) Collective::current->add(*request);
  fields.free = tag < MPI_ANY_TAG ? free_request<kKind, true> : free_request<kKind, false>;
  return MPI_SUCCESS;
}

int guard_send(decltype(mca_pml_ob1_isend)* make, const void* buffer, size_t count,
               MPI_Datatype type, int to, int tag, int mode, MPI_Comm comm, MPI_Request* request) {
  refuse_world(comm);
  const auto begin = [&] { return make(buffer, count, type, to, tag, mode, comm, request); };
  const int error = mode == kBuffered ? begin_buffered(count, type, to, request, begin) : begin();
  return guard<Kind::kSend>(error, request, tag);
}

// The rest of a blocking call. Open MPI's own would use its request again whatever became of it.
int finish(int error, MPI_Request* request, MPI_Status* status) {
  if (error != MPI_SUCCESS) return error;
  error = ompi_request_default_wait(request, status);
  if (error == MPIX_ERR_PROC_FAILED_PENDING) {  // a receive from any source, which is still open
    fields_of(*request).cancel(*request, 1);
    ompi_request_default_wait(request, MPI_STATUS_IGNORE);
    error = MPIX_ERR_PROC_FAILED;
  }
  if (*request != MPI_REQUEST_NULL) fields_of(*request).free(request);
  return error;
}

}  // namespace

void tune_transfers() {
  // Without remote access to memory, each piece of a long message passes through its request.
  ::setenv("OMPI_MCA_pml_ob1_max_rdma_per_request", "0", 1);
  // These collectives have transfers or communicators of their own, which a revocation doesn't end.
  ::setenv("OMPI_MCA_coll_adapt_priority", "-1", 1);
  ::setenv("OMPI_MCA_coll_han_priority", "-1", 1);
  ::setenv("OMPI_MCA_coll_hcoll_enable", "0", 1);
  ::setenv("OMPI_MCA_coll_sm_priority", "-1", 1);
  ::setenv("OMPI_MCA_coll_ucc_enable", "0", 1);
}

uint64_t pieces_moved() { return pieces; }

bool was_send_declined() { return declined; }

void forget_declined_sends() { declined = false; }

bool is_receive(MPI_Request request) { return fields_of(request).cancel == cancel_receive; }

bool are_transfers_guarded() {
  MPI_Request request = MPI_REQUEST_NULL;
  PMPI_Recv_init(nullptr, 0, MPI_BYTE, 0, 0, MPI_COMM_SELF, &request);
  const bool guarded = is_receive(request) && fields_of(request).comm == MPI_COMM_SELF;
  PMPI_Request_free(&request);
  return guarded;
}

}  // namespace pset::mpi

using namespace pset::mpi;

// These stand in front of ob1, the layer of Open MPI that all messages pass through under ULFM.
#pragma GCC visibility push(default)
extern "C" {

int mca_pml_ob1_isend(const void* buffer, size_t count, MPI_Datatype type, int to, int tag,
                      int mode, MPI_Comm comm, MPI_Request* request) {
  static const auto begin = original(mca_pml_ob1_isend, __func__);
  if (const Collective* call = Collective::current;
      call != nullptr && call->error() != MPI_SUCCESS) {
    *request = MPI_REQUEST_NULL;
    return call->error();
  }
  // A short send would succeed, and a rank that only sends never learn of the fault. This fails.
  if (is_revoked(comm)) return mca_pml_ob1_irecv(nullptr, 0, MPI_BYTE, to, tag, comm, request);
  return guard_send(begin, buffer, count, type, to, tag_for_message(tag), mode, comm, request);
}

int mca_pml_ob1_isend_init(const void* buffer, size_t count, MPI_Datatype type, int to, int tag,
                           int mode, MPI_Comm comm, MPI_Request* request) {
  static const auto make = original(mca_pml_ob1_isend_init, __func__);
  return guard_send(make, buffer, count, type, to, tag, mode, comm, request);
}

int mca_pml_ob1_irecv(void* buffer, size_t count, MPI_Datatype type, int from, int tag,
                      MPI_Comm comm, MPI_Request* request) {
  static const auto begin = original(mca_pml_ob1_irecv, __func__);
  refuse_world(comm);
  tag = tag_for_message(tag);
  return guard<Kind::kReceive>(begin(buffer, count, type, from, tag, comm, request), request, tag);
}

int mca_pml_ob1_irecv_init(void* buffer, size_t count, MPI_Datatype type, int from, int tag,
                           MPI_Comm comm, MPI_Request* request) {
  static const auto make = original(mca_pml_ob1_irecv_init, __func__);
  refuse_world(comm);
  return guard<Kind::kReceive>(make(buffer, count, type, from, tag, comm, request), request, tag);
}

// The error is left to the wait, since MPI_Startall drops this function's.
int mca_pml_ob1_start(size_t count, MPI_Request* requests) {
  static const auto start = original(mca_pml_ob1_start, __func__);
  for (MPI_Request& request : std::span(requests, count)) {
    if (is_revoked(fields_of(request).comm)) {
      fields_of(request).end_with(MPIX_ERR_REVOKED);
    } else if (const int error = start(1, &request); error != MPI_SUCCESS) {
      return error;
    }
  }
  return MPI_SUCCESS;
}

int mca_pml_ob1_imrecv(void* buffer, size_t count, MPI_Datatype type, MPI_Message* message,
                       MPI_Request* request) {
  static const auto begin = original(mca_pml_ob1_imrecv, __func__);
  forget_probed(*message);
  return guard<Kind::kReceive>(begin(buffer, count, type, message, request), request, MPI_ANY_TAG);
}

int mca_pml_ob1_send(const void* buffer, size_t count, MPI_Datatype type, int to, int tag, int mode,
                     MPI_Comm comm) {
  MPI_Request request = MPI_REQUEST_NULL;
  const int error = finish(mca_pml_ob1_isend(buffer, count, type, to, tag, mode, comm, &request),
                           &request, MPI_STATUS_IGNORE);
  // At any other error MPI_Sendrecv cancels its receive, and crashes if that is from MPI_PROC_NULL.
  const bool is_in_sendrecv = Collective::current != nullptr && tag >= 0;
  return error != MPI_SUCCESS && is_in_sendrecv ? MPIX_ERR_PROC_FAILED : error;
}

int mca_pml_ob1_recv(void* buffer, size_t count, MPI_Datatype type, int from, int tag,
                     MPI_Comm comm, MPI_Status* status) {
  MPI_Request request = MPI_REQUEST_NULL;
  const int error =
      finish(mca_pml_ob1_irecv(buffer, count, type, from, tag, comm, &request), &request, status);
  // MPI_Dist_graph_create ignores errors, and receives until it has its edges. With these it comes
  // to its end, where its Collective fails it.
  if (error != MPI_SUCCESS && tag < MPI_ANY_TAG && from == MPI_ANY_SOURCE &&
      status != MPI_STATUS_IGNORE) {
    PMPI_Status_set_elements(status, type, static_cast<int>(count));
  }
  return error;
}

int mca_pml_ob1_mrecv(void* buffer, size_t count, MPI_Datatype type, MPI_Message* message,
                      MPI_Status* status) {
  MPI_Request request = MPI_REQUEST_NULL;
  return finish(mca_pml_ob1_imrecv(buffer, count, type, message, &request), &request, status);
}

// A piece of a long message has come.
void mca_pml_ob1_recv_request_progress_frag(MPI_Request request, void* transport,
                                            const void* segments, size_t count) {
  static const auto write = original(mca_pml_ob1_recv_request_progress_frag, __func__);
  const std::scoped_lock lock(writing);
  ++pieces;
  if (!fields_of(request).is_complete()) write(request, transport, segments, count);
}

// More pieces of a long message may be sent. This error makes the caller leave the request alone.
int mca_pml_ob1_send_request_schedule_once(MPI_Request request) {
  static const auto read = original(mca_pml_ob1_send_request_schedule_once, __func__);
  ++pieces;
  return is_cut_short(request) ? kOutOfResource : read(request);
}

// A receiver that has revoked the communicator declines a send, and Open MPI calls that a success.
void mca_pml_ob1_recv_frag_callback_ack(void* transport, const Delivery* delivery) {
  static const auto take = original(mca_pml_ob1_recv_frag_callback_ack, __func__);
  if (const Answer& answer = **delivery->segments; answer.receive == nullptr) {
    const std::scoped_lock lock(writing);
    declined = true;
    RequestFields& fields = fields_of(answer.send);
    if (!fields.is_complete()) fields.status.MPI_ERROR = MPIX_ERR_REVOKED;
  }
  take(transport, delivery);
}

}  // extern "C"
#pragma GCC visibility pop
