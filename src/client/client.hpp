// libpset as a pure machine: all attachments of one OS process to one daemon. It has no socket,
// clock, thread or global randomness, so the library and the simulator run the same code.
//
// After any events or calls, send what flush() returns to the Desk. Flush again by deadline().
#pragma once

#include <functional>
#include <map>
#include <set>
#include <utility>

#include "client/absentees.hpp"
#include "client/early_news.hpp"
#include "client/interest.hpp"
#include "client/session.hpp"
#include "directory/gatherings.hpp"

namespace pset {

class Client {
 public:
  // `seed` must be random: request ids come from it. `cpu_time` is that of the OS process.
  explicit Client(
      uint64_t seed, std::function<Duration()> cpu_time = [] { return Duration(); })
      : submissions_(seed), cpu_time_(std::move(cpu_time)) {}

  // ---- From the daemon ----
  void connected(TetherId tether = {}, BootId boot = {}, JobId meant = {});
  void disconnected(Time now, std::string reason);
  void receive(Time now, ToClient message);
  // The entry stream. Entries may be left out or repeated; all are ignored before the Welcome.
  void learn(const News& news);
  // The next entry that the log has kept. It needs no daemon.
  void apply(const News& news);
  // Whether it has been bidden farewell, and lacks some of the entries before that.
  [[nodiscard]] bool is_parting() const { return farewell_ && !session_.closed; }
  // The daemon had applied `index`, and was running at `alive`. Tell it after the entries, and
  // about ten times a second or before each poll.
  void observe(Index index, Time alive);
  // The daemon can be taken to hear a majority until then; zero if it can't say yet. Tell it after
  // observe().
  void observe_touch(Time until);
  // This OS process has not run for `length`, so it has not looked for a daemon either.
  void note_sleep(Time now, Duration length);
  // No further answer can come. Waiting calls return this error.
  void shut(Answer reason);

  // ---- From the program ----
  // The attachment's first call must be a JoinCall.
  [[nodiscard]] static AttachmentPointer open(AttachOptions options);
  void close(const AttachmentPointer& attachment);
  // As pset_follow.
  void follow(Attachment& attachment, const std::string& name);
  // Says how much longer an attachment with a manual heartbeat has gone without one; 0 if it beat.
  void note_silence(Attachment& attachment, Duration elapsed);

  [[nodiscard]] CallId start(Time now, AttachmentPointer attachment, Call call, Time deadline);
  // The call's answer, which counts as given now and ends the call; or nothing yet.
  [[nodiscard]] std::optional<Answer> poll(Time now, CallId id);
  void cancel(CallId id);
  void note_blocking(CallId id) { calls_.at(id).blocking = true; }
  // As pset_give_back.
  void take_back(Attachment& attachment, Visit met);
  // A lookup of a current version in one step; null if it needs a LookupCall.
  [[nodiscard]] SetPointer look_up_current(Attachment& attachment, std::string_view name,
                                           Version version);
  // What the replica and any alarm say of the set; PSET_STATE_OUT_OF_TOUCH whenever it may lack
  // entries.
  [[nodiscard]] pset_state check(const Attachment& attachment, const SetName& set) const;
  // As pset_check. An attachment that is told it is out of touch may stop work where its peers go
  // on, so its next rebuild asks for a new version, which stops them too.
  [[nodiscard]] pset_state advise(Time now, Attachment& attachment, const SetName& set);

  [[nodiscard]] std::vector<ToDesk> flush(Time now);
  [[nodiscard]] Time deadline() const;

  // ---- When to poll, other than after hearing from the daemon ----
  [[nodiscard]] bool is_ready(Time now, CallId id) const;
  // When the call gives up if nothing more is heard.
  [[nodiscard]] Time give_up_time(CallId id) const;
  // The first such time of any call that is later than `after`.
  [[nodiscard]] Time next_give_up_time(Time after) const;
  // Whether a check has named a set for the first time since the last flush.
  [[nodiscard]] bool has_new_interest() const { return interest_.has_changed(); }
  // Whether, since this was last asked, one call's end may have let another finish.
  [[nodiscard]] bool take_stirred() { return std::exchange(stirred_, false); }

  // The changes since the last call, as far as processes are told them. None are kept before the
  // first call.
  [[nodiscard]] std::vector<Change> take_changes() {
    return std::exchange(changes_, std::vector<Change>()).value_or(std::vector<Change>());
  }

