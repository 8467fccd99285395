// Tells the launcher which process is the program and that it exits, and ends a program whose MPI
// has made a world of the wrong size before it can write that world's results.
#include <link.h>
#include <pthread.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdlib>
#include <span>
#include <utility>

#include "inject/common/elf_scan.hpp"
#include "inject/common/interpose.hpp"
#include "inject/common/report.hpp"
#include "inject/mpi_fixes/sessions.hpp"
#include "inject/observe/shell_errors.hpp"

namespace pset::mend {
namespace {

PSET_NEXT(_exit);

pid_t known_as = 0;  // to the launcher, as the program or as one that may become it
bool has_greeted = false;
bool began_with_mpi = false;

// The executable's own symbols count. A tool such as ncdump only has a library that needs MPI.
bool has_mpi_calls() {
  const link_map& program = *_r_debug.r_map;
  uintptr_t table = 0;
  size_t size = 0;
  for (const auto* entry = program.l_ld; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == DT_STRTAB) table = entry->d_un.d_ptr;
    if (entry->d_tag == DT_STRSZ) size = entry->d_un.d_val;
  }
  if (table < program.l_addr) table += program.l_addr;       // some architectures don't relocate it
  const auto* names = reinterpret_cast<const char*>(table);  // NOLINT(performance-no-int-to-ptr)
  return launch::names_mpi_call({names, size});
}

launch::Linkage own_static_mpi() {
  const auto search = [](dl_phdr_info* program, size_t /*size*/, void* /*argument*/) {
    for (const auto& segment : std::span(program->dlpi_phdr, program->dlpi_phnum)) {
      if (segment.p_type != PT_LOAD || (segment.p_flags & (PF_R | PF_W)) != PF_R) continue;
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      const auto* bytes = reinterpret_cast<const char*>(program->dlpi_addr + segment.p_vaddr);
      const launch::Linkage found = launch::static_mpi_in({bytes, segment.p_filesz});
      if (is_static(found)) return static_cast<int>(found);
    }
    return -1;  // the executable comes first, and anything but 0 ends the walk
  };
  return static_cast<launch::Linkage>(std::max(::dl_iterate_phdr(search, nullptr), 0));
}

bool is_static_mpi_without_manager() {
  return launcher().world_size > 1 && !(std::getenv("PMI_FD") && std::getenv("PMIX_RANK")) &&
         lacks_manager(own_static_mpi(), environ);
}

bool has_loaded_mpi() {
  for (const link_map* one = _r_debug.r_map; one != nullptr; one = one->l_next) {
    if (std::strstr(one->l_name, "/libmpi") != nullptr) return true;
  }
  return false;
}

void announce(bool has_run = false) {
  if (has_greeted) return;
  known_as = ::getpid();
  tell(Report::Kind::kLinkedToMpi, has_run ? 1 : 0);
}

// Julia and ctypes take MPI_Init from the library's handle, and so pass ours by.
bool has_started_mpi_unseen() {
  auto* const ask = has_loaded_mpi() ? from_mpi<int(int*)>("PMPI_Initialized") : nullptr;
  int started = 0;
  return ask != nullptr && ask(&started) == 0 && started != 0;
}

void note_exit(int status) {
  // A rank's first process leads a group. It dates its failure, which a launcher may hear of late.
  if (known_as == ::getpid() || ((status & 0xff) != 0 && ::getpgrp() == ::getpid()))
    tell(Report::Kind::kExits, W_EXITCODE(status & 0xff, 0));
  tell_if_never_started(status);
}

[[gnu::constructor]] void begin() {
  if (!has_glibc()) return;
  const auto at_exit = [](int status, void* /*argument*/) {
    if (!has_greeted && has_started_mpi_unseen()) greet();
    if (known_as == 0 && (status & 0xff) != 0 && !began_with_mpi && has_loaded_mpi())
      tell(Report::Kind::kSuspectEnded, W_EXITCODE(status & 0xff, 0));
    note_exit(status);
  };
  ::on_exit(at_exit, nullptr);
  began_with_mpi = has_loaded_mpi();
  if (is_static_mpi_without_manager()) {
    greet();
    refuse_wrong_world(1);
  }
  if (!has_mpi_calls()) return;
  if (::dlsym(RTLD_DEFAULT, "PMPI_Comm_size") == nullptr) {
    tell(Report::Kind::kExecs);  // its parent has taken a serial stand-in for MPI
    return;
  }
  announce();
  // It may detach, and leave MPI_Init to its child.
  ::__register_atfork(
      nullptr, nullptr, [] { announce(); }, nullptr);
}

// 0 if the library has none of the three known binary interfaces.
uintptr_t world_handle() {
  constexpr uintptr_t kMpichWorld = 0x44000000;
  constexpr uintptr_t kStandardWorld = 0x101;
  uintptr_t world = open_mpi_constant("ompi_mpi_comm_world");
  if (world == 0 && from_mpi<void>("MPIR_Dup_fn") != nullptr) world = kMpichWorld;
  int major = 0;
  int minor = 0;
  if (auto* ask = from_mpi<int(int*, int*)>("PMPI_Abi_get_version")) ask(&major, &minor);
  return major > 0 ? kStandardWorld : world;
}

void check_world() {
  const uintptr_t world = world_handle();
  int size = 0;
  if (world != 0) from_mpi<int(uintptr_t, int*)>("PMPI_Comm_size")(world, &size);
  if (size != 0) refuse_wrong_world(size);
}

// The function that `caller` would have had without us. It may be a serial stand-in's.
template <typename Function>
Function* meant_by(const void* caller, const char* name) {
  thread_local struct {
    const void* caller;
    const char* name;
    Function* found;
  } last{};
  if (last.caller != caller || last.name != name) {
    auto* const found = next_for<Function>(caller, name);
    // After a tail call, `caller` may be in the executable, for which we come first.
    const bool is_ours = library_of(reinterpret_cast<void*>(found)) == library_of(&known_as);
    last = {caller, name, found != nullptr && !is_ours ? found : from_mpi<Function>(name)};
  }
  return last.found;
}

// A serial stand-in for MPI has no profiling interface.
bool is_of_real_mpi(const void* function) {
  return next_for<void>(function, "PMPI_Comm_size") != nullptr;
}

template <typename... Arguments>
int init(const void* caller, const char* name, Arguments... arguments) {
  auto* const real = meant_by<int(Arguments...)>(caller, name);
  if (real == nullptr) return 1;
  if (!has_glibc() || !is_of_real_mpi(reinterpret_cast<void*>(real))) return real(arguments...);
  greet();
  const int error = real(arguments...);
  if (error == 0 && launcher().world_size != 0) check_world();
  return error;
}

// The launcher may hear of the abort itself only after a failure that it has caused.
int abort_world(const void* caller, const char* name, uintptr_t group, int code) {
  tell(Report::Kind::kAborts);
  auto* const real = meant_by<int(uintptr_t, int)>(caller, name);
  return real != nullptr ? real(group, code) : 1;
}

}  // namespace

