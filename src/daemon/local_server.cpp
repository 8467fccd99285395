#include "daemon/local_server.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <map>

#include "daemon/contest_watch.hpp"
#include "daemon/descriptor_budget.hpp"
#include "daemon/local_bells.hpp"
#include "daemon/local_connection.hpp"
#include "daemon/local_tethers.hpp"
#include "daemon/missed_end.hpp"
#include "desk/desk.hpp"
#include "local/board.hpp"
#include "local/boot.hpp"
#include "local/greeting.hpp"
#include "local/unix_socket.hpp"

namespace pset {

class LocalServer::Server {
 public:
  Server(uv_loop_t* loop, const std::filesystem::path& directory, Node& node, Descriptor listener,
         BoardWriter board, const std::optional<Identity>& identity)
      : loop_(loop),
        node_(node),
        desk_(node, kernel()),
        listener_(std::move(listener)),
        board_(std::move(board)),
        missed_end_(identity),
        tethers_(loop, directory, [this] { desk_.look_again(); }),
        contest_(tethers_.worker(), directory),
        inspector_(loop) {
    listen();
  }

  void replace_listener(Descriptor listener) {
    listening_.reset();
    listener_ = std::move(listener);
    listen();
  }

  void keep_strangers_waiting(bool waiting) { desk_.keep_strangers_waiting(waiting); }

  void watch_attaches(std::function<void(ProcessId, pid_t)> watcher) {
    on_attach_ = std::move(watcher);
  }

  void before_flush(Time now) {
    if (now >= pulses_checked_ + pulse_check_interval()) check_pulses(now);
    // Out of descriptors, the listener stays readable. It rests until the next check of pulses.
    if (std::exchange(exhausted_, false)) listening_.reset();
    for (const ConnectionId id : readable_) receive(now, id);
    desk_.before_flush(now);
    tethers_.tick(now);
    contest_.tick(now);
    if (missed_end_.look(now, node_, !connections_.empty())) desk_.tell_forsaken();
  }

  void after_flush(Time now, const Effects& effects) {
    DeskEffects out = desk_.after_flush(now, effects);
    show(effects, out.news);
    board_.stamp(now, node_.in_touch_until(now));
    board_.show(node_.lease());
    board_.show_contest(contest_.contested(), contest_.refusals());
    stamped_ = now;
    keep_from_lapping(effects, out.news);

    // A process that rang may have made room for more.
    std::vector<ConnectionId>& active = readable_;
    for (const DeskReply& reply : out.replies) {
      if (LocalConnection* connection = find(reply.to)) connection->post(reply.message);
      if (active.empty() || active.back() != reply.to) active.push_back(reply.to);
    }
    send_and_wake(active, out.wakes_all, std::move(out.woken));
    active.clear();
    // The farewell may come only in the last turn, and reading the log can take many.
    if (effects.farewell || node_.directory().ended()) bequeath();
  }

  [[nodiscard]] std::string take_refusal() { return std::exchange(refusal_, {}); }
  [[nodiscard]] Index last_read(ProcessId process) const { return desk_.last_read(process); }

  [[nodiscard]] Time deadline() const {
    const bool idle = connections_.empty() && listening_;
    return std::min(desk_.deadline(), idle ? kNever : stamped_ + stamp_interval());
  }

 private:
  [[nodiscard]] Duration stamp_interval() const {
    return BoardWriter::stamp_interval(node_.settings().node_timeout);
  }

  // It shrinks at once if the job begins with a short timeout.
  [[nodiscard]] Duration pulse_check_interval() const {
    return std::min(node_.settings().process_timeout / 32, stamp_interval());
  }

  void listen() {
    listening_.emplace(loop_, listener_.get(), [this] { accept(); });
  }

  void accept() {
    exhausted_ = connections_.size() >= DescriptorBudget::current().connections;
    if (exhausted_) return;
    Descriptor socket(::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket) {
      exhausted_ = errno == EMFILE || errno == ENFILE;
      return;
    }
    const ConnectionId id = last_connection_ = last_connection_.next();
    auto connection = bells_.join(id).and_then(
        [&](int bell) { return LocalConnection::accept(std::move(socket), board_.file(), bell); });
    if (!connection) return bells_.leave(id);
    (*connection)->watch(loop_, [this, id] { readable_.push_back(id); });
    connections_[id] = std::move(*connection);
  }

  void check_pulses(Time now) {
    pulses_checked_ = now;
    if (!listening_) listen();
    for (const auto& [id, connection] : connections_) {
      if (connection->take_pulse(now)) desk_.pulse(id);
      if (connection->silence(now) > node_.settings().process_timeout / 2) look_for_debugger(id);
    }
  }

