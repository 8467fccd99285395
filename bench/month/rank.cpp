// One node's processes in ./run's job. They meet on the sets "s0", "s1" and so on, all at once:
// without a pause while the job is busy, and otherwise only on new versions.
//
// Usage: bench-month-rank SETS TALLY_FILE ROW PROCESSES
#include <fcntl.h>
#include <poll.h>
#include <pset.h>
#include <sys/mman.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <vector>

namespace {

// As ./run reads and writes it.
struct Tally {
  struct Row {
    std::atomic<uint64_t> meetings;  // that the job has held
    std::atomic<uint64_t> version;   // the last on which all sets have met
    std::atomic<uint64_t> met_ns;    // when they had
    std::atomic<uint64_t> attached;  // 1 once all have
  };
  std::atomic<uint64_t> busy;
  Row rows[65536];
};

struct Meeting {
  pset_process* process;
  std::string name;
  pset_request* request = nullptr;
  pset_result last{};
};

void require(pset_status status) {
  if (status == PSET_OK) return;
  std::fprintf(stderr, "%s: %s\n", pset_status_name(status), pset_error_message());
  std::exit(status == PSET_ENDED ? EXIT_SUCCESS : EXIT_FAILURE);
}

// True if the meeting has held.
bool collect(Meeting& meeting) {
  pset_result result{};
  const pset_status status = pset_test(meeting.request, &result);
  if (status == PSET_PENDING) return false;
  require(status);
  pset_result_clear(&meeting.last);
  meeting.last = result;
  meeting.request = nullptr;
  return true;
}

// The first `sets` meetings are those of one process.
void report(const std::vector<Meeting>& meetings, size_t sets, Tally::Row& row) {
  uint64_t version = UINT64_MAX;
  for (const Meeting& meeting : meetings) {
    if (meeting.last.set == nullptr) return;
    version = std::min(version, pset_set_version(meeting.last.set));
  }
  uint64_t held = 0;
  for (size_t set = 0; set < sets; ++set) held += pset_set_meetings(meetings[set].last.set);
  row.meetings = held;
  if (row.version == version) return;
  row.met_ns = std::chrono::steady_clock::now().time_since_epoch().count();
  row.version = version;
}

std::vector<pset_process*> attach(int64_t first_rank, size_t count) {
  std::vector<pset_process*> processes(count);
  std::vector<pset_request*> requests;
  pset_options options{.rank = first_rank};
  for (pset_process*& process : processes) {
    require(pset_attach_start(&options, PSET_FOREVER, &process, &requests.emplace_back()));
    ++options.rank;
  }
  for (pset_request* request : requests) require(pset_finish(request, nullptr));
  return processes;
}

}  // namespace

int main(int count, char** arguments) {
  if (count != 5) return EXIT_FAILURE;
  const int file = ::open(arguments[2], O_RDWR);
  void* memory = ::mmap(nullptr, sizeof(Tally), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (memory == MAP_FAILED) return EXIT_FAILURE;
  Tally& tally = *static_cast<Tally*>(memory);
  const size_t sets = std::stoul(arguments[1]);
  const uint32_t row = std::stoul(arguments[3]);
  const uint32_t size = std::stoul(arguments[4]);
  const std::vector<pset_process*> processes = attach(int64_t{row} * size, size);
  std::vector<Meeting> meetings;
  for (pset_process* process : processes) {
    for (size_t set = 0; set < sets; ++set)
      meetings.push_back({process, "s" + std::to_string(set)});
  }
  tally.rows[row].attached = 1;

  pollfd news{pset_descriptor(processes[0]), POLLIN};
  for (;;) {
    pset_acknowledge(processes[0]);
    bool held = false;
    for (Meeting& meeting : meetings) held = (meeting.request && collect(meeting)) || held;
    if (held) report(meetings, sets, tally.rows[row]);
    for (Meeting& meeting : meetings) {
      if (meeting.request != nullptr) continue;
      const pset_set* set = meeting.last.set;
      if (tally.busy == 0 && set && pset_check(meeting.process, set) != PSET_STATE_CHANGED)
        continue;
      require(pset_rebuild_start(meeting.process, meeting.name.c_str(), PSET_NO_VALUE, 0,
                                 PSET_FOREVER, &meeting.request));
    }
    ::poll(&news, 1, 100);
  }
}
