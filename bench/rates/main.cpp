// bench-rates, which bench/rates/run starts once the servers run. It reads a Load as JSON, plays it
// with one OS process for each node, and prints the figures as JSON.
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "agent/require.hpp"
#include "rates/load.hpp"

namespace pset::bench {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Endpoint, ip, port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Load, writes, callers, crashes, victims, seconds, directories,
                                   etcd, server_pids)

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

double processor_seconds(const std::vector<pid_t>& pids) {
  double sum = 0;
  for (const pid_t pid : pids) {
    clockid_t clock = 0;
    timespec time{};
    if (::clock_getcpuclockid(pid, &clock) == 0) ::clock_gettime(clock, &time);
    sum += Seconds(time.tv_sec * 1s + time.tv_nsec * 1ns).count();
  }
  return sum;
}

Counters& map_counters() {
  void* memory =
      ::mmap(nullptr, sizeof(Counters), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  require(memory != MAP_FAILED, "cannot map the counters");
  return *new (memory) Counters();
}

class Run {
 public:
  explicit Run(Load load) : load_(std::move(load)) {
    checked(::pipe(gate_.data()), "pipe");
    while (children_.size() < members() + 2 * load_.crashes) fork_child();
    await(counters_.ready, children_.size());
  }

  nlohmann::json play() {
    nlohmann::json figures{{"idle_ms", time_repairs()}};
    ::close(gate_[1]);
    std::this_thread::sleep_for(700ms);
    const Reading before = take_reading();
    std::this_thread::sleep_for(load_.seconds * 1s);
    const Reading after = take_reading();
    check_children();
    const double served = after.served - before.served;
    require(served > 0, "no call was answered");
    figures["per_s"] = served / Seconds(after.time - before.time).count();
    figures["server_us"] = 1e6 * (after.server_s - before.server_s) / served;
    figures["client_us"] = 1e6 * (after.client_s - before.client_s) / served;
    figures["loaded_ms"] = time_repairs();
    return figures;
  }

 private:
  struct Reading {
    Clock::time_point time;
    double served, server_s, client_s;
  };

  [[nodiscard]] uint64_t members() const { return load_.nodes() + load_.victims; }

  // etcd answers writers while its watchers fall behind, so only what they get counts.
  [[nodiscard]] Reading take_reading() const {
    const bool watched = load_.writes && !load_.etcd.empty();
    const uint64_t served = watched ? counters_.events / load_.nodes() : counters_.calls.load();
    return {Clock::now(), static_cast<double>(served), processor_seconds(load_.server_pids),
            processor_seconds(children_)};
  }

  void fork_child() {
    const pid_t parent = ::getpid();
    const uint32_t rank = children_.size();
    if (children_.emplace_back(checked(::fork(), "fork")) != 0) return;
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (::getppid() != parent) ::_exit(1);
    ::close(gate_[1]);
    (load_.etcd.empty() ? load_pset : load_etcd)(load_, rank, gate_[0], counters_);
  }

  static void check_children() {
    require(::waitpid(-1, nullptr, WNOHANG) == 0, "a client has failed");
  }

  static void await(const std::atomic<uint64_t>& counter, uint64_t goal) {
    const auto limit = Clock::now() + 120s;
    while (counter < goal) {
      check_children();
      require(Clock::now() < limit, "{} clients had no answer", goal - counter);
      std::this_thread::sleep_for(10ms);
    }
  }

  std::vector<double> time_repairs() {
    std::vector<double> times;
    while (times.size() < load_.crashes) {
      // Longer than a burst's quiet time, and at all phases of the beat.
      std::this_thread::sleep_for(330ms + crashed_ * 37 % 100 * 1ms);
      const pid_t victim = children_[load_.nodes() + crashed_++];
      const auto began = Clock::now();
      checked(::kill(victim, SIGKILL), "kill");
      checked(::waitpid(victim, nullptr, 0), "waitpid");
      await(counters_.rebuilt, crashed_ * members());
      require(counters_.newest == crashed_ + 1, "{} crashes made {} versions", crashed_,
              counters_.newest - 1);
      times.push_back(1e3 * Seconds(counters_.rebuilt_at.load() - began).count());
    }
    return times;
  }

  Load load_;
  Counters& counters_ = map_counters();
  std::array<int, 2> gate_{};
  std::vector<pid_t> children_;  // by rank: the nodes, the victims and the spares
  uint32_t crashed_ = 0;
};

}  // namespace
}  // namespace pset::bench

int main() {
  using namespace pset::bench;
  try {
    std::cout << Run(nlohmann::json::parse(std::cin).get<Load>()).play() << '\n';
    return 0;
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
}
