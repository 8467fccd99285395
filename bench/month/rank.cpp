// One process of ./run's job. It meets on the sets "s0", "s1" and so on, all at once: without a
// pause while the job is busy, and otherwise only on new versions.
//
// Usage: bench-month-rank SETS TALLY_FILE ROW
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
  };
  std::atomic<uint64_t> busy;
  Row rows[4096];
};

struct Meeting {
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

void report(const std::vector<Meeting>& meetings, Tally::Row& row) {
  uint64_t held = 0;
  uint64_t version = UINT64_MAX;
  for (const Meeting& meeting : meetings) {
    if (meeting.last.set == nullptr) return;
    held += pset_set_meetings(meeting.last.set);
    version = std::min(version, pset_set_version(meeting.last.set));
  }
  row.meetings = held;
  if (row.version == version) return;
  row.met_ns = std::chrono::steady_clock::now().time_since_epoch().count();
  row.version = version;
}

}  // namespace

int main(int count, char** arguments) {
  if (count != 4) return EXIT_FAILURE;
  const int file = ::open(arguments[2], O_RDWR);
  void* memory = ::mmap(nullptr, sizeof(Tally), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (memory == MAP_FAILED) return EXIT_FAILURE;
  Tally& tally = *static_cast<Tally*>(memory);
  Tally::Row& row = tally.rows[std::stoul(arguments[3])];
  std::vector<Meeting> meetings(std::stoul(arguments[1]));
  for (size_t set = 0; set < meetings.size(); ++set) meetings[set].name = "s" + std::to_string(set);

  pset_process* process = nullptr;
  require(pset_attach(nullptr, PSET_FOREVER, &process));
  pollfd news{pset_descriptor(process), POLLIN};
  for (;;) {
    pset_acknowledge(process);
    bool held = false;
    for (Meeting& meeting : meetings) held = (meeting.request && collect(meeting)) || held;
    if (held) report(meetings, row);
    for (Meeting& meeting : meetings) {
      if (meeting.request != nullptr) continue;
      const pset_set* set = meeting.last.set;
      if (tally.busy == 0 && set && pset_check(process, set) != PSET_STATE_CHANGED) continue;
      require(pset_rebuild_start(process, meeting.name.c_str(), PSET_NO_VALUE, 0, PSET_FOREVER,
                                 &meeting.request));
    }
    ::poll(&news, 1, 100);
  }
}
