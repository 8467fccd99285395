// The work on pset, through its public API. The harness's layout makes the two sets.
#include <pset.hpp>

#include "agent/agent.hpp"
#include "agent/require.hpp"

namespace pset::bench {
namespace {

constexpr const char* kEveryone = "coupled";
constexpr const char* kNews = "news";  // one rank, which processes 1 and 2 hold in turn

uint32_t holder_of(uint32_t news) { return 1 + news % 2; }

class PsetAgent final : public Agent {
 public:
  PsetAgent(const Setup& setup, const Part& part) : setup_(setup), part_(part) {}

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
        const bool electing = error.status() == PSET_NO_QUORUM || error.status() == PSET_UNKNOWN;
        if (!step.silence || !electing) throw;
      }
    }
  }

  // The victim's daemon notices by itself.
  void report_crash(const Step& /*step*/) override {}

  uint64_t await_news(const Step& step) override {
    for (;;) {
      const View view = processes_[0].wait().view;
      if (view.version(kNews) > step.news) return check_news(view, step);
    }
  }

  uint64_t rebuild(const Step& step) override {
    while (everyone_ && processes_[0].check(everyone_) != PSET_STATE_CHANGED) processes_[0].wait();
    const uint64_t stamp = meet(step.crash);
    const uint32_t rank = victim_rank(step.crash);
    require(!everyone_.rank(rank + 1), "the process with rank {} is dead but a member", rank);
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
  [[nodiscard]] uint32_t victim_rank(uint32_t crash) const {
    return setup_.nodes * setup_.ranks + crash - 1;
  }

  void attach() {
    const bool node = part_.role == Role::kNode;
    pset_options options = PSET_OPTIONS_INIT;
    options.directory = part_.directory.c_str();
    options.launch = part_.role == Role::kSpare ? 1 : 0;
    options.rank = node ? part_.number * setup_.ranks : victim_rank(part_.number);
    if (part_.role == Role::kAuthor) options.role = PSET_ROLE_OBSERVER;
    if (part_.role == Role::kSpare) options.role = PSET_ROLE_SPARE;

    std::vector<Request> requests(node ? setup_.ranks : 1);
    for (Request& request : requests) {
      std::tie(processes_.emplace_back(), request) = Process::attach_start(options);
      ++options.rank;
    }
    for (Request& request : requests) request.finish();
  }

  // Each crash makes exactly one version, so a false eviction is caught here too.
  uint64_t meet(uint32_t crash) {
    std::vector<Request> requests(processes_.size());
    for (size_t i = 0; i < requests.size(); ++i) {
      requests[i] = processes_[i].rebuild_start(kEveryone, crash + part_.number + i);
    }
    uint64_t stamp = 0;
    for (Request& request : requests) {
      Result met = request.finish();
      require(met.set.version() == crash + 1 && met.set.vacancies() == 0 && met.value == crash,
              "after {} crashes: version {} with {} vacancies, and the value {}", crash,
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

  const Setup& setup_;
  const Part& part_;
  std::vector<Process> processes_;
  Set everyone_;  // none for a spare that has not met yet
};

}  // namespace

std::unique_ptr<Agent> make_pset_agent(const Setup& setup, const Part& part) {
  return std::make_unique<PsetAgent>(setup, part);
}

}  // namespace pset::bench
