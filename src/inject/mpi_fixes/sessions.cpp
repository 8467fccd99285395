// MPI Sessions: each set that lies within the world is a process set, `pset://NAME`. Neither Open
// MPI 5.0 nor MPICH can take those from a process manager, so the calls about them end here.
#include "inject/mpi_fixes/sessions.hpp"

#include <poll.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <utility>

#include "inject/common/interpose.hpp"
#include "inject/common/report.hpp"
#include "inject/mpi_fixes/session_sets.hpp"

namespace pset::mend {
namespace {

// Holds MPICH's integers as well as Open MPI's pointers, so that one binary serves both.
using Handle = uintptr_t;

constexpr const char* kWorld = "mpi://WORLD";

std::atomic<int> open_sessions = 0;
std::atomic<int> pmix_depth = 0;  // Open MPI nests another PMIx_Init and its end in its start
bool has_awaited_others = false;  // since Open MPI last left its PMIx server

// A program may take our functions for a sign that an older MPI has them.
template <typename... Arguments>
int call(const char* name, Arguments... arguments) {
  auto* const function = from_mpi<int(Arguments...)>(name);
  return function == nullptr ? 1 : function(arguments...);
}

bool is_open_mpi() { return from_mpi<void>("ompi_mpi_init") != nullptr; }

bool is_in_open_mpi(const void* caller) {
  return std::strstr(library_of(caller), "/libmpi.so.40") != nullptr;
}

Handle read_handle(const void* place) {
  Handle handle = 0;
  const bool has_integers = !is_open_mpi() && from_mpi<void>("MPIR_Dup_fn") != nullptr;
  std::memcpy(&handle, place, has_integers ? sizeof(int) : sizeof handle);
  return handle;
}

bool read_flag(const char* function) {
  int flag = 0;
  call(function, &flag);
  return flag != 0;
}

// If so, the other ranks may have no session, and would never come to its barrier.
bool has_had_world() { return read_flag("PMPI_Initialized"); }

bool has_world() { return has_had_world() && !read_flag("PMPI_Finalized"); }

void check_size(Handle session) {
  Handle all = 0;
  int size = 0;
  if (call("PMPI_Group_from_session_pset", session, kWorld, &all) != 0) return;
  if (call("PMPI_Group_size", all, &size) == 0) refuse_wrong_world(size);
  call("PMPI_Group_free", &all);
}

// MPICH hangs if some ranks begin with a session and others with MPI_Init, under any launcher.
void refuse_mixed_beginnings() {
  if (!tell_manager("cmd=pset_session\n")) return;
  char answer = 0;
  for (char next = 0; TEMP_FAILURE_RETRY(::read(manager_socket(), &next, 1)) == 1 && next != '\n';)
    answer = next;
  if (answer != '0') return;
  ::dprintf(STDERR_FILENO,
            "pset: only some ranks open a session before MPI_Init, and MPICH would hang; call "
            "MPI_Init first\n");
  ::_exit(1);
}

// A barrier of all the world's ranks, on a new communicator.
int meet(Handle session, Handle info, Handle error_handler) {
  Handle all = 0;
  Handle comm = 0;
  int error = call("PMPI_Group_from_session_pset", session, kWorld, &all);
  if (error != 0) return error;
  error = call("PMPI_Comm_create_from_group", all, "pset.world", info, error_handler, &comm);
  call("PMPI_Group_free", &all);
  if (error != 0) return error;
  error = call("PMPI_Barrier", comm);
  call("PMPI_Comm_free", &comm);
  return error;
}

// A fence of all the world's ranks, which needs nothing of MPI. So a rank can enter it even after
// MPI has closed its connections. One that `serves` answers the peers that are still at work.
void pass_last_fence(bool serves) {
  using Callback = void (*)(int, void*);
  const Callback note = [](int /*status*/, void* flag) {
    static_cast<std::atomic<bool>*>(flag)->store(true);
  };
  std::atomic<bool> is_over = false;
  if (call("PMIx_Fence_nb", nullptr, size_t{0}, nullptr, size_t{0}, note, &is_over) != 0) return;
  auto* const progress = serves ? from_mpi<int()>("opal_progress") : nullptr;
  while (!is_over) {
    if (progress == nullptr || progress() == 0) ::poll(nullptr, 0, 1);
  }
}

}  // namespace

void note_pmix_init(const void* caller) {
  if (is_in_open_mpi(caller)) ++pmix_depth;
}

void await_other_sessions(const void* caller) {
  if (!is_in_open_mpi(caller) || --pmix_depth != 0) return;
  if (!std::exchange(has_awaited_others, false) && from_mpi<void>("PMPI_Session_init") != nullptr &&
      !has_had_world()) {
    pass_last_fence(false);
  }
}

#pragma GCC visibility push(default)
extern "C" {
// NOLINTBEGIN(readability-identifier-naming)

// MPICH's ranks exchange their addresses as they make their first communicator, and must all do
// that together: 4.3 crashes otherwise, and 5.0 asks for a barrier on a part of the world.
int PMPI_Session_init(Handle info, Handle error_handler, void* session) {
  greet();
  const int error = call(__func__, info, error_handler, session);
  if (error == 0) check_size(read_handle(session));
  if (error != 0 || ++open_sessions > 1 || is_open_mpi() || has_world()) return error;
  refuse_mixed_beginnings();
  return meet(read_handle(session), info, error_handler);
}

// Open MPI's waits for nobody, so a rank could answer a peer that has exited, and die of SIGPIPE.
int PMPI_Session_finalize(void* session) {
  if (session != nullptr && --open_sessions == 0 && is_open_mpi() && !has_had_world()) {
    pass_last_fence(true);
    has_awaited_others = true;
  }
  return call(__func__, session);
}

int PMPI_Session_get_num_psets(Handle session, Handle info, int* count) {
  const int error = call(__func__, session, info, count);
  if (error == 0) *count += static_cast<int>(world_sets().size());
  return error;
}

// Ours come after the library's own.
int PMPI_Session_get_nth_pset(Handle session, Handle info, int index, int* length, char* name) {
  int first = 0;
  const int error = call("PMPI_Session_get_num_psets", session, info, &first);
  if (error != 0) return error;
  if (index < first || index - first >= std::ssize(world_sets()) || length == nullptr ||
      *length < 0 || (*length > 0 && name == nullptr)) {
    return call(__func__, session, info, index, length, name);
  }
  const int needed = std::snprintf(name, *length, "%s", world_sets()[index - first].name.data());
  *length = needed + 1;
  return 0;
}

int PMPI_Session_get_pset_info(Handle session, const char* name, void* info) {
  const WorldSet* const set = find_world_set(name);
  const int error = call(__func__, session, set == nullptr ? name : kWorld, info);
  if (error != 0 || set == nullptr) return error;
  std::array<char, 24> size{};
  std::snprintf(size.data(), size.size(), "%zu", set->ranks.size());
  return call("PMPI_Info_set", read_handle(info), "mpi_size", size.data());
}

int PMPI_Group_from_session_pset(Handle session, const char* name, void* group) {
  const WorldSet* const set = find_world_set(name);
  if (set == nullptr) return call(__func__, session, name, group);
  Handle all = 0;
  int error = call(__func__, session, kWorld, &all);
  if (error != 0) return error;
  error =
      call("PMPI_Group_incl", all, static_cast<int>(set->ranks.size()), set->ranks.data(), group);
  call("PMPI_Group_free", &all);
  return error;
}

#define PSET_ALIAS(name) [[gnu::alias("P" #name)]] decltype(P##name) name
PSET_ALIAS(MPI_Session_init);
PSET_ALIAS(MPI_Session_finalize);
PSET_ALIAS(MPI_Session_get_num_psets);
PSET_ALIAS(MPI_Session_get_nth_pset);
PSET_ALIAS(MPI_Session_get_pset_info);
PSET_ALIAS(MPI_Group_from_session_pset);

// NOLINTEND(readability-identifier-naming)
}  // extern "C"
#pragma GCC visibility pop

}  // namespace pset::mend
