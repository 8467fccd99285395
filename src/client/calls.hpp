// The calls of pset.h that can wait, as the Client takes them, and their answers.
#pragma once

#include <set>
#include <string>
#include <variant>

#include "client/attendance.hpp"
#include "client/marks.hpp"
#include "client/retries.hpp"

namespace pset {

struct AttachOptions {
  Label label;
  std::string contact;
  pset_role role = PSET_ROLE_LAYOUT;
  bool manual_heartbeat = false;
  Family family;
};

// One attachment's state. Only its Client changes it.
struct Attachment {
  enum class State : uint8_t { kOutside, kObserving, kIn, kLeft, kEvicted, kClosed };

  AttachOptions options;
  State state = State::kOutside;
  ProcessId id;
  Cause cause = Cause::kCrashed;  // of its eviction
  bool dismissed = false;         // the daemon has said that it is out, though no entry has
  bool unaware = false;  // it has rejoined, and no call has said so or given a set with the new id
  Marks marks;
  Attendance attendance;
  SubmissionPointer joining;  // until a call has said OK, or the program acts under its new id
  SubmissionPointer leaving;
  Retries retries;
  std::set<std::string> followed;  // by pset_follow
  std::set<std::string> chosen;    // the names on which pset_rebuild_any was the last call to meet
  bool checks = false;             // it has called pset_check
  bool told = false;               // the last one said PSET_STATE_CHANGED
  Epoch sought;          // the newest that it has been given by a call that was not casual
  uint64_t promise = 0;  // the last that a check has made it: see Forewarning
  Duration away{};       // see Absentees
  Duration unheard{};    // since its last manual heartbeat
  int64_t order = 0;     // of the values that it brings to meetings: see take_least()

  [[nodiscard]] bool relies_on_checks() const { return checks && !told; }
  // Whether a rejoin has taken effect, of which no call has told.
  [[nodiscard]] bool has_rejoined_untold() const {
    return state == State::kIn && joining && joining->has_succeeded();
  }
  void note_sought(Epoch epoch) { sought = std::max(sought, epoch); }
};
using AttachmentPointer = std::shared_ptr<Attachment>;

// Attaches for the first time, or else rejoins as a spare.
struct JoinCall {
  bool daemon_has_gone = false;  // though the client has yet to be told so
};
struct LeaveCall {};
struct EndCall {
  End end;
};
struct LatestCall {};
struct LookupCall {
  SetName set;
  bool history = false;
};
struct WaitCall {
  bool in_full = false;  // the views that came before the job's end are still given
};
struct MeetCall {
  SetName set;
  int64_t value = PSET_NO_VALUE;
};
struct RebuildCall {
  std::string name;
  int64_t value = PSET_NO_VALUE;
  Version newer_than;
  // As in pset_rebuild_any. The client then fills `name` in, for as long as some set has the
  // caller.
  std::optional<std::string> prefix;
  bool has_met = false;  // with a prefix: only a set that has met before will do
  Epoch searched;        // no set from up to this epoch has the caller
};
struct OfferCall {
  std::string name;
};
struct CommitCall {
  Keep keep;
};
struct SurrenderCall {
  Surrender surrender;
};
// To try the same change again, pass the same submission from the same attachment.
struct PublishCall {
  SubmissionPointer submission;
};
using Call = std::variant<JoinCall, LeaveCall, EndCall, LatestCall, LookupCall, WaitCall, MeetCall,
                          RebuildCall, PublishCall, CommitCall, OfferCall, SurrenderCall>;
using CallId = Tagged<struct CallTag, uint64_t>;

// As pset_result, with the status.
struct Answer {
  pset_status status = PSET_OK;
  std::string message;
  ViewPointer view;
  SetPointer set;
  bool history = false;
  int64_t value = PSET_NO_VALUE;
  uint64_t meeting = 0;
  uint64_t skipped = 0;
  Past past;
};

template <class... Arguments>
[[nodiscard]] Answer refusal(pset_status status, fmt::format_string<Arguments...> text,
                             Arguments&&... arguments) {
  return {status, fmt::format(text, std::forward<Arguments>(arguments)...)};
}

// A call under way.
struct OpenCall {
  AttachmentPointer attachment;
  Call call;
  Time started;
  Time deadline;
  ProcessId caller;                 // the attachment's id at the start
  std::optional<Answer> immediate;  // its fate, if that was clear at the start
  SubmissionPointer submission;
  SubmissionPointer earlier;  // a commit that took effect, and that `submission` makes again
  uint64_t ask = 0;           // a commit has one only if it repeats an earlier call's request
  uint64_t recall = 0;
  const std::string* meeting_name = nullptr;  // into `call`, if it waits for a meeting
  // It waits for no version, and its caller, who checks, has not been told of one. If it gives a
  // new version, that is chance, and no sign that the caller would not stop on an alarm.
  bool casual = false;
  bool blocking = false;  // its caller sleeps until the answer
  bool deferred = false;  // its next step waits for the client to catch up

  // Whether it waits for what other processes do, and so for any length of time.
  [[nodiscard]] bool is_patient() const {
    return std::holds_alternative<WaitCall>(call) || std::holds_alternative<MeetCall>(call) ||
           std::holds_alternative<RebuildCall>(call);
  }
  // Whether Retries keeps its request.
  [[nodiscard]] bool is_retried() const {
    return submission &&
           (std::holds_alternative<CommitCall>(call) || std::holds_alternative<EndCall>(call));
  }
  [[nodiscard]] bool meets(const Attachment& member, const std::string& name) const {
    return attachment.get() == &member && meeting_name && *meeting_name == name;
  }
};

}  // namespace pset
