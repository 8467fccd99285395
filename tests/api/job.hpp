// The fixture: three daemons, and a small job whose rank r is on node r mod 3.
#pragma once

#include <gmock/gmock.h>

#include <optional>
#include <pset.hpp>

#include "cluster.hpp"

namespace api_test {

using namespace std::chrono_literals;
using pset::Change;
using pset::Process;
using pset::Request;
using pset::Result;
using testing::ElementsAre;
using testing::HasSubstr;

// Only keeps a broken build from hanging.
constexpr pset::Timeout kLong = 1min;

constexpr const char* kLayout = R"(
[[set]]
name = "ocean"
ranks = "0-2"
[[set]]
name = "ice"
ranks = "3"
[[set]]
name = "coupled"
union = ["ocean", "ice"]
)";

template <class Call>
pset_status status_of(Call call) {
  try {
    call();
    return PSET_OK;
  } catch (const pset::Error& error) {
    return error.status();
  }
}

#define EXPECT_REFUSAL(call, status, text)                                           \
  do {                                                                               \
    EXPECT_EQ(::api_test::status_of([&] { call; }), status) << pset_error_message(); \
    EXPECT_THAT(pset_error_message(), ::testing::HasSubstr(text));                   \
  } while (false)

class Job : public testing::Test {
 protected:
  static constexpr size_t kNodes = 3;

  // Attaches the first `count` ranks in this OS process.
  void begin(int count = 4, Timeouts timeouts = {}) {
    cluster.init(kLayout, timeouts);
    for (int rank = 0; rank < count; ++rank) ranks.push_back(attach(rank));
    if (count >= 4) settle();
  }

  Process attach(int rank, pset_role role = PSET_ROLE_LAYOUT, bool manual_heartbeat = false) {
    const std::string directory = cluster.directory(rank % kNodes);
    const std::string contact = "rank " + std::to_string(rank);
    return Process::attach({directory.c_str(), 0, rank, contact.c_str(), role, manual_heartbeat},
                           kLong);
  }
  Process observe(int node) { return attach(node, PSET_ROLE_OBSERVER); }

  // Waits until every node has all that is committed, and gives no view to any rank.
  void settle() {
    const uint64_t epoch = latest(observe(0)).view.epoch();
    for (size_t node = 0; node < kNodes; ++node) cluster.await_epoch(node, epoch);
  }

  // These two sit out the refusals that a busy machine or an election can cause.
  static Result latest(Process&& process) { return latest(process); }
  static Result latest(Process& process) {
    return persist([&] { return process.latest(kLong); });
  }
  static Result publish(Process& process, Change& change) {
    return persist([&] { return process.publish(change, kLong); });
  }

  // Gives the set a new version with the same members.
  static Result touch(Process& process, const std::string& name) {
    const pset::Set set = latest(process).view.set(name);
    return publish(process, Change().replace(name, set.version(), 0, set.member(0)));
  }

  static Result wait_for(Process& process, const std::string& name, uint64_t version) {
    Result result = latest(process);
    while (result.view.version(name) < version) result = process.wait(kLong);
    return result;
  }

  // The first `count` ranks rebuild, rank r with the value 10 + r.
  std::vector<Result> rebuild(const std::string& name, size_t count, uint64_t newer_than = 0) {
    std::vector<Request> requests;
    requests.reserve(count);
    for (size_t rank = 0; rank < count; ++rank) {
      requests.push_back(ranks[rank].rebuild_start(name, 10 + rank, newer_than, kLong));
    }
    return finish(requests);
  }

  // Polls them in turn, as one thread must if any of them has a further step to take.
  static std::vector<Result> finish(std::vector<Request>& requests) {
    std::vector<Result> results(requests.size());
    eventually([&] {
      bool done = true;
      for (size_t position = 0; position < requests.size(); ++position) {
        if (!requests[position]) continue;
        std::optional<Result> result = requests[position].test();
        if (result) results[position] = std::move(*result);
        done = done && result;
      }
      return done;
    });
    return results;
  }

  Cluster cluster{kNodes};
  std::vector<Process> ranks;

 private:
  template <class Call>
  static Result persist(Call call) {
    Result result;
    eventually([&] {
      const pset_status status = status_of([&] { result = call(); });
      if (status == PSET_NO_QUORUM || status == PSET_UNKNOWN || status == PSET_UNREACHABLE) {
        return false;
      }
      if (status != PSET_OK) throw pset::Error(status, 0);
      return true;
    });
    return result;
  }
};

}  // namespace api_test
