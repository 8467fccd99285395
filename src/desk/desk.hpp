// The daemon's side of its processes, as a pure machine beside the Node. It carries their requests,
// arrivals and asks to the node, gives them again in each new spell, and reports their deaths.
//
// Give it any number of events. Then call before_flush(), Node::flush() and after_flush(), and do
// so again no later than deadline(). A new Node needs a new Desk, from its first flush on.
#pragma once

#include <map>
#include <optional>

#include "desk/followers.hpp"
#include "desk/meetings.hpp"
#include "desk/recent_recalls.hpp"
#include "desk/requests.hpp"
#include "desk/residents.hpp"
#include "local/attach_ids.hpp"
#include "node/node.hpp"

namespace pset {

struct DeskEffects {
  // For every welcomed client; show it before the replies. There is none until the first Welcome.
  std::vector<News> news;
  DeskReplies replies;
  // Once the news is shown, wake all clients, or else these. A reply wakes its client too.
  bool wakes_all = false;
  std::vector<ConnectionId> woken;
};

class Desk {
 public:
  explicit Desk(Node& node, Kernel kernel = {});

  // Any decodable message is safe. One that is out of turn is ignored.
  void receive(Time now, ConnectionId from, ToDesk message);
  // The connection's heartbeat counter has moved.
  void pulse(ConnectionId from) { residents_.pulse(from); }
  // Kernel::is_gone has a new answer.
  void look_again() { residents_.look_again(); }
  // While the node's log may be an earlier run's, only that run's own processes are served.
  void keep_strangers_waiting(bool waiting) { strangers_wait_ = waiting; }
  void tell_forsaken();
  // Its OS process is gone.
  void closed(ConnectionId connection);

  void before_flush(Time now);
  [[nodiscard]] DeskEffects after_flush(Time now, const Effects& effects);
  [[nodiscard]] Time deadline() const;

  // Some of the applied entries from `first` on; none if that one is not at hand yet.
  [[nodiscard]] Missed missed_from(Index first);
  [[nodiscard]] Index last_read(ProcessId process) const { return residents_.last_read(process); }
  // Whether some client has asked to be woken only for certain sets.
  [[nodiscard]] bool has_followers() const { return !followers_.empty(); }
  // How many of this node's live processes have yet to come back to this daemon.
  [[nodiscard]] size_t unclaimed() const { return residents_.unclaimed(); }

 private:
  struct Connection {
    Hello hello;
    bool welcomed = false;
    bool bidden_farewell = false;
    bool dismissed = false;  // and not even the entries before the farewell are to be fetched
    std::vector<Recall> recalls;
    std::optional<Index> fetch;
    std::vector<ProcessId> claims;  // made before the daemon knew its job
    // An ask for 'latest', made because the client knows of entries that this daemon lacks.
    Ticket doubt;

    // The last entry that the client knows to be committed, of those that it waits for.
    [[nodiscard]] Index needed() const { return fetch.value_or(hello.index); }
  };

  void serve(Time now, ConnectionId from, ToDesk message);
  // False if the entry is not at hand yet.
  [[nodiscard]] bool send_missed(ConnectionId to, Index first);
  void absorb(const Applied& applied);
  void restore(const Restored& restored);
  void choose_whom_to_wake(DeskEffects& out);
  void attend(ConnectionId id, Connection& connection);
  // Whether the job has gone on without an entry that the client knows; nothing if it is too soon
  // to say.
  [[nodiscard]] std::optional<bool> has_lost_commits(const Connection& connection);
  void dismiss(ConnectionId id, Farewell farewell);
  void answer_recalls(ConnectionId to, std::vector<Recall>& recalls);
  [[nodiscard]] Recalled look_up(const Recall& recall);
  void dismiss_all(const Error& reason);
  void tell_stuck();

  Node& node_;
  Residents residents_;
  DeskRequests requests_;
  DeskMeetings meetings_;
  Followers followers_;
  AttachIds attach_ids_;
  std::map<ConnectionId, Connection> connections_;
  std::set<ConnectionId> unattended_;  // those that wait for a Welcome, a recall or a fetch
  RecentRecalls recent_;
  DeskReplies replies_;
  std::string told_stuck_;
  std::optional<EndedJob> ended_job_;
  EntryMark mark_;                    // of the last applied entry
  std::pair<Index, size_t> alarmed_;  // the order() of the last alarm that was passed on
  Ticket confirmed_;                  // the last ask for 'latest' that has been answered
  bool strangers_wait_ = false;
  bool replayed_ = false;      // the node has once applied all that it held
  bool has_audience_ = false;  // some client has been welcomed
};

}  // namespace pset
