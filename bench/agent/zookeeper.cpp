// The store on ZooKeeper. An event carries a path but no data, so each notice also becomes the
// name of a node under a recursive watch: that saves every subscriber a read.
#include <deque>
#include <thread>

#include "agent/jute.hpp"
#include "agent/store.hpp"

namespace pset::bench {
namespace {

using jute::Reader;
using jute::record;

constexpr std::string_view kNotices = "/notices";
constexpr std::string_view kLatest = "/latest";
constexpr std::string_view kArrivals = "/arrivals";
constexpr std::string_view kLease = "lease";  // under kNotices

constexpr int32_t kCreate = 1, kExists = 3, kGetData = 4, kSetData = 5, kSync = 9, kPing = 11,
                  kMulti = 14, kAddWatch = 106;
constexpr int32_t kEphemeral = 1;
constexpr int32_t kNodeDeleted = 2;
constexpr int32_t kNoNode = -101;
constexpr int32_t kEventId = -1;
constexpr int32_t kAnyVersion = -1;
constexpr int32_t kRecursiveWatch = 1;
constexpr int32_t kAllPermissions = 31;
constexpr std::chrono::hours kLongSession(1);       // so long that nobody has to ping
constexpr std::chrono::milliseconds kPingGap(100);  // that of pset's beats
constexpr std::chrono::milliseconds kReconnectGap(50);

class ZooKeeper final : public Store {
 public:
  explicit ZooKeeper(Endpoint server) : server_(std::move(server)) { connect(); }

  void furnish() override {
    for (const auto path : {kNotices, kLatest, kArrivals}) call(kCreate, creation(path));
  }

  void post(const std::string& notice, bool insist) override {
    const auto operation = [](int32_t type) { return record(type, type == -1, -1); };
    const std::string both = operation(kSetData) + record(kLatest, notice, kAnyVersion) +
                             operation(kCreate) + creation(fmt::format("{}/{}", kNotices, notice)) +
                             operation(-1);
    for (;;) {
      try {
        const bool applied = call(kMulti, both).number<int32_t>() == kSetData;
        // After a retry, the node may exist because the first try was committed.
        return require(applied || insist, "ZooKeeper refused a notice");
      } catch (const Disconnected&) {
        if (!insist) throw;
        connect();
      }
    }
  }

  void subscribe() override { call(kAddWatch, record(kNotices, kRecursiveWatch)); }

  std::string next_notice() override {
    while (heard_.empty()) {
      try {
        require(!receive(), "ZooKeeper sent a reply to nothing");
      } catch (const Disconnected&) {
        resubscribe();
      }
    }
    std::string notice = std::move(heard_.front());
    heard_.pop_front();
    return notice;
  }

  void take_lease() override {
    session_ = kRideThrough + kPingGap;
    connect();
    call(kCreate, creation(lease_path(), kEphemeral));
  }

  void renew_lease() override {
    call(kPing, "");
    std::this_thread::sleep_for(kPingGap);
  }

  void await_expiry() override {
    for (bool connected = true; !expired_;) {
      try {
        if (!std::exchange(connected, true)) {
          connect();
          subscribe();
          call(kExists, record(lease_path(), false));
        } else {
          require(!receive(), "ZooKeeper sent a reply to nothing");
        }
      } catch (const Disconnected&) {
        connected = false;
      }
    }
    expired_ = false;
  }

  bool arrive(uint32_t node, uint32_t nodes) override {
    Reader status = call(kSetData, record(kArrivals, std::to_string(node), kAnyVersion));
    status.skip(4 * sizeof(int64_t));
    return status.number<uint32_t>() % nodes == 0;  // the version counts all writes
  }

  // A session's requests are served in order, so the read need not wait for the sync's reply.
  void ask_latest() override {
    std::string requests = request(kSync, record(kLatest));
    socket_->send(requests.append(request(kGetData, record(kLatest, false))));
  }

  std::string take_latest() override {
    reply();
    return reply().text();
  }

 private:
  static std::string lease_path() { return fmt::format("{}/{}", kNotices, kLease); }

  static std::string creation(std::string_view path, int32_t flags = 0) {
    return record(path, "", 1, kAllPermissions, "world", "anyone", flags);
  }

  // A server without a leader closes every connection, and accepts none.
  void connect() {
    for (;; std::this_thread::sleep_for(kReconnectGap)) {
      try {
        socket_ = std::make_unique<Socket>(server_);
        received_.clear();
        socket_->send(make_frame(
            record(0, int64_t{0}, static_cast<int32_t>(session_.count()), int64_t{0}, "", false)));
        next_frame();
        return;
      } catch (const Disconnected&) {
        continue;
      }
    }
  }

  // The read makes up for an event that was missed meanwhile.
  void resubscribe() {
    for (;;) {
      try {
        connect();
        subscribe();
        heard_.push_back(call(kGetData, record(kLatest, false)).text());
        return;
      } catch (const Disconnected&) {
        continue;
      }
    }
  }

  std::string request(int32_t type, const std::string& body) {
    return make_frame(record(++requests_, type) + body);
  }

  Reader call(int32_t type, const std::string& body) {
    socket_->send(request(type, body));
    return reply();
  }

  Reader reply() {
    for (;;) {
      if (std::optional<Reader> reply = receive()) return std::move(*reply);
    }
  }

  // One message: a reply's body, or nothing for an event.
  std::optional<Reader> receive() {
    Reader message(next_frame());
    const auto id = message.number<int32_t>();
    message.skip(sizeof(int64_t));
    const auto error = message.number<int32_t>();
    require(error == 0 || error == kNoNode, "ZooKeeper answered with error {}", error);
    expired_ |= error == kNoNode;  // only the lease's node can be missing
    if (id != kEventId) return message;
    expired_ |= message.number<int32_t>() == kNodeDeleted;
    message.skip(sizeof(int32_t));
    const std::string path = message.text();
    if (path != kNotices && path != lease_path())
      heard_.push_back(path.substr(kNotices.size() + 1));
    return std::nullopt;
  }

  std::string next_frame() {
    for (;; socket_->receive(received_)) {
      if (std::optional<std::string> frame = take_frame(received_)) return std::move(*frame);
    }
  }

  const Endpoint server_;
  std::unique_ptr<Socket> socket_;
  std::string received_;
  std::deque<std::string> heard_;
  std::chrono::milliseconds session_ = kLongSession;
  bool expired_ = false;
  int32_t requests_ = 0;
};

}  // namespace

std::unique_ptr<Store> connect_to_zookeeper(const Endpoint& server) {
  return std::make_unique<ZooKeeper>(server);
}

}  // namespace pset::bench