  // The answer is at hand by the time that the desk asks. If it is not, there is no debugger.
  void look_for_debugger(ConnectionId id) {
    if (!inspected_.insert(id).second) return;
    inspector_.ask([peer = find(id)->peer()] { return is_traced(peer); },
                   [this, id](bool traced) {
                     inspected_.erase(id);
                     if (LocalConnection* connection = find(id)) connection->set_debugged(traced);
                   });
  }

  void receive(Time now, ConnectionId id) {
    LocalConnection* connection = find(id);
    if (!connection) return;
    const Result<> received = connection->receive([&](ToDesk message) {
      if (admit(id, message)) return desk_.receive(now, id, std::move(message));
      refusal_ = fmt::format(
          "this node's daemon serves all the OS processes that its limit of {} open files allows; "
          "raise its ulimit -n",
          DescriptorBudget::current().limit);
      connection->post(Farewell{PSET_SYSTEM_ERROR, refusal_});
      // The desk ignores a connection that it does not know.
      quota_.closed(id);
      desk_.closed(id);
    });
    if (!received) drop(id, received.error());
  }

  bool admit(ConnectionId id, const ToDesk& message) {
    const auto* hello = std::get_if<Hello>(&message);
    const auto* submit = std::get_if<Submit>(&message);
    if (std::holds_alternative<Claim>(message)) quota_.claim(id);
    if (!hello && !(submit && std::holds_alternative<Attach>(submit->request.action))) return true;
    if (!hello) contest_.note_attach();
    const auto seat = node_.self();
    const size_t live = seat ? node_.directory().processes().live_count_on(*seat) : 0;
    const DescriptorBudget budget = DescriptorBudget::current();
    // Counting them walks all of the node's processes.
    const bool roomy = quota_.has_member(id) || live + connections_.size() < budget.members;
    const size_t absent = roomy ? 0 : desk_.unclaimed();
    return hello ? quota_.greet(id, hello->job != JobId(), absent, budget)
                 : quota_.attach(id, absent, budget);
  }

  void show(const Effects& effects, const std::vector<News>& entries) {
    if (effects.restored) board_.record(effects.restored->live, node_.directory().processes());
    for (const Applied& applied : effects.applied) {
      for (const Change& change : applied.batch.changes)
        board_.record(change.attached, node_.directory().processes());
    }
    if (effects.restored) {
      // Last, since it has no contacts, and the directory has the entries after the snapshot too.
      board_.record(node_.directory().processes());
      board_.announce(effects.restored->index);
    }
    for (const News& news : entries) board_.post(news);
    if (!effects.applied.empty()) board_.announce(effects.applied.back().index);
    if (const std::optional<End>& end = node_.directory().ended()) board_.post_end(end->status);
    if (const auto& last = node_.directory().concluded()) board_.post_conclusion(last->status);
  }

  // A process that computes reads the board only twice a second. What does not fit there it must
  // fetch, and should have by the program's next check.
  void keep_from_lapping(const Effects& effects, const std::vector<News>& entries) {
    for (const News& news : entries) unsummoned_bytes_ += news.batch.size();
    if (!effects.restored && unsummoned_bytes_ < decltype(BoardLayout::news)::kCapacity / 2) return;
    unsummoned_bytes_ = 0;
    for (const auto& [id, connection] : connections_) connection->summon();
  }

  // A process that is stopped may wake when this daemon has gone, and no other will come. The
  // entries that it has missed may hold the outcome of its last meeting or change.
  void bequeath() {
    // One that is further behind may have connected since.
    const std::optional<Index> least = least_reached();
    if (least && (!bequeathed_from_ || least < bequeathed_from_))
      bequeathed_from_ = bequeathed_to_ = least;
    while (bequeathed_to_ && !bequest_is_full_ && *bequeathed_to_ < node_.applied()) {
      const Missed missed = desk_.missed_from(bequeathed_to_->next());
      if (missed.entries.empty()) return;
      bequest_is_full_ = !std::ranges::all_of(
          missed.entries, [&](const News& news) { return board_.bequeath(news); });
      bequeathed_to_ = missed.entries.back().index;
    }
  }

  [[nodiscard]] std::optional<Index> least_reached() const {
    std::optional<Index> least;
    for (const auto& [id, connection] : connections_) {
      const Index reached = connection->reached();
      if (reached != Index()) least = std::min(least.value_or(reached), reached);
    }
    return least;
  }

