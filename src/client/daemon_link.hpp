// A Client joined to its daemon, its clock and its threads. All attachments of an OS process to
// one daemon share one link.
//
// Whichever thread calls in drives the client: it takes what the daemon has left in shared memory,
// and sends what the client has to say. The keeper's thread does so too: now and then, and at each
// of the daemon's bells while the client has to catch up or a long message is under way.
#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>

#include "client/client.hpp"
#include "client/endpoint.hpp"
#include "client/errands.hpp"
#include "client/last_entries.hpp"
#include "client/wakers.hpp"
#include "local/board.hpp"
#include "local/job_note.hpp"
#include "local/tether.hpp"

namespace pset {

// An attachment, and what may be read or written of it without the link's lock.
struct Member {
  AttachmentPointer attachment;
  std::atomic<bool> beaten = true;     // since the keeper last looked
  std::atomic<uint64_t> clear_at = 0;  // an index at which pset_check found nothing against it
  uint32_t blocked_calls = 0;          // under the lock
  Time attached_at{};                  // under the lock
};

// What a test found that had no answer: there can be none before something changes, or `due`.
struct LastTest {
  uint64_t changes = 0;
  Time due{};
};

// The node's lease, and what the OS process knew just after it had read that.
struct LeaseReading {
  Lease lease;
  View view;
  Index index;        // of the view
  bool last = false;  // the job has ended, and no entry before that is missing from the view
};

class DaemonLink {
 public:
  // `keeper_bell` calls for tend().
  DaemonLink(std::filesystem::path directory, uint64_t seed, int keeper_bell);
  ~DaemonLink();
  [[nodiscard]] Result<> open() { return wakers_.open(); }
  // In its place, for a link that takes over another's strays. They keep their descriptor.
  [[nodiscard]] Result<> open_successor(const std::shared_ptr<DaemonLink>& successor);
  [[nodiscard]] const std::filesystem::path& directory() const { return directory_; }

  // ---- For the program ----
  void attach(Member& member, AttachOptions options);
  void detach(Member& member);
  // A stray began to attach when this link's job was dead already, and the next job's daemon has
  // refused the link. If the member is one, it can attach to a new link after this.
  [[nodiscard]] bool release_if_stray(Member& member);
  void follow(const Member& member, const std::string& name);
  [[nodiscard]] ProcessId id_of(const Member& member);
  [[nodiscard]] Attachment::State state_of(const Member& member);
  // 0 until the daemon has been heard.
  [[nodiscard]] JobId job() const { return JobId(job_.load()); }

  [[nodiscard]] CallId start(const Member& member, Call call, int64_t timeout_ms);
  // A program tests all of its calls whenever one may have finished. With `last`, which it keeps
  // for this call, the others cost it next to nothing.
  [[nodiscard]] std::optional<Answer> test(CallId id, LastTest& last);
  [[nodiscard]] Answer finish(Member& member, CallId id);
  // As start() and finish(), but wakes nobody else.
  [[nodiscard]] Answer run(Member& member, Call call, int64_t timeout_ms);
  void cancel(CallId id);
  void note_blocking(CallId id);
  void take_back(const Member& member, Visit met);

  // Null if it takes a LookupCall.
  [[nodiscard]] SetPointer look_up_current(const Member& member, std::string_view name,
                                           Version version);
  // `current_at` remembers an index at which the set was current.
  [[nodiscard]] pset_state check(Member& member, const SetName& set,
                                 std::atomic<uint64_t>& current_at, bool may_wait);
  // Whether the log has not grown since check() found both the set and the member in order, and no
  // alarm stands. This takes no lock.
  [[nodiscard]] bool is_still_unchanged(const Member& member,
                                        const std::atomic<uint64_t>& current_at) const {
    if (!serving_.load(std::memory_order_acquire)) return false;
    const uint64_t index = board_->applied().value;
    return index == member.clear_at.load() && index == current_at.load() &&
           index != board_->alarmed().value && index != inherited_alarm_.load() &&
           read_clock(CLOCK_MONOTONIC_COARSE) < board_->in_touch_until();
  }
  // Whether what ends this version, committed or foretold, is anything but a renewal.
  [[nodiscard]] bool is_overtaken(const SetName& set);
  [[nodiscard]] LeaseReading read_lease();
  // As Client's.
  [[nodiscard]] std::vector<Change> take_changes() {
    const Lock lock(mutex_);
    return client_.take_changes();
  }
  [[nodiscard]] MemberRun describe_run(ProcessId process);
  [[nodiscard]] int descriptor();
  void acknowledge();

