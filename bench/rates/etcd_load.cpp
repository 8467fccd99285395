// One node's clients of etcd. Under a load of writes, the node also watches every key.
#include <unistd.h>

#include <thread>

#include "agent/etcd_messages.hpp"
#include "agent/grpc.hpp"
#include "agent/require.hpp"
#include "rates/load.hpp"

namespace pset::bench {
namespace {

struct KeyRange {
  std::string first, end;
  PSET_FIELDS(first, end)
};
struct WatchRangeRequest {
  KeyRange create;
  PSET_FIELDS(create)
};

[[noreturn]] void watch(const Endpoint& server, Counters& counters) {
  GrpcChannel channel(server);
  const auto call =
      channel.start(kWatch, encode(WatchRangeRequest{{"s", "t"}}), GrpcChannel::Replies::kMany);
  for (;;) counters.events += decode<WatchResponse>(channel.reply(call)).value().events.size();
}

}  // namespace

void load_etcd(const Load& load, uint32_t node, int gate, Counters& counters) {
  const Endpoint& server = load.etcd[node % load.etcd.size()];
  GrpcChannel channel(server);
  // A RangeResponse begins like a PutResponse.
  const auto revision_of = [&](GrpcChannel::CallId call) {
    return decode<PutResponse>(channel.reply(call)).value().header.revision;
  };
  uint64_t newest = revision_of(channel.start(kPut, encode(PutRequest{"hot", "1"})));
  if (load.writes) std::thread([&] { watch(server, counters); }).detach();
  ++counters.ready;
  char nothing = 0;
  checked(::read(gate, &nothing, 1), "read");

  struct Call {
    GrpcChannel::CallId id = 0;
    uint64_t least_revision = 0;
  };
  std::vector<Call> calls(load.callers_on(node));
  while (calls.empty()) ::pause();
  for (size_t caller = 0;; caller = (caller + 1) % calls.size()) {
    Call& call = calls[caller];
    if (call.id != 0) {
      const uint64_t revision = revision_of(call.id);
      require(revision >= call.least_revision, "etcd went back to revision {}", revision);
      newest = std::max(newest, revision);
      ++counters.calls;
    }
    call = {load.writes
                ? channel.start(kPut, encode(PutRequest{fmt::format("s{}.{}", node, caller), "2"}))
                : channel.start(kRange, encode(Key{"hot"})),
            newest};
  }
}

}  // namespace pset::bench
