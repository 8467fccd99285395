// The store on etcd: one watched key for the notice, and a key for each node's arrival.
#include <deque>
#include <thread>

#include "agent/etcd_messages.hpp"
#include "agent/grpc.hpp"
#include "agent/require.hpp"
#include "agent/store.hpp"

namespace pset::bench {
namespace {

constexpr const char* kNoticeKey = "notice";
constexpr std::chrono::seconds kLease(1);  // the shortest
constexpr uint32_t kDeleted = 1;           // an event's type
// A put that was forwarded to a silent leader is lost without a word.
constexpr std::chrono::milliseconds kRetryGap(20);

class Etcd final : public Store {
 public:
  explicit Etcd(const Endpoint& server) : channel_(server) {}

  void post(const std::string& notice, bool insist) override {
    const std::string request = encode(PutRequest{kNoticeKey, notice});
    if (insist) {
      while (!channel_.answered_within(channel_.start(kPut, request), kRetryGap)) continue;
    } else {
      reply<PutResponse>(channel_.start(kPut, request));
    }
  }

  void subscribe() override {
    watch_ =
        channel_.start(kWatch, encode(WatchRequest{{kNoticeKey}}), GrpcChannel::Replies::kMany);
    require(reply<WatchResponse>(watch_).created, "etcd made no watch");
  }

  std::string next_notice() override { return next_event().kv.value; }

  // The notice's key goes with the lease.
  void take_lease() override {
    const auto granted =
        reply<LeaseResponse>(channel_.start(kGrant, encode(GrantRequest{kLease.count()})));
    require(granted.seconds == kLease.count(),
            "etcd's shortest lease is {} s at this election timeout", granted.seconds);
    lease_ = granted.lease;
    reply<PutResponse>(channel_.start(kPut, encode(PutRequest{kNoticeKey, "alive", lease_})));
  }

  void renew_lease() override {
    const auto call = channel_.start(kKeepAlive, encode(KeepAliveRequest{lease_}));
    require(reply<LeaseResponse>(call).seconds > 0, "a live client's lease has ended");
    std::this_thread::sleep_for(kLease - kRideThrough);
  }

  void await_expiry() override {
    while (next_event().type != kDeleted) continue;
  }

  bool arrive(uint32_t node, uint32_t nodes) override {
    const auto call = channel_.start(kPut, encode(PutRequest{fmt::format("a{}", node), "1"}));
    return reply<PutResponse>(call).header.revision == notice_revision_ + nodes;
  }

  void ask_latest() override { read_ = channel_.start(kRange, encode(Key{kNoticeKey})); }

  std::string take_latest() override {
    for (;; ask_latest()) {
      try {
        RangeResponse response = reply<RangeResponse>(read_);
        return response.kvs.empty() ? "" : std::move(response.kvs[0].value);
      } catch (const Refused& refused) {
        // A storm of reads can starve the heartbeats. etcd's own client asks again too.
        if (!std::string_view(refused.what()).ends_with("leader changed")) throw;
      }
    }
  }

 private:
  Event next_event() {
    while (heard_.empty()) {
      WatchResponse response = reply<WatchResponse>(watch_);
      require(!response.canceled, "etcd ended a watch: {}", response.cancel_reason);
      std::ranges::move(response.events, std::back_inserter(heard_));
    }
    Event event = std::move(heard_.front());
    heard_.pop_front();
    notice_revision_ = event.kv.mod_revision;
    return event;
  }

  template <class Response>
  Response reply(GrpcChannel::CallId call) {
    Result<Response> response = decode<Response>(channel_.reply(call));
    require(response.has_value(), "etcd sent a malformed reply");
    return std::move(*response);
  }

  GrpcChannel channel_;
  GrpcChannel::CallId watch_ = 0;
  GrpcChannel::CallId read_ = 0;
  std::deque<Event> heard_;
  uint64_t lease_ = 0;
  uint64_t notice_revision_ = 0;
};

}  // namespace

std::unique_ptr<Store> connect_to_etcd(const Endpoint& server) {
  return std::make_unique<Etcd>(server);
}

}  // namespace pset::bench
