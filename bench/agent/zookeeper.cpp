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

constexpr int32_t kCreate = 1, kGetData = 4, kSetData = 5, kSync = 9, kMulti = 14, kAddWatch = 106;
constexpr int32_t kEventId = -1;
constexpr int32_t kAnyVersion = -1;
constexpr int32_t kRecursiveWatch = 1;
constexpr int32_t kAllPermissions = 31;
constexpr int32_t kSessionMs = 3'600'000;  // so long that nobody has to ping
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
  static std::string creation(std::string_view path) {
    return record(path, "", 1, kAllPermissions, "world", "anyone", 0);
  }

  // A server without a leader closes every connection, and accepts none.
  void connect() {
    for (;; std::this_thread::sleep_for(kReconnectGap)) {
      try {
        socket_ = std::make_unique<Socket>(server_);
        received_.clear();
        socket_->send(make_frame(record(0, int64_t{0}, kSessionMs, int64_t{0}, "", false)));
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
    require(error == 0, "ZooKeeper answered with error {}", error);
    if (id != kEventId) return message;
    message.skip(2 * sizeof(int32_t));
    const std::string path = message.text();
    if (path != kNotices) heard_.push_back(path.substr(kNotices.size() + 1));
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
  int32_t requests_ = 0;
};

}  // namespace

std::unique_ptr<Store> connect_to_zookeeper(const Endpoint& server) {
  return std::make_unique<ZooKeeper>(server);
}

}  // namespace pset::bench
