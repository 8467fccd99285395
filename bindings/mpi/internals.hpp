// How this library reaches into Open MPI, whose packages come without its internal headers.
#pragma once

#include <dlfcn.h>
#include <mpi.h>

#include <atomic>
#include <cstddef>
#include <cstdint>

// It needs mpi.h first.
#include <mpi-ext.h>

// Open MPI's description of one of its structures.
struct OpalClass {
  const char* name;
  const OpalClass* parent;
  void (*construct)(void*);
  void (*destruct)(void*);
  int is_initialized;
  int depth;
  void* constructors;
  void* destructors;
  size_t size;
};

extern "C" {
extern OpalClass ompi_communicator_t_class;
extern OpalClass opal_list_item_t_class;
extern OpalClass opal_proc_t_class;
void opal_threads_base_wait_sync_global_wakeup_mt(int status);
int opal_progress();
[[gnu::visibility("default")]] int ompi_request_default_wait(MPI_Request* request,
                                                             MPI_Status* status);
// Ends the request if its communicator is revoked or its peer is dead, and if that is safe.
bool ompi_request_is_failed_fn(MPI_Request request);
// MPI_Isend and its like without their checks, so that a tag may be negative.
[[gnu::visibility("default")]] int mca_pml_ob1_isend(const void* buffer, size_t count,
                                                     MPI_Datatype type, int to, int tag, int mode,
                                                     MPI_Comm comm, MPI_Request* request);
[[gnu::visibility("default")]] int mca_pml_ob1_irecv(void* buffer, size_t count, MPI_Datatype type,
                                                     int from, int tag, MPI_Comm comm,
                                                     MPI_Request* request);
[[gnu::visibility("default")]] int mca_pml_ob1_isend_init(const void* buffer, size_t count,
                                                          MPI_Datatype type, int to, int tag,
                                                          int mode, MPI_Comm comm,
                                                          MPI_Request* request);
[[gnu::visibility("default")]] int mca_pml_ob1_irecv_init(void* buffer, size_t count,
                                                          MPI_Datatype type, int from, int tag,
                                                          MPI_Comm comm, MPI_Request* request);
[[gnu::visibility("default")]] int mca_pml_ob1_imrecv(void* buffer, size_t count, MPI_Datatype type,
                                                      MPI_Message* message, MPI_Request* request);
}

namespace pset::mpi {

// For a global that is never destroyed: other threads are still in MPI while the process exits.
template <typename Container>
Container& lasting() {
  return *new Container;
}

// Open MPI's own function of the name that `stand_in` has taken.
template <typename Function>
Function* original(Function& /*stand_in*/, const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

// The fields of an object that can be on a list. The list's part depends on how Open MPI was built.
template <typename Fields>
Fields& after_list_item(void* object) {
  return *reinterpret_cast<Fields*>(static_cast<char*>(object) + opal_list_item_t_class.size);
}

// Open MPI's ompi_proc_t.
class Peer {
 public:
  explicit Peer(void* process) : process_(static_cast<char*>(process)) {}

  int rank() const { return after_list_item<Name>(process_).rank; }  // in MPI_COMM_WORLD
  std::atomic_ref<bool> is_alive() const {
    return std::atomic_ref(*reinterpret_cast<bool*>(process_ + opal_proc_t_class.size));
  }

 private:
  struct Name {
    uint32_t job;
    int rank;
  };

  char* process_;
};

// The end of Open MPI's request. What comes before it depends on how Open MPI was built.
struct RequestFields {
  using Free = int (*)(MPI_Request*);
  using Cancel = int (*)(MPI_Request, int);
  static constexpr int kMessage = 0;  // a `type`
  static constexpr int kFile = 1;
  static constexpr int kGeneralized = 2;
  static constexpr int kWindow = 3;
  static constexpr int kCollective = 4;
  static constexpr int kNothingToDo = 6;
  static constexpr int kChain = 7;
  static constexpr int kPartitioned = 8;
  static constexpr int kInactive = 1;  // a `state`
  static constexpr int kActive = 2;

  int type;
  MPI_Status status;
  std::atomic<uintptr_t> completion;  // 1 once it is complete
  int state;
  bool is_persistent;
  int fortran_handle;
  int (*start)(size_t count, MPI_Request* requests);
  Free free;
  Cancel cancel;
  void* callback;
  void* callback_data;
  MPI_Comm comm;

  bool is_complete() const { return completion == 1; }
  bool is_open() const { return state != kInactive && !is_complete(); }
  // Null for a kind of request that has none.
  MPI_Comm comm_if_any() const {
    const bool has_one = type == kMessage || type == kCollective || type == kPartitioned;
    return has_one && state != kInactive ? comm : nullptr;
  }
  // For one that is being started, and for which nobody waits yet.
  void end_with(int error) {
    status.MPI_ERROR = error;
    state = kActive;
    completion = 1;
  }
};

// A request's status lies where MPI_REQUEST_NULL has its empty one.
inline RequestFields& fields_of(MPI_Request request) {
  static const size_t status = [] {
    const auto* words = reinterpret_cast<const int*>(MPI_REQUEST_NULL);
    size_t word = 0;
    while (words[word] >= 0 || words[word + 1] != MPI_ANY_TAG) word += 2;
    return word;
  }();
  constexpr size_t kWordsBefore = offsetof(RequestFields, status) / sizeof(int);
  return *reinterpret_cast<RequestFields*>(reinterpret_cast<int*>(request) + status - kWordsBefore);
}

// Whether it is complete, once it has been ended for a fault if there is one.
inline bool has_ended(MPI_Request request) {
  if (!fields_of(request).is_complete()) ompi_request_is_failed_fn(request);
  return fields_of(request).is_complete();
}

inline bool is_revoked(MPI_Comm comm) {
  int revoked = 0;
  PMPIX_Comm_is_revoked(comm, &revoked);
  return revoked != 0;
}

// In place of a call that does not block, on a revoked communicator: a request whose wait fails.
inline int begin_in_vain(MPI_Comm comm, MPI_Request* request) {
  return mca_pml_ob1_irecv(nullptr, 0, MPI_BYTE, 0, 0, comm, request);
}

// Of any of Open MPI's objects. The count follows the class, which is first unless Open MPI was
// built for debugging.
inline std::atomic_ref<int32_t> references_to(void* object) {
  const bool is_first = *reinterpret_cast<void**>(MPI_COMM_SELF) == &ompi_communicator_t_class;
  return std::atomic_ref(
      *reinterpret_cast<int32_t*>(static_cast<void**>(object) + (is_first ? 1 : 2)));
}

}  // namespace pset::mpi
