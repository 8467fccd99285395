#include "open_mpi.hpp"

#include <dlfcn.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdlib>

// Open MPI's packages come without these headers. The PMIx part is that standard's stable ABI.
struct pmix_info;
struct pmix_proc {
  std::array<char, 256> job;
  uint32_t rank;
};
extern "C" {
int opal_progress_register(int (*hook)());
void PMIx_Load_procid(pmix_proc* process, const char* job, uint32_t rank);
pmix_info* PMIx_Info_create(size_t count);
int PMIx_Info_load(pmix_info* info, const char* key, const void* data, uint16_t type);
void PMIx_Info_free(pmix_info* infos, size_t count);
int PMIx_Job_control(const pmix_proc* targets, size_t target_count, const pmix_info* directives,
                     size_t directive_count, pmix_info** results, size_t* result_count);
int PMIx_Notify_event(int event, const pmix_proc* source, uint8_t range, const pmix_info* infos,
                      size_t count, void (*done)(int, void*), void* context);
}

namespace pset::mpi {
namespace {

constexpr const char* kKill = "pmix.jctrl.kill";         // PMIX_JOB_CTRL_KILL
constexpr uint16_t kBoolean = 1;                         // PMIX_BOOL
constexpr int kEndedWithoutFinalize = -200;              // PMIX_ERR_PROC_TERM_WO_SYNC
constexpr const char* kAffectedProcess = "pmix.evproc";  // PMIX_EVENT_AFFECTED_PROC
constexpr uint16_t kProcess = 22;                        // PMIX_PROC
constexpr uint8_t kThisProcessOnly = 7;                  // PMIX_RANGE_PROC_LOCAL

std::atomic<int (*)(Poll)> poll_wrapper = +[](Poll poll) { return poll(); };

pmix_proc process_at(uint32_t world_rank) {
  pmix_proc process{};
  PMIx_Load_procid(&process, std::getenv("PMIX_NAMESPACE"), world_rank);
  return process;
}

pmix_info* new_info(const char* key, const void* data, uint16_t type) {
  pmix_info* info = PMIx_Info_create(1);
  PMIx_Info_load(info, key, data, type);
  return info;
}

}  // namespace

void tune_open_mpi() {
  // The broadcast of a revocation names the communicator by the sender's own number for it. Those
  // made from groups have other numbers elsewhere, so it could hit the wrong one.
  ::setenv("OMPI_MCA_mpi_ft_reliable_bcast", "0", 1);
  // By default one waiting thread works for all, and a wrapper may have stopped that one.
  ::setenv("OMPI_MCA_opal_max_thread_in_progress", "1000000", 1);
}

void call_while_waiting(int (*hook)()) { opal_progress_register(hook); }

void wrap_polling(int (*wrapper)(Poll)) { poll_wrapper = wrapper; }

void kill_rank(uint32_t world_rank) {
  const pmix_proc target = process_at(world_rank);
  const bool yes = true;
  pmix_info* directive = new_info(kKill, &yes, kBoolean);
  pmix_info* results = nullptr;
  size_t count = 0;
  PMIx_Job_control(&target, 1, directive, 1, &results, &count);
  PMIx_Info_free(results, count);
  PMIx_Info_free(directive, 1);
}

void report_death(uint32_t world_rank) {
  const pmix_proc dead = process_at(world_rank);
  pmix_info* affected = new_info(kAffectedProcess, &dead, kProcess);
  const auto free = [](int, void* info) { PMIx_Info_free(static_cast<pmix_info*>(info), 1); };
  PMIx_Notify_event(kEndedWithoutFinalize, &dead, kThisProcessOnly, affected, 1, free, affected);
}

}  // namespace pset::mpi

// Stands in front of Open MPI's poll. A hook would not do: it runs after the messages are taken in.
extern "C" [[gnu::visibility("default")]] int opal_progress() {
  static const auto poll = reinterpret_cast<pset::mpi::Poll>(::dlsym(RTLD_NEXT, "opal_progress"));
  return pset::mpi::poll_wrapper.load()(poll);
}

// Takes the place of Open MPI's function of this name, which ends the collectives of each
// communicator that a death touches, and crashes on one that is half made. The watcher's revocation
// does the same for those that are whole. Single messages to and from the dead fail as before.
extern "C" [[gnu::visibility("default")]] int ompi_comm_set_rank_failed(void*, int, bool) {
  return 0;
}
