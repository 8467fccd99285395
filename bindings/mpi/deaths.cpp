#include "deaths.hpp"

#include <algorithm>
#include <atomic>
#include <csignal>
#include <vector>

#include "internals.hpp"
#include "open_mpi.hpp"
#include "pmix.hpp"

extern "C" void ompi_errhandler_callback(size_t handler, int event, const pmix_proc* source,
                                         pmix_info* details, size_t detail_count,
                                         pmix_info* results, size_t result_count, void* then,
                                         void* argument);

namespace pset::mpi {
namespace {

constexpr int kExited = -200;           // PMIX_ERR_PROC_TERM_WO_SYNC
constexpr int kExitedWithError = -404;  // PMIX_ERR_EXIT_NONZERO_TERM
// With PMIX_ERR_PROC_ABORTED and PMIX_ERR_PROC_ABORTED_BY_SIG.
constexpr std::array kDeaths{kExited, -7, -402};

std::atomic<bool> is_connected = false;
std::atomic<bool> death_is_known = false;

// mpirun has no name in PMIx for the states of a rank that has ended in an orderly way.
bool has_gone(const pmix_proc_info& rank) {
  constexpr uint8_t kUndefined = 0;   // PMIX_PROC_STATE_UNDEF
  constexpr uint8_t kLastAlive = 15;  // PMIX_PROC_STATE_UNTERMINATED
  return rank.pid > 0 && (rank.state == kUndefined || rank.state > kLastAlive) &&
         ::kill(rank.pid, 0) != 0;
}

}  // namespace

bool has_any_rank_died() { return death_is_known; }

void inquire_about_deaths() {
  if (!is_connected) return;
  std::array<const char*, 2> keys{"pmix.qry.lptable", nullptr};  // PMIX_QUERY_LOCAL_PROC_TABLE
  pmix_query query{keys.data(), PMIx_Info_create(2), 2};
  const bool refresh = true;
  PMIx_Info_load(&query.qualifiers[0], "pmix.nspace", mpirun_job(), kPmixString);
  PMIx_Info_load(&query.qualifiers[1], "pmix.qry.rfsh", &refresh, kPmixBool);
  pmix_info* answers = nullptr;
  size_t count = 0;
  if (PMIx_Query_info(&query, 1, &answers, &count) == 0 && count > 0 &&
      answers->type == kPmixArray && answers->array->type == kPmixProcInfo) {
    const auto* ranks = static_cast<const pmix_proc_info*>(answers->array->items);
    if (std::any_of(ranks, ranks + answers->array->size, has_gone)) death_is_known = true;
  }
  PMIx_Info_free(answers, count);
  PMIx_Info_free(query.qualifiers, 2);
}

}  // namespace pset::mpi

using namespace pset::mpi;

#pragma GCC visibility push(default)
extern "C" {

// Open MPI gets all of mpirun's events here, on a thread of PMIx.
void ompi_errhandler_callback(size_t handler, int event, const pmix_proc* source,
                              pmix_info* details, size_t detail_count, pmix_info* results,
                              size_t result_count, void* then, void* argument) {
  static const auto handle = original(ompi_errhandler_callback, __func__);
  if (event == kExitedWithError) event = kExited;
  if (std::ranges::count(kDeaths, event) > 0) death_is_known = true;
  handle(handler, event, source, details, detail_count, results, result_count, then, argument);
}

// Open MPI asks here for the events that it takes for deaths.
int PMIx_Register_event_handler(const int* events, size_t count, pmix_info* details,
                                size_t detail_count, decltype(ompi_errhandler_callback)* handler,
                                void* then, void* argument) {
  static const auto enrol = original(PMIx_Register_event_handler, __func__);
  if (handler != ompi_errhandler_callback || count == 0)
    return enrol(events, count, details, detail_count, handler, then, argument);
  static std::vector<int> more;  // PMIx reads it later
  more.assign(events, events + count);
  more.push_back(kExitedWithError);
  is_connected = true;
  return enrol(more.data(), more.size(), details, detail_count, handler, then, argument);
}

}  // extern "C"
#pragma GCC visibility pop