  void send_and_wake(const std::vector<ConnectionId>& active, bool wakes_all,
                     std::vector<ConnectionId> woken) {
    for (const ConnectionId id : active) {
      LocalConnection* connection = find(id);
      const Result<bool> wake = connection ? connection->send() : false;
      if (!wake) drop(id, wake.error());
      if (wake.value_or(false)) woken.push_back(id);
    }
    std::ranges::sort(woken);
    woken.erase(std::unique(woken.begin(), woken.end()), woken.end());
    // Ringing for all is cheaper than waking most one by one, but a follower must sleep on.
    const bool is_for_all = desk_.has_followers() ? woken.size() >= connections_.size()
                                                  : 2 * woken.size() > connections_.size();
    if ((wakes_all && !connections_.empty()) || is_for_all) return bells_.ring();
    for (const ConnectionId id : woken) {
      if (const LocalConnection* connection = find(id)) connection->wake();
    }
  }

  void drop(ConnectionId id, const Error& error) {
    if (error.status == PSET_BAD_ARGUMENT) connections_.at(id)->complain(error);
    quota_.closed(id);
    desk_.closed(id);  // it asks how far the connection has read
    connections_.erase(id);
    bells_.leave(id);
  }

  [[nodiscard]] Kernel kernel() {
    const auto is_debugged = [this](ConnectionId id) {
      const LocalConnection* connection = find(id);
      return connection && connection->debugged();
    };
    const auto tie = [this](RequestId attach, ConnectionId id) {
      if (const LocalConnection* connection = find(id)) tethers_.tie(attach, connection->tether());
    };
    const auto is_gone = [this](RequestId attach) { return tethers_.is_gone(attach); };
    const auto reached = [this](ConnectionId id) {
      const LocalConnection* connection = find(id);
      return connection ? connection->reached() : Index();
    };
    const auto lives_in = [this](ProcessId process, ConnectionId id) {
      if (const LocalConnection* connection = find(id)) on_attach_(process, connection->peer());
    };
    return {is_debugged, tie, is_gone, read_boot_id(), reached, lives_in};
  }

  [[nodiscard]] LocalConnection* find(ConnectionId id) const {
    const auto found = connections_.find(id);
    return found == connections_.end() ? nullptr : found->second.get();
  }

  uv_loop_t* loop_;
  Node& node_;
  Desk desk_;
  Descriptor listener_;
  BoardWriter board_;
  CommonBells bells_;
  MissedEnd missed_end_;
  LocalTethers tethers_;
  ContestWatch contest_;
  Worker inspector_;                  // reads /proc
  std::set<ConnectionId> inspected_;  // by it, just now
  std::optional<ReadWatch> listening_;
  std::map<ConnectionId, std::unique_ptr<LocalConnection>> connections_;
  std::vector<ConnectionId> readable_;
  ConnectionId last_connection_;
  Time pulses_checked_;
  Time stamped_;
  size_t unsummoned_bytes_ = 0;
  std::optional<Index> bequeathed_from_;
  std::optional<Index> bequeathed_to_;
  bool bequest_is_full_ = false;
  ConnectionQuota quota_;
  std::function<void(ProcessId, pid_t)> on_attach_ = [](ProcessId, pid_t) {};
  std::string refusal_;
  bool exhausted_ = false;
};

Result<std::unique_ptr<LocalServer>> LocalServer::open(uv_loop_t* loop,
                                                       const std::filesystem::path& directory,
                                                       Node& node,
                                                       const std::optional<Identity>& identity) {
  Result<BoardWriter> board = BoardWriter::create();
  if (!board) return tl::unexpected(board.error());
  Result<Descriptor> listener = listen_at(directory, kClientSocket);
  if (!listener) return tl::unexpected(listener.error());
  return std::make_unique<LocalServer>(std::make_unique<Server>(
      loop, directory, node, std::move(*listener), std::move(*board), identity));
}

LocalServer::LocalServer(std::unique_ptr<Server> server) : server_(std::move(server)) {}
LocalServer::~LocalServer() = default;

void LocalServer::listen(Descriptor listener) { server_->replace_listener(std::move(listener)); }

void LocalServer::before_flush(Time now) { server_->before_flush(now); }

void LocalServer::after_flush(Time now, const Effects& effects) {
  server_->after_flush(now, effects);
}

void LocalServer::keep_strangers_waiting(bool waiting) { server_->keep_strangers_waiting(waiting); }

void LocalServer::watch_attaches(std::function<void(ProcessId, pid_t)> watcher) {
  server_->watch_attaches(std::move(watcher));
}

std::string LocalServer::take_refusal() { return server_->take_refusal(); }

Index LocalServer::last_read(ProcessId process) const { return server_->last_read(process); }

Time LocalServer::deadline() const { return server_->deadline(); }

Memory LocalServer::hot_memory() const { return memory_of(*server_); }

}  // namespace pset
