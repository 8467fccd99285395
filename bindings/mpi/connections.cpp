#include "connections.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <unordered_map>
#include <unordered_set>
#include <utility>
#include <vector>

#include "deadline.hpp"
#include "internals.hpp"

extern "C" int mca_btl_tcp_free(void* transport, void* fragment);
extern "C" int ompi_errhandler_proc_failed_internal(void* process, int cause, bool tell_others);

namespace pset::mpi {
namespace {

// Fewer unanswered tries in a row may be mere packet loss.
constexpr int kSilentTries = 4;
constexpr Timeout kTimeToAnswer{1000};
constexpr Timeout kSurveyInterval{500};  // each costs a system call for every connection
constexpr uint8_t kPutOrGetTag = 0x10;   // MCA_BTL_BASE_TAG_RDMA

// Open MPI's mca_btl_tcp_endpoint_t, after its list item.
struct Connection {
  static constexpr int kAwaitsGreeting = 1;  // a `state`
  static constexpr int kFailed = 3;
  static constexpr int kConnected = 4;

  void* transport;
  void* tcp_peer;
  void* address;
  int socket;
  int next_socket;
  char* cache;
  char* cache_position;
  size_t cache_length;
  void* fragment_out;
  void* fragment_in;
  int state;
};

// The start of Open MPI's mca_btl_tcp_frag_t, after its list item.
struct Fragment {
  using Callback = void (*)(void* transport, void* endpoint, void* fragment, int status);
  static constexpr uint32_t kFreedByTransport = 2;  // one of the `flags`