  // ---- For the keeper ----
  // Connects, notices a lost daemon, and shows signs of life. `poller` watches the socket under
  // this link's address, at times the daemon's bells too, and must outlive the link. `signalled`
  // says that it fired. Returns when to call again.
  [[nodiscard]] Time tend(Poller& poller, Errands& errands, bool signalled);
  // Whether new attachments should get a new link.
  [[nodiscard]] bool is_spent();
  [[nodiscard]] bool has_strays();
  [[nodiscard]] bool is_ended_by_program();
  // As far as the last daemon has known it. An end with 0 comes before that is settled.
  [[nodiscard]] std::optional<int32_t> final_status();
  // In the child of a fork, where no lock can be taken.
  void disown();
  [[nodiscard]] bool is_disowned() const { return disowned_; }

 private:
  using Lock = std::unique_lock<std::mutex>;

  // link.cpp
  [[nodiscard]] CallId begin(Time now, const Member& member, Call call, int64_t timeout_ms);
  [[nodiscard]] Answer await(Lock& lock, Member& member, CallId id);
  [[nodiscard]] bool is_waking(Time now, const Member& member, const SetName& set);
  [[nodiscard]] Duration longest_waking() const { return 2 * client_.session().node_timeout; }
  [[nodiscard]] bool was_dead_at(Time time) const;
  void reset_timer(Time now);
  [[nodiscard]] bool is_up_to_date() const;
  void catch_up();
  void read_board();
  void read_mailbox(Time now);
  void take_in(Time now);
  void give_out(Time now);
  [[nodiscard]] Result<> adopt_board();
  void fail_for_good(const Error& error);
  void call_keeper();

  // link_upkeep.cpp
  void connect(Time now, Poller& poller);
  void reconnect(Time now, Poller& poller, Errands& errands);
  [[nodiscard]] bool adopt(Time now, Poller& poller, Result<Descriptor> socket);
  void take_notes(Time now);
  [[nodiscard]] bool has_errand_to_take() const;
  void greet(Time now, Poller& poller);
  void disconnect(Time now, Poller& poller, const Error& error);
  [[nodiscard]] bool is_in_transit() const;
  void follow_bells(Poller& poller);
  void leave_bells();
  void await_next_run(Time now, Poller& poller);
  void note_admission(const Client::Admission& admission);
  void watch_for_second_job(Time now);
  void doubt_silent_daemon(Time now, Errands& errands);
  void show_life(Time now);
  void notice_sleep(Time now);
  [[nodiscard]] Duration beat_interval() const;
  [[nodiscard]] Duration longest_usual_gap() const { return beat_interval() * 3 / 2; }

  const std::filesystem::path directory_;
  const JobClaim claim_ = JobClaim::from_environment();
  const int keeper_bell_;
  std::atomic<bool> serving_ = false;  // board_ is that of a daemon that has welcomed the client
  std::atomic<uint64_t> job_ = 0;
  std::atomic<uint64_t> inherited_alarm_ = 0;  // as the board's alarmed(), of an earlier daemon
  bool disowned_ = false;

  std::mutex mutex_;  // guards the rest
  Client client_;
  Intent intent_ = Intent::kLook;  // while it has had only observers
  Wakers wakers_;
  Tether tether_;                     // only the keeper changes it
  std::optional<Endpoint> endpoint_;  // only the keeper makes and ends it
  std::optional<BoardReader> board_;  // outlives its daemon, so that pset_describe still works
  MemberInfos from_log_;              // those who came after the board's daemon had gone
  std::set<Member*> manual_;          // those with a manual heartbeat
  Poller* following_ = nullptr;       // the keeper's, while it hears the daemon's bells
  uint64_t changes_ = 0;              // of the client, by which a call may have finished
  std::weak_ptr<DaemonLink> successor_;
  Time last_attach_;
  Time tend_at_;
  Time beaten_;
  Time woke_at_;  // from the last suspension of this OS process
  Time connect_at_;
  Time successor_due_ = kNever;              // see await_next_run()
  Time doubted_until_ = kNever;              // see watch_for_second_job()
  std::optional<uint32_t> refusals_before_;  // only if another process had attached with its rank
  Time welcome_due_ = kNever;                // see doubt_silent_daemon()
  Duration connect_gap_{};
  // The errands of a link that has been in its job.
  std::future<Result<Descriptor>> connection_;
  std::future<Tether> fastening_;  // it has the tether's files meanwhile
  std::future<std::optional<int32_t>> end_note_;
  std::future<Result<>> job_note_;
  uint64_t forks_ = 0;  // before connection_ began
  Time greet_at_;       // even if the tether is still loose
};

}  // namespace pset