  struct Admission {
    ProcessId process;
    std::optional<uint32_t> refused_rank;  // of the layout: it asked for that, and is a spare
  };
  // The attaches and rejoins that have taken effect since the last call.
  [[nodiscard]] std::vector<Admission> take_admissions() { return std::exchange(admissions_, {}); }

  [[nodiscard]] const Session& session() const { return session_; }

 private:
  // What the daemon's word is worth once the replica has all that the daemon had when it gave it.
  struct LateTouch {
    Index index;
    Time until;
  };

  // client.cpp
  void welcome(Time now, Welcome welcome);
  void take_attach_id(RequestId id);
  void farewell(Farewell farewell);
  void part();
  void apply_changes(const News& news);
  void apply(const Change& change);
  void admit(const Attached& attached);
  void depart(const Departed& departed);
  void send(ToDesk message);

  // client_alarms.cpp
  void hear(const News& alarm);
  void settle_alarm();
  void hurry();
  [[nodiscard]] bool is_concerned(const Attachment& attachment) const;
  [[nodiscard]] bool needs_foretold(const OpenCall& open) const;
  [[nodiscard]] Time hold_requests_until() const;
  void arrive_early(Time now, Attachment& attachment, const Set& doomed, const RebuildCall& call);
  void keep_promises();

  // client_offers.cpp
  [[nodiscard]] Answer begin_offer(Attachment& attachment, const std::string& name);
  void send_offer(const Attachment& attachment);
  // Why the call can't meet on this name, if its attachment's offer is in the way.
  [[nodiscard]] static std::optional<Answer> check_against_offer(const OpenCall& open,
                                                                 const std::string& name);

  // client_spares.cpp
  void choose_set(OpenCall& open, RebuildCall& call);

  // client_vigils.cpp
  void send_vigils(Time now);

  // client_calls.cpp
  void begin(OpenCall& open);
  void begin_join(OpenCall& open);
  void begin_leave(OpenCall& open);
  void begin_meeting(OpenCall& open, const std::string& name);
  void pursue(OpenCall& open, const SubmissionPointer& submission);
  void retry(OpenCall& open, const Submission::Action& action);
  void follow_up(Time now, OpenCall& open);
  void let_go(OpenCall& open, bool told_outcome);
  void advance(Time now, OpenCall& open);
  void advance_lookup(OpenCall& open, const SetName& set);
  void advance_rebuild(Time now, OpenCall& open, const RebuildCall& call);
  void arrive(Time now, Attachment& attachment, const Set& set, int64_t value);
  void visit(Time now, Attachment& attachment, Visit visit);
  void renew(const SetName& set);
  void give(Attachment& attachment, const Answer& answer);
  void end_call(CallId id, pset_status status);
  [[nodiscard]] bool owes_arrival(const OpenCall& open) const;
  void make_owed_arrivals(Time now);

  Session session_;
  Submissions submissions_;
  std::function<Duration()> cpu_time_;
  Gatherings gatherings_;
  Absentees absentees_;
  Interest interest_;
  std::map<CallId, OpenCall> calls_;
  // Calls that gave up before they could arrive at their meetings. Their arrivals stand too.
  std::map<CallId, OpenCall> owed_arrivals_;
  CallId last_call_;
  std::map<ProcessId, AttachmentPointer> members_;  // the attachments that are in the job
  std::set<ProcessId> member_ids_;
  std::map<RequestId, AttachmentPointer> joining_;
  std::vector<AttachmentPointer> early_observers_;  // they wait for the first Welcome
  std::set<ProcessId> released_;                    // closed, though the log has them live
  std::set<SetName> renewals_;                      // asked of this daemon
  std::vector<ToDesk> outbox_;
  std::optional<std::vector<Change>> changes_;
  EarlyNews early_;
  std::optional<News> untimely_alarm_;
  std::optional<LateTouch> late_touch_;
  std::optional<Farewell> farewell_;
  Index hurried_;             // the last entry that it has asked for
  Time held_until_ = kNever;  // asks and publishes, if the last flush kept them back
  Time vigils_due_;
  Duration cpu_at_last_vigil_{};
  bool fetching_ = false;
  bool moved_ = false;     // open calls may have a next step to take
  bool deferred_ = false;  // one of them waits for the client to catch up
  std::vector<Admission> admissions_;
  bool stirred_ = false;
};

}  // namespace pset
