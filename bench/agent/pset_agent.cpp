// The work on pset, through its public API. The harness's layout makes the two sets.
#include <poll.h>

#include <pset.hpp>

#include "agent/agent.hpp"
#include "agent/require.hpp"

namespace pset::bench {
namespace {

constexpr const char* kEveryone = "coupled";
constexpr const char* kNews = "news";  // one rank, which processes 1 and 2 hold in turn

uint32_t holder_of(uint32_t news) { return 1 + news % 2; }

bool is_electing(const Error& error) {
  return error.status() == PSET_NO_QUORUM || error.status() == PSET_UNKNOWN;
}

// A template, so that this file also builds in a baseline's checkout that has no such call.
void make_offer(auto& process) {
  if constexpr (requires { process.offer(kEveryone); }) process.offer(kEveryone);
}

class PsetAgent final : public Agent {
 public:
  PsetAgent(const Part& part, bool offering) : part_(part), offering_(offering) {}

  void prepare(const Step& /*step*/) override {
    if (!processes_.empty()) return;
    attach();
    if (part_.role == Role::kNode || part_.role == Role::kVictim) meet(0);
  }

  void publish(const Step& step) override {
    Change change;
    change.replace(kNews, step.news, 0, holder_of(step.news));
    for (;;) {
      try {
        processes_[0].publish(change);
        return;
      } catch (const Error& error) {
        if (!step.silence || !is_electing(error)) throw;
      }
    }
  }

  bool read_once() override {
    try {
      const uint64_t version = processes_[0].latest().view.version(kEveryone);
      require(version >= std::exchange(version_read_, version), "a read went back in time");
      return true;
    } catch (const Error& error) {
      if (!is_electing(error)) throw;
      return false;
    }
  }

  uint64_t await_news(const Step& step) override {
    for (;;) {
      const View view = processes_[0].wait().view;
      if (view.version(kNews) > step.news) return check_news(view, step);
    }
  }

  uint64_t rebuild(const Step& step) override {
    while (everyone_ && processes_[0].check(everyone_) != PSET_STATE_CHANGED) doze(step);
    const uint64_t stamp = meet(step.crash);
    require(!everyone_.rank(step.dead_rank + 1), "the process with rank {} is dead but a member",
            step.dead_rank);
    return stamp;
  }

  uint64_t read_latest(const Step& step) override {
    std::vector<Request> requests(step.readers);
    for (size_t i = 0; i < requests.size(); ++i) requests[i] = processes_[i].latest_start();
    uint64_t stamp = 0;
    for (Request& request : requests) stamp = check_news(request.finish().view, step);
    return stamp;
  }

 private:
  void doze(const Step& step) {
    Process& process = processes_[0];
    if (step.awaits_view) {
      process.wait();
      return;
    }
    pollfd news{.fd = process.descriptor(), .events = POLLIN};
    checked(::poll(&news, 1, -1), "poll");
    process.acknowledge();
  }

  void attach() {
    pset_options options = PSET_OPTIONS_INIT;
    options.directory = part_.directory.c_str();
    options.launch = part_.role == Role::kSpare ? 1 : 0;
    options.rank = part_.first_rank;
    if (part_.role == Role::kAuthor || part_.role == Role::kReader)
      options.role = PSET_ROLE_OBSERVER;
    if (part_.role == Role::kSpare) options.role = PSET_ROLE_SPARE;

    std::vector<Request> requests(part_.ranks);
    for (Request& request : requests) {
      std::tie(processes_.emplace_back(), request) = Process::attach_start(options);
      ++options.rank;
    }
    for (Request& request : requests) request.finish();
    if (!offering_ || options.role == PSET_ROLE_OBSERVER) return;
    for (Process& process : processes_) make_offer(process);
  }

  // Each fault makes exactly one version, so a false eviction is caught here too. One process, the
  // newest, offers the least value.
  uint64_t meet(uint32_t crash) {
    const bool newest =
        crash == 0 ? part_.first_rank == 0 : part_.role == Role::kSpare && part_.number == crash;
    const uint64_t value = crash + (newest ? 0 : 1 + part_.node);
    std::vector<Request> requests(processes_.size());
    for (size_t i = 0; i < requests.size(); ++i) {
      requests[i] = processes_[i].rebuild_start(kEveryone, offering_ ? PSET_NO_VALUE : value + i);
    }
    uint64_t stamp = 0;
    for (Request& request : requests) {
      Result met = request.finish();
      require(met.set.version() == crash + 1 && met.set.vacancies() == 0 &&
                  met.value == (offering_ ? PSET_NO_VALUE : crash),
              "after {} faults: version {} with {} vacancies, and the value {}", crash,
              met.set.version(), met.set.vacancies(), met.value);
      require(stamp == 0 || stamp == met.set.stamp(), "one node's ranks hold different sets");
      stamp = met.set.stamp();
      everyone_ = std::move(met.set);
    }
    return stamp;
  }

  static uint64_t check_news(const View& view, const Step& step) {
    const Set news = view.set(kNews);
    require(news.version() == step.news + 1 && news.member(0) == holder_of(step.news),
            "after {} publications: version {}, held by {}", step.news, news.version(),
            news.member(0));
    return news.stamp();
  }

  const Part& part_;
  bool offering_;
  std::vector<Process> processes_;
  Set everyone_;  // none for a spare that has not met yet
  uint64_t version_read_ = 0;
};

}  // namespace

std::unique_ptr<Agent> make_pset_agent(const Part& part, bool offering) {
  return std::make_unique<PsetAgent>(part, offering);
}

}  // namespace pset::bench