void greet() {
  if (!has_glibc() || std::exchange(has_greeted, true)) return;
  // The handler in begin() runs after libraries' destructors, of which peers can abort.
  ::on_exit(
      [](int status, void* /*argument*/) {
        if ((status & 0xff) != 0) note_exit(status);
      },
      nullptr);
  known_as = ::getpid();
  tell(Report::Kind::kCallsInit);
}

// Fortran's bindings and profilers call the names that begin with P.
PSET_EXPORTED int MPI_Init(int* count, char*** words) {
  return init(__builtin_return_address(0), __func__, count, words);
}
PSET_EXPORTED int PMPI_Init(int* count, char*** words) {
  return init(__builtin_return_address(0), __func__, count, words);
}

PSET_EXPORTED int MPI_Init_thread(int* count, char*** words, int wanted, int* given) {
  return init(__builtin_return_address(0), __func__, count, words, wanted, given);
}

PSET_EXPORTED int PMPI_Init_thread(int* count, char*** words, int wanted, int* given) {
  return init(__builtin_return_address(0), __func__, count, words, wanted, given);
}

PSET_EXPORTED int MPI_Abort(uintptr_t group, int code) {
  return abort_world(__builtin_return_address(0), __func__, group, code);
}

PSET_EXPORTED int PMPI_Abort(uintptr_t group, int code) {
  return abort_world(__builtin_return_address(0), __func__, group, code);
}

// mpi4py calls it as it is imported. From then on a script is like an executable with MPI calls.
PSET_EXPORTED int MPI_Initialized(int* started) {
  static auto* const linked = reinterpret_cast<int (*)(int*)>(::dlsym(RTLD_NEXT, __func__));
  const void* caller = __builtin_return_address(0);
  if (known_as == 0 && std::strstr(library_of(caller), "/mpi4py/") != nullptr) announce(true);
  auto* const real = linked != nullptr ? linked : meant_by<int(int*)>(caller, __func__);
  if (real != nullptr) return real(started);
  *started = 0;
  return 0;
}

// Open MPI calls it however it was itself started. The PMIx server is not told the caller's id.
PSET_EXPORTED int PMIx_Init(void* process, void* options, size_t count) {
  greet();
  note_pmix_init(__builtin_return_address(0));
  return from_mpi<decltype(PMIx_Init)>(__func__)(process, options, count);
}

// Nor is it told which process has finalized.
PSET_EXPORTED int PMIx_Finalize(const void* options, size_t count) {
  await_other_sessions(__builtin_return_address(0));
  const int error = from_mpi<decltype(PMIx_Finalize)>(__func__)(options, count);
  if (from_mpi<int()>("PMIx_Initialized")() == 0) tell(Report::Kind::kFinalized);
  return error;
}

PSET_EXPORTED void _exit(int status) {  // NOLINT(bugprone-reserved-identifier)
  note_exit(status);
  next__exit()(status);
  __builtin_unreachable();
}

PSET_EXPORTED void _Exit(int status) noexcept { _exit(status); }  // NOLINT(bugprone-reserved-*)

}  // namespace pset::mend
