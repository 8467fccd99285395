#include "deaths.hpp"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <csignal>
#include <mutex>
#include <set>
#include <span>
#include <string_view>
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
constexpr int kLostMpirun = -61;        // PMIX_ERR_LOST_CONNECTION
constexpr int kFailing = -3001;         // our own: it is about to exit with an error
constexpr int kWrittenOff = -3002;      // our own: nobody is to wait for it
// With PMIX_ERR_PROC_ABORTED and PMIX_ERR_PROC_ABORTED_BY_SIG.
constexpr std::array kDeaths{kExited, -7, -402};

constexpr const char* kAffected = "pmix.evproc";  // PMIX_EVENT_AFFECTED_PROC
constexpr uint8_t kWholeJob = 3;                  // PMIX_RANGE_NAMESPACE

struct Departures {
  std::mutex mutex;
  std::condition_variable news;
  std::set<uint32_t> gone;     // dead, or with nothing left to do but exit
  std::set<uint32_t> failing;  // those of the latter that have an error to exit with
  std::set<uint32_t> written_off;
  bool has_mpirun_an_error = false;
  bool is_mpirun_gone = false;
};

Departures& departures = lasting<Departures>();
std::atomic<bool> is_connected = false;
std::atomic<bool> is_leaving = false;
std::atomic<bool> death_is_known = false;

void note_departure(uint32_t rank, bool is_failing) {
  const std::scoped_lock lock(departures.mutex);
  departures.gone.insert(rank);
  if (is_failing) departures.failing.insert(rank);
  departures.news.notify_all();
}

void note_departure(std::span<const pmix_info> details, bool is_failing) {
  for (const pmix_info& detail : details) {
    if (detail.type == kPmixProc && std::string_view(detail.key.data()) == kAffected &&
        std::string_view(detail.process->job.data()) == mpirun_job())
      note_departure(detail.process->rank, is_failing);
  }
}

void note(bool Departures::*fact) {
  const std::scoped_lock lock(departures.mutex);
  departures.*fact = true;
  departures.news.notify_all();
}

// False if mpirun has gone.
bool tell_all(int event, uint32_t own_rank, uint32_t affected_rank) {
  pmix_proc self{};
  pmix_proc affected{};
  PMIx_Load_procid(&self, mpirun_job(), own_rank);
  PMIx_Load_procid(&affected, mpirun_job(), affected_rank);
  pmix_info* detail = PMIx_Info_create(1);
  PMIx_Info_load(detail, kAffected, &affected, kPmixProc);
  const int error = PMIx_Notify_event(event, &self, kWholeJob, detail, 1, nullptr, nullptr);
  PMIx_Info_free(detail, 1);
  return error == 0;
}

void end_event(void* then, void* argument) {
  constexpr int kNoMoreHandlers = -334;  // PMIX_EVENT_ACTION_COMPLETE
  if (then == nullptr) return;
  reinterpret_cast<pmix_event_done>(then)(kNoMoreHandlers, nullptr, 0, nullptr, nullptr, argument);
}

// Those that are not known to have gone.
std::vector<uint32_t> written_off_ranks() {
  const std::scoped_lock lock(departures.mutex);
  std::vector<uint32_t> ranks;
  std::ranges::set_difference(departures.written_off, departures.gone, std::back_inserter(ranks));
  return ranks;
}

// mpirun has no name in PMIx for the states of a rank that has ended in an orderly way.
bool has_gone(const pmix_proc_info& rank) {
  constexpr uint8_t kUndefined = 0;   // PMIX_PROC_STATE_UNDEF
  constexpr uint8_t kLastAlive = 15;  // PMIX_PROC_STATE_UNTERMINATED
  return rank.pid > 0 && (rank.state == kUndefined || rank.state > kLastAlive) &&
         ::kill(rank.pid, 0) != 0;
}

}  // namespace

bool has_any_rank_died() { return death_is_known; }

bool has_any_rank_exited_with_error(std::chrono::milliseconds patience) {
  std::unique_lock lock(departures.mutex);
  return departures.news.wait_for(lock, patience, [] { return departures.has_mpirun_an_error; });
}

void write_off(uint32_t rank) {
  const std::scoped_lock lock(departures.mutex);
  departures.written_off.insert(rank);
}

bool await_departure_of_all(uint32_t rank, uint32_t ranks, bool is_failing) {
  is_leaving = true;
  if (!tell_all(is_failing ? kFailing : kExited, rank, rank)) return is_failing;
  note_departure(rank, is_failing);
  for (const uint32_t other : written_off_ranks()) {  // spares have not seen them go
    tell_all(kWrittenOff, rank, other);
    note_departure(other, false);
  }
  std::unique_lock lock(departures.mutex);
  const auto is_over = [&] { return departures.gone.size() >= ranks || departures.is_mpirun_gone; };
  for (std::chrono::seconds patience(1); !departures.news.wait_for(lock, patience, is_over);
       patience *= 2) {
    lock.unlock();
    wake_stopped_ranks();
    lock.lock();
  }
  return is_failing && !departures.has_mpirun_an_error && *departures.failing.begin() == rank;
}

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
  const bool is_failing = event == kFailing;
  if (event == kExitedWithError) note(&Departures::has_mpirun_an_error);
  if (event == kExitedWithError || is_failing) event = kExited;
  if (std::ranges::count(kDeaths, event) > 0 || event == kWrittenOff) {
    death_is_known = true;
    note_departure({details, detail_count}, is_failing);
    // One that is written off may be alive. And Open MPI aborts at this rank's own notice.
    if (event == kWrittenOff || is_leaving) return end_event(then, argument);
  }
  if (event == kLostMpirun) note(&Departures::is_mpirun_gone);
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
  more.insert(more.end(), {kExitedWithError, kFailing, kWrittenOff});
  is_connected = true;
  return enrol(more.data(), more.size(), details, detail_count, handler, then, argument);
}

}  // extern "C"
#pragma GCC visibility pop
