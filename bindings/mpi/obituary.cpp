// MPI has no call for this, so it is done as mpirun does it: with an event of PMIx.
#include "obituary.hpp"

#include <array>
#include <cstddef>
#include <cstdlib>

// The little that we need of the PMIx standard's ABI. Open MPI's packages come without pmix.h.
struct pmix_info;
struct pmix_proc {
  std::array<char, 256> job;
  uint32_t rank;
};
extern "C" {
void PMIx_Load_procid(pmix_proc* process, const char* job, uint32_t rank);
pmix_info* PMIx_Info_create(size_t count);
int PMIx_Info_load(pmix_info* info, const char* key, const void* data, uint16_t type);
void PMIx_Info_free(pmix_info* infos, size_t count);
int PMIx_Notify_event(int event, const pmix_proc* source, uint8_t range, const pmix_info* infos,
                      size_t count, void (*done)(int, void*), void* context);
}

namespace pset::mpi {
namespace {

constexpr int kEndedWithoutFinalize = -200;              // PMIX_ERR_PROC_TERM_WO_SYNC
constexpr const char* kAffectedProcess = "pmix.evproc";  // PMIX_EVENT_AFFECTED_PROC
constexpr uint16_t kProcessType = 22;                    // PMIX_PROC
constexpr uint8_t kThisProcessOnly = 7;                  // PMIX_RANGE_PROC_LOCAL

}  // namespace

void tell_mpi_of_death(uint32_t world_rank) {
  pmix_proc dead{};
  PMIx_Load_procid(&dead, std::getenv("PMIX_NAMESPACE"), world_rank);
  pmix_info* affected = PMIx_Info_create(1);
  PMIx_Info_load(affected, kAffectedProcess, &dead, kProcessType);
  const auto free = [](int, void* info) { PMIx_Info_free(static_cast<pmix_info*>(info), 1); };
  PMIx_Notify_event(kEndedWithoutFinalize, &dead, kThisProcessOnly, affected, 1, free, affected);
}

}  // namespace pset::mpi