  void* registration;
  void* payload;
  void* segments;
  size_t segment_count;
  Callback on_sent;
  void* callback_data;
  void* context;
  uint32_t flags;
};

struct Doubt {
  int tries = 0;  // that were unanswered at the meeting
  Clock::time_point broken_at = Clock::time_point::max();
};

struct Silence {
  int tries = 0;  // as last seen
  Clock::time_point since;
};

std::mutex mutex;
auto& silences = lasting<std::unordered_map<Connection*, Silence>>();
Clock::time_point next_survey;
auto& doubts = lasting<std::unordered_map<Connection*, Doubt>>();
auto& by_rank = lasting<std::unordered_map<int, std::vector<Connection*>>>();
auto& closing = lasting<std::unordered_multiset<Connection*>>();  // `socket` may be another's
auto& disconnected = lasting<std::vector<Connection*>>();
auto& of_failed_ranks = lasting<std::unordered_set<Connection*>>();
std::atomic<uint64_t> fragments_in = 0;
std::atomic<void (*)()> fragment_hook = +[] {};
std::atomic<Fragment::Callback> queue_next_part = nullptr;  // Open MPI's, of a put or get
thread_local const void* last_closed = nullptr;
thread_local const void* sending_to = nullptr;  // an endpoint
thread_local bool is_writing = false;

Peer peer_of(void* tcp_peer) { return Peer(after_list_item<void*>(tcp_peer)); }

// After a reset or a timeout, but not after the peer's plain close.
bool is_broken(int socket) {
  sockaddr_storage address{};
  socklen_t size = sizeof address;
  return ::getpeername(socket, reinterpret_cast<sockaddr*>(&address), &size) != 0;
}

tcp_info state_of(Connection* connection) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (connection->socket >= 0 && !closing.contains(connection))
    ::getsockopt(connection->socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

// Of TCP, to send data or to probe a closed window. Any answer sets it back to 0.
int unanswered_tries(Connection* connection) {
  const tcp_info info = state_of(connection);
  return std::max(info.tcpi_retransmits, info.tcpi_probes);
}

// A connection that fails calls this under its own lock. Open MPI would then wait for the lock of
// the queue of parts, under which a polling thread may be waiting for the connection's.
void continue_unless_failed(void* transport, void* endpoint, void* fragment, int status) {
  if (status == MPI_SUCCESS) {
    queue_next_part.load()(transport, endpoint, fragment, status);
  } else {
    after_list_item<Fragment>(fragment).flags |= Fragment::kFreedByTransport;
  }
}

}  // namespace

uint64_t fragments_received() { return fragments_in; }

void call_after_each_fragment(void (*hook)()) { fragment_hook = hook; }

void doubt_silent_connections(const std::vector<int>& members) {
  const std::scoped_lock lock(mutex);
  for (const auto& [rank, connections] : by_rank) {
    for (Connection* connection : connections) {
      const int tries = unanswered_tries(connection);
      if (tries >= kSilentTries && std::ranges::count(members, rank) > 0)
        doubts.try_emplace(connection, Doubt{tries});
    }
  }
}

void doubt_mute_connections(Clock::time_point excused_until, Timeout limit) {
  const std::scoped_lock lock(mutex);
  const Clock::time_point now = Clock::now();
  if (now < next_survey) return;
  next_survey = now + kSurveyInterval;
  const auto earlier = std::exchange(silences, {});
  for (const auto& [rank, connections] : by_rank) {
    for (Connection* connection : connections) {
      const int tries = unanswered_tries(connection);
      if (tries == 0) continue;
      const auto last = earlier.find(connection);
      const bool goes_on = last != earlier.end() && last->second.tries <= tries;
      const Clock::time_point since = std::max(goes_on ? last->second.since : now, excused_until);
      silences[connection] = {tries, since};
      if (tries >= kSilentTries && now - since >= limit)
        doubts.try_emplace(connection, Doubt{tries});
    }
  }
}

void break_connections_silent_after(Clock::time_point in_touch_since,
                                    Clock::time_point excused_until) {
  const std::scoped_lock lock(mutex);
  const Clock::time_point now = Clock::now();
  for (const auto& [rank, connections] : by_rank) {
    for (Connection* connection : connections) {
      if (unanswered_tries(connection) < kSilentTries) continue;
      const tcp_info info = state_of(connection);
      const Clock::time_point answered = now - Timeout(info.tcpi_last_ack_recv);
      const Clock::time_point tried = now - Timeout(info.tcpi_last_data_sent);
      const bool has_failed_since = tried > excused_until && now - tried >= kTimeToAnswer;
      if (answered > in_touch_since && (answered > excused_until || has_failed_since))
        doubts[connection] = {kSilentTries - 1, now};
    }
  }
}

void fail_silent_connections() {
  std::vector<void*> peers;
  std::unique_lock lock(mutex);
  const Clock::time_point now = Clock::now();
  for (auto next = doubts.begin(); next != doubts.end();) {
    auto& [connection, doubt] = *next;
    const int tries = unanswered_tries(connection);
    if (tries > doubt.tries) doubt.broken_at = std::min(doubt.broken_at, now + kTimeToAnswer);
    const bool is_broken = tries > doubt.tries && now >= doubt.broken_at;
    if (is_broken) peers.push_back(after_list_item<void*>(connection->tcp_peer));
    next = is_broken || tries < doubt.tries ? doubts.erase(next) : std::next(next);
  }
  lock.unlock();
  for (void* peer : peers) ompi_errhandler_proc_failed_internal(peer, kUnreachable, false);
}

// Open MPI closes the socket at its next poll.
void disconnect(int rank) {
  const std::scoped_lock lock(mutex);
  const auto found = by_rank.extract(rank);
  if (!found) return;
  for (Connection* connection : found.mapped()) {
    disconnected.push_back(connection);
    of_failed_ranks.insert(connection);
    if (connection->socket < 0 || closing.contains(connection)) continue;
    const linger drop_unsent{.l_onoff = 1, .l_linger = 0};
    ::setsockopt(connection->socket, SOL_SOCKET, SO_LINGER, &drop_unsent, sizeof drop_unsent);
    ::shutdown(connection->socket, SHUT_RDWR);
  }
}

bool is_closed_for_good(void* endpoint) {
  Connection* const connection = &after_list_item<Connection>(endpoint);
  const std::scoped_lock lock(mutex);
  return of_failed_ranks.contains(connection) && connection->socket < 0 &&
         !closing.contains(connection);
}

void free_closed_connections() {
  const std::scoped_lock lock(mutex);
  std::erase_if(disconnected, [](Connection* connection) {
    if (connection->socket >= 0 || closing.contains(connection)) return false;
    for (void** place : {&connection->fragment_in, &connection->fragment_out}) {
      if (void* fragment = std::exchange(*place, nullptr))
        mca_btl_tcp_free(connection->transport, fragment);
    }
    return true;
  });
}

}  // namespace pset::mpi

using namespace pset::mpi;

#pragma GCC visibility push(default)
extern "C" {

// Open MPI is about to use a peer for the first time.
int mca_btl_tcp_proc_insert(void* tcp_peer, void* endpoint) {
  static const auto insert = original(mca_btl_tcp_proc_insert, __func__);
  const int error = insert(tcp_peer, endpoint);
  if (error != MPI_SUCCESS) return error;
  const std::scoped_lock lock(mutex);
  by_rank[peer_of(tcp_peer).rank()].push_back(&after_list_item<Connection>(endpoint));
  return error;
}

// Open MPI frees the connection to a peer with which it shares memory. Left in our list, it would
// make that peer's death shut the socket of whichever connection has its address by then.
int mca_btl_tcp_proc_remove(void* tcp_peer, void* endpoint) {
  static const auto remove = original(mca_btl_tcp_proc_remove, __func__);
  if (tcp_peer != nullptr) {
    Connection* const connection = &after_list_item<Connection>(endpoint);
    const std::scoped_lock lock(mutex);
    std::erase(by_rank[peer_of(tcp_peer).rank()], connection);
    std::erase(disconnected, connection);
    doubts.erase(connection);
    of_failed_ranks.erase(connection);
  }
  return remove(tcp_peer, endpoint);
}

void mca_btl_tcp_proc_accept(void* tcp_peer, sockaddr* address, int socket) {
  static const auto accept = original(mca_btl_tcp_proc_accept, __func__);
  if (peer_of(tcp_peer).is_alive()) {
    accept(tcp_peer, address, socket);
  } else {
    ::close(socket);
  }
}

int mca_btl_tcp_send(void* transport, void* endpoint, void* fragment, uint8_t tag) {
  static const auto send = original(mca_btl_tcp_send, __func__);
  auto& on_sent = after_list_item<Fragment>(fragment).on_sent;
  // All parts of a transfer go in the same fragment.
  if (tag == kPutOrGetTag && on_sent != continue_unless_failed)
    queue_next_part = std::exchange(on_sent, continue_unless_failed);
  return send(transport, endpoint, fragment, tag);
}

int mca_btl_tcp_endpoint_send(void* endpoint, void* fragment) {
  static const auto send = original(mca_btl_tcp_endpoint_send, __func__);
  if (!peer_of(after_list_item<Connection>(endpoint).tcp_peer).is_alive()) return kUnreachable;
  // A window's reply has no callback, and a connection that fails calls those of all in its queue.
  if (auto& on_sent = after_list_item<Fragment>(fragment).on_sent; on_sent == nullptr)
    on_sent = [](void*, void*, void*, int) {};
  last_closed = nullptr;
  const void* const outer = std::exchange(sending_to, endpoint);
  const int outcome = send(endpoint, fragment);
  sending_to = outer;
  // If connect() fails at once, the close has already failed the fragment's request, and freed the
  // fragment. At an error the caller would free it again.
  return outcome < 0 && last_closed == endpoint ? MPI_SUCCESS : outcome;
}

bool mca_btl_tcp_frag_send(void* fragment, int socket) {
  static const auto write = original(mca_btl_tcp_frag_send, __func__);
  is_writing = true;
  const bool is_whole = write(fragment, socket);
  is_writing = false;
  return is_whole;
}

bool mca_btl_tcp_frag_recv(void* fragment, int socket) {
  static const auto read = original(mca_btl_tcp_frag_recv, __func__);
  const bool is_whole = read(fragment, socket);
  if (!is_whole) return false;
  ++fragments_in;
  fragment_hook.load()();
  return true;
}

void mca_btl_tcp_endpoint_close(void* endpoint) {
  static const auto close = original(mca_btl_tcp_endpoint_close, __func__);
  Connection* const connection = &after_list_item<Connection>(endpoint);
  // A sender holds the connection's lock. The close would wait for a polling thread that has found
  // the same error and waits for that lock. So the fragment is queued, and the next poll closes.
  if (std::exchange(is_writing, false) && sending_to == endpoint) {
    connection->state = Connection::kConnected;
    return;
  }
  std::unique_lock lock(mutex);
  closing.insert(connection);
  lock.unlock();
  // Open MPI would take it for the loser of two calls that have crossed, and wait for the winner.
  if (connection->state == Connection::kAwaitsGreeting && is_broken(connection->socket))
    connection->state = Connection::kFailed;
  close(endpoint);
  last_closed = endpoint;
  lock.lock();
  closing.erase(closing.find(connection));
}

}  // extern "C"
#pragma GCC visibility pop
