// One member of a pset job: it rebuilds after each crash, and keeps its callers' calls under way.
#include <poll.h>

#include <array>
#include <pset.hpp>

#include "agent/require.hpp"
#include "rates/load.hpp"

namespace pset::bench {
namespace {

constexpr const char* kEveryone = "coupled";

// Reads 'latest', or changes a set of its own.
class Caller {
 public:
  Caller(Process& process, std::optional<std::string> set, Counters& counters)
      : process_(process), set_(std::move(set)), counters_(counters) {
    if (set_) request_ = process.publish_start(change_.create(*set_, {1}));
  }

  void await_set() {
    if (request_) version_ = request_.finish().view.version(*set_);
  }

  // False if its call is still under way.
  bool advance() {
    if (request_) {
      const std::optional<Result> answer = request_.test();
      if (!answer) return false;
      const uint64_t seen = answer->view.version(set_.value_or(kEveryone));
      require(set_ ? seen == version_ : seen >= version_, "version {}, not {}", seen, version_);
      ++counters_.calls;
    }
    if (set_) {
      change_ = Change();
      request_ = process_.publish_start(change_.replace(*set_, version_, 0, 1 + version_ % 2));
      ++version_;
    } else {
      version_ = counters_.newest;
      request_ = process_.latest_start();
    }
    return true;
  }

 private:
  Process& process_;
  std::optional<std::string> set_;
  Counters& counters_;
  uint64_t version_ = 0;  // that the answer must show
  Change change_;
  Request request_;
};

Process attach(const Load& load, uint32_t rank, bool spare) {
  constexpr uint32_t kStride = 37;  // scatters victims and spares
  pset_options options = PSET_OPTIONS_INIT;
  options.directory =
      load.directories[rank < load.nodes() ? rank : rank * kStride % load.nodes()].c_str();
  options.rank = rank;
  options.launch = spare ? 1 : 0;
  if (spare) options.role = PSET_ROLE_SPARE;
  return Process::attach(options);
}

}  // namespace

void load_pset(const Load& load, uint32_t rank, int gate, Counters& counters) {
  const bool spare = rank >= load.nodes() + load.victims;
  Process process = attach(load, rank, spare);
  Set everyone = spare ? Set() : process.rebuild(kEveryone).set;
  std::vector<Caller> callers;
  while (callers.size() < load.callers_on(rank)) {
    const std::string name = fmt::format("s{}.{}", rank, callers.size());
    callers.emplace_back(process, load.writes ? std::optional(name) : std::nullopt, counters);
  }
  for (Caller& caller : callers) caller.await_set();
  ++counters.ready;

  Request rebuilding;
  std::array<pollfd, 2> awaited{{{process.descriptor(), POLLIN}, {gate, POLLIN}}};
  for (;;) {
    if (!rebuilding && (!everyone || process.check(everyone) == PSET_STATE_CHANGED))
      rebuilding = process.rebuild_start(kEveryone);
    if (std::optional<Result> met = rebuilding ? rebuilding.test() : std::nullopt) {
      everyone = std::move(met->set);
      counters.newest = everyone.version();
      counters.rebuilt_at = std::chrono::steady_clock::now();
      ++counters.rebuilt;
    }
    bool busy = false;
    for (Caller& caller : callers) busy |= awaited[1].fd < 0 && caller.advance();
    if (busy) continue;
    checked(::poll(awaited.data(), awaited.size(), -1), "poll");
    if (awaited[1].revents != 0) awaited[1].fd = -1;
    process.acknowledge();
  }
}

}  // namespace pset::bench
