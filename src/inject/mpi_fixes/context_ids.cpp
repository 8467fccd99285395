// MPI_Comm_create_from_group for Open MPI 5.0, with no call to a PMIx server. The MPI library links
// this file too, so it uses no MPI header and no C++ runtime.
//
// Open MPI asks its server for the new communicator's context id, in a collective that would wait
// for a dead node. Here each member computes the id by itself. A message can then come before its
// communicator exists, and since Open MPI loses such a message, it is held until then.
#include <dlfcn.h>
#include <pthread.h>
#include <search.h>

#include <array>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <span>
#include <utility>

namespace {

struct PmixProcess {
  std::array<char, 256> job;
  uint32_t rank;
};

struct Segment {
  char* bytes;
  uint64_t length;
};

// A message, as a transport hands it to ob1.
struct Delivery {
  void* endpoint;
  const Segment* segments;
  size_t count;
  uint8_t tag;
  void* data;
};

// A message begins with this until its sender knows the receiver's number for the communicator.
struct IdHeader {
  uint64_t type;
  uint64_t id;
};

// Its bytes follow it.
struct EarlyMessage {
  EarlyMessage* next;
  void* transport;
  Delivery delivery;
  Segment whole;
};

struct Context {
  uint64_t id;
  uint64_t reuses;  // how often the tag and members that first gave this id have been used
  bool exists;
  EarlyMessage* first;
  EarlyMessage* last;
};

// Also for Open MPI's table of ids, which has no lock of its own.
pthread_mutex_t mutex = PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP;
void* contexts = nullptr;  // a tree of tsearch
thread_local bool is_choosing_id = false;
thread_local Context* being_made = nullptr;

struct Lock {
  Lock() { ::pthread_mutex_lock(&mutex); }
  ~Lock() { ::pthread_mutex_unlock(&mutex); }
};

// RTLD_NEXT is only for a library with another name. It does not reach one that Python has loaded,
// and it leads from the MPI library's copy of this file to the preloaded one.
template <typename Function>
Function* from_open_mpi(const char* name) {
  void* const library = ::dlopen("libmpi.so.40", RTLD_LAZY | RTLD_NOLOAD);
  return reinterpret_cast<Function*>(::dlsym(library == nullptr ? RTLD_NEXT : library, name));
}

template <typename T>
T* allocate(size_t more_bytes = 0) {
  void* const memory = std::calloc(1, sizeof(T) + more_bytes);
  if (memory == nullptr) std::abort();
  return static_cast<T*>(memory);
}

Context& context_for(uint64_t id) {
  const auto compare = [](const void* one, const void* other) {
    const uint64_t left = static_cast<const Context*>(one)->id;
    const uint64_t right = static_cast<const Context*>(other)->id;
    return static_cast<int>(left > right) - static_cast<int>(left < right);
  };
  const Context wanted{.id = id};
  auto** const place = static_cast<Context**>(::tsearch(&wanted, &contexts, compare));
  if (place == nullptr) std::abort();
  if (*place == &wanted) *place = &(*allocate<Context>() = wanted);
  return **place;
}

// SplitMix64's output function.
uint64_t mix(uint64_t word) {
  word += 0x9e3779b97f4a7c15;
  word = (word ^ word >> 30) * 0xbf58476d1ce4e5b9;
  word = (word ^ word >> 27) * 0x94d049bb133111eb;
  return word ^ word >> 31;
}

// A program may use a tag again, and each use needs an id of its own.
Context& next_context(const char* tag, std::span<const PmixProcess> members) {
  const auto to_id = [](uint64_t word) { return word >> 2 | uint64_t{1} << 61; };  // never 0
  uint64_t digest = 0;
  // A sum, since the two sides of an inter-communicator list the members in different orders.
  for (const PmixProcess& member : members) digest += mix(member.rank);
  for (; *tag != '\0'; ++tag) digest = mix(digest ^ static_cast<unsigned char>(*tag));
  Context& first = context_for(to_id(digest));
  return first.reuses++ == 0 ? first : context_for(to_id(mix(mix(digest) + first.reuses)));
}

void hold(Context& context, void* transport, const Delivery& delivery) {
  const std::span segments(delivery.segments, delivery.count);
  size_t length = 0;
  for (const Segment& segment : segments) length += segment.length;
  // ob1 writes into the header that would follow the id's, even if the message ends before that.
  constexpr size_t kLongestHeaderBytes = 128;
  auto* const early = allocate<EarlyMessage>(length + kLongestHeaderBytes);
  *early = {nullptr, transport, delivery, {reinterpret_cast<char*>(early + 1), 0}};
  early->delivery.segments = &early->whole;
  early->delivery.count = 1;
  for (const Segment& segment : segments) {
    std::memcpy(early->whole.bytes + early->whole.length, segment.bytes, segment.length);
    early->whole.length += segment.length;
  }
  (context.last == nullptr ? context.first : context.last->next) = early;
  context.last = early;
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

// NOLINTBEGIN(readability-identifier-naming)
int PMIx_Group_construct(const char* tag, const PmixProcess* members, size_t member_count,
                         const void* directives, size_t directive_count, void** results,
                         size_t* result_count) {
  if (!is_choosing_id) {
    return from_open_mpi<decltype(PMIx_Group_construct)>(__func__)(
        tag, members, member_count, directives, directive_count, results, result_count);
  }
  constexpr uint16_t kPmixSize = 4;
  being_made = &next_context(tag, {members, member_count});
  *result_count = 1;
  *results = from_open_mpi<void*(size_t)>("PMIx_Info_create")(1);
  return from_open_mpi<int(void*, const char*, const void*, uint16_t)>("PMIx_Info_load")(
      *results, "pmix.grp.ctxid", &being_made->id, kPmixSize);
}

int PMIx_Group_destruct(const char* tag, const void* directives, size_t count) {
  if (is_choosing_id) return 0;
  return from_open_mpi<decltype(PMIx_Group_destruct)>(__func__)(tag, directives, count);
}
// NOLINTEND(readability-identifier-naming)

// A communicator that is made from a group has no parent.
int ompi_comm_nextcid_nb(void* made, void* parent, void* bridge, const void* first,
                         const void* second, bool send_first, int mode, void* request) {
  auto* const choose = from_open_mpi<decltype(ompi_comm_nextcid_nb)>(__func__);
  if (parent != nullptr)
    return choose(made, parent, bridge, first, second, send_first, mode, request);
  const Lock lock;
  is_choosing_id = true;
  const int error = choose(made, parent, bridge, first, second, send_first, mode, request);
  is_choosing_id = false;
  return error;
}

void mca_pml_ob1_recv_frag_callback_cid(void* transport, const Delivery* delivery) {
  static decltype(mca_pml_ob1_recv_frag_callback_cid)* take = nullptr;
  IdHeader header{};
  std::memcpy(&header, delivery->segments[0].bytes, sizeof header);
  const Lock lock;
  if (take == nullptr) take = from_open_mpi<decltype(mca_pml_ob1_recv_frag_callback_cid)>(__func__);
  Context& context = context_for(header.id);
  if (context.exists) {
    take(transport, delivery);
  } else {
    hold(context, transport, *delivery);
  }
}

// The step after the choice of an id. Once it has begun, the communicator can take messages.
int ompi_comm_activate_nb(void* made, void* parent, void* bridge, const void* first,
                          const void* second, bool send_first, int mode, void* request) {
  const int error = from_open_mpi<decltype(ompi_comm_activate_nb)>(__func__)(
      made, parent, bridge, first, second, send_first, mode, request);
  Context* const context = std::exchange(being_made, nullptr);
  if (context == nullptr || error != 0) return error;
  const Lock lock;
  context->exists = true;
  while (EarlyMessage* const early = context->first) {
    context->first = early->next;
    mca_pml_ob1_recv_frag_callback_cid(early->transport, &early->delivery);
    std::free(early);
  }
  return error;
}

}  // extern "C"
#pragma GCC visibility pop
