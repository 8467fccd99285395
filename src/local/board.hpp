// The memory that a daemon writes and all of its processes read: its state, the last committed
// entries, and the table of every process that has attached to the job.
#pragma once

#include <algorithm>
#include <atomic>
#include <optional>
#include <vector>

#include "base/lease.hpp"
#include "directory/change.hpp"
#include "local/clock_offset.hpp"
#include "local/mapping.hpp"
#include "local/member_table.hpp"
#include "local/messages.hpp"
#include "local/ring.hpp"

namespace pset {

// Hundreds of MiB of addresses, of which only the pages in use take memory.
struct BoardLayout {
  std::atomic<uint64_t> applied;
  std::atomic<uint64_t> alarmed;     // `applied`, as it was when the last alarm was posted
  std::atomic<Time> alive;           // when the daemon last ran, by its own clock
  std::atomic<Time> in_touch_until;  // zero until it has heard a majority
  // A Lease, by the machine's clock. A reader's estimate of the daemon's clock could lengthen it.
  std::atomic<Time> leased_until;
  std::atomic<Time> clear_at;
  std::atomic<uint64_t> lease_index;
  std::atomic<uint32_t> lease_seat;
  std::atomic<int32_t> job_status;
  std::atomic<int32_t> final_status;
  std::atomic<bool> has_unfenced;  // of the Lease
  std::atomic<bool> ended;
  std::atomic<bool> concluded;
  std::atomic<bool> contested;     // a second job has left its mark in the directory
  std::atomic<uint32_t> refusals;  // see kRefusedName
  std::atomic<uint64_t> reserved;  // bytes of `news` up to here may be half written
  std::atomic<uint64_t> written;
  Ring<size_t{256} << 10> news;
  MemberTable<size_t{512} << 20> members;
  // What readers that sleep through the daemon's parting have missed. It is only added to.
  std::atomic<uint64_t> bequeathed;
  char bequest[size_t{32} << 20];
  static_assert(decltype(members)::kMostLive >= kMaxProcesses);
};

class BoardWriter {
 public:
  // The daemon stamps the board at least this often while it has processes.
  [[nodiscard]] static Duration stamp_interval(Duration node_timeout) {
    return std::min<Duration>(node_timeout / 4, std::chrono::seconds(1));
  }

  [[nodiscard]] static Result<BoardWriter> create();
  // No other mapping of it can write.
  [[nodiscard]] int file() const { return file_.get(); }

  // Only what `processes` has taken. Both skip the ids that the board has already.
  void record(const Attachments& attached, const ProcessTable& processes);
  // All that have ever attached, without their contacts.
  void record(const ProcessTable& processes);
  // A very large entry is only announced; readers fetch it.
  void post(const News& news);
  void announce(Index applied) { board().applied.store(applied.value); }
  // For a reader that wakes when the daemon has gone, and has been lapped. Announce the entry
  // first.
  void post_end(int32_t job_status) {
    board().job_status.store(job_status);
    board().ended.store(true);
  }
  void post_conclusion(int32_t final_status) {
    board().final_status.store(final_status);
    board().concluded.store(true);
  }
  // For the same reader, the entries that it lacks, in their order. False if there is no room.
  [[nodiscard]] bool bequeath(const News& news);
  void stamp(Time now, Time in_touch_until);
  void show(const Lease& lease);
  void show_contest(bool contested, uint32_t refusals) {
    board().contested.store(contested);
    board().refusals.store(refusals);
  }

 private:
  BoardWriter(Descriptor file, Mapping memory)
      : file_(std::move(file)), memory_(std::move(memory)) {}
  [[nodiscard]] BoardLayout& board() const { return memory_.as<BoardLayout>(); }

  Descriptor file_;
  Mapping memory_;
  Duration offset_ = clock_offset();
};

// applied(), alarmed(), alive() and in_touch_until() may be called by any thread at any time. Times
// are by the reader's clock, which differs from the daemon's if the two are in different time
// namespaces.
class BoardReader {
 public:
  // Reads the news from now on.
  [[nodiscard]] static Result<BoardReader> open(int file);
  // The same for a restarted daemon's board.
  [[nodiscard]] Result<> reopen(int file);

  [[nodiscard]] Index applied() const { return Index(board().applied.load()); }
  [[nodiscard]] Index alarmed() const { return Index(board().alarmed.load()); }
  [[nodiscard]] Time alive() const { return translate(board().alive.load()); }
  // Until when the daemon can be taken to hear a majority; zero if it has yet to hear one.
  [[nodiscard]] Time in_touch_until() const { return translate(board().in_touch_until.load()); }
  [[nodiscard]] Lease lease() const;
  [[nodiscard]] bool contested() const { return board().contested.load(); }
  [[nodiscard]] uint32_t refusals() const { return board().refusals.load(); }
  // The job's status, if it has ended.
  [[nodiscard]] std::optional<int32_t> end() const {
    return board().ended.load() ? std::optional(board().job_status.load()) : std::nullopt;
  }
  // The same, once nothing can change it.
  [[nodiscard]] std::optional<int32_t> conclusion() const {
    return board().concluded.load() ? std::optional(board().final_status.load()) : std::nullopt;
  }
  // Learns how the clocks differ, better with each call. Until the first, all times are zero.
  template <class Clock>
  void compare_clocks(Clock read_clock) {
    const Time stamp = board().alive.load();  // first, so that a delay can only add to its age
    if (stamp != Time()) std::atomic_ref(skew_).store(std::min(skew_, read_clock() - stamp));
  }

  // The entries posted since the last call, or none if the writer has lapped this reader.
  [[nodiscard]] std::vector<News> read_news();
  // The entries bequeathed since the last call.
  [[nodiscard]] std::vector<News> read_bequest();
  [[nodiscard]] std::optional<pset_member_info> describe(ProcessId process) const;
  [[nodiscard]] MemberRun describe_run(ProcessId process) const;

 private:
  explicit BoardReader(Mapping memory)
      : memory_(std::move(memory)), position_(board().written.load()) {}
  [[nodiscard]] const BoardLayout& board() const { return memory_.as<const BoardLayout>(); }
  [[nodiscard]] Time translate(Time time) const {
    const Duration skew = std::atomic_ref(skew_).load();
    return time == Time() || skew == Duration::max() ? Time() : time + skew;
  }

  Mapping memory_;
  uint64_t position_;
  uint64_t inherited_ = 0;  // bytes of the bequest
  // The reader's clock less the daemon's: the least age that a stamp has been seen to have.
  alignas(8) mutable Duration skew_ = Duration::max();
};

}  // namespace pset
