// Writes the log of a large job that has run for long, uncompacted, as the first of its hosts would
// have it. Each version comes from a crash, after which a new spare attaches.
//
// Usage: bench-aged-log DIR HOSTS_FILE MEETINGS VERSIONS
#include <arpa/inet.h>

#include <fstream>

#include "base/address.hpp"
#include "base/hash.hpp"
#include "directory/applied_state.hpp"
#include "planning/planner.hpp"
#include "storage/durable_log.hpp"

namespace pset {
namespace {

constexpr uint32_t kProcessesOnANode = 16;
constexpr uint32_t kSpares = 64;
constexpr size_t kContactBytes = 24;
constexpr Term kTerm{kMaxNodes};
constexpr Duration kCrashInterval = std::chrono::seconds(52);  // 100,000 versions in a month

class AgedJob {
 public:
  AgedJob(const std::filesystem::path& dir, const std::vector<Address>& hosts)
      : log_(DurableLog::open({dir, hosts[0], 1}).value()),
        processes_(hosts.size() * kProcessesOnANode) {
    auto roster = std::make_shared<RosterChange>();
    for (const Address host : hosts) {
      roster->added.push_back({{host, to_string(host)}, Incarnation(hash_number(host.value))});
    }
    const uint32_t half = (processes_ - kSpares) / 2;
    const Layout layout{.sets = {{"ocean", {{0, half}}},
                                 {"air", {{half, half}}},
                                 {.name = "coupled", .parents = {"ocean", "air"}}}};
    add({.genesis = Genesis{JobId(1)}, .roster = roster}, {{{.layout = layout}}});
    planner_.emplace(directory_, last_, now_);
    for (uint32_t rank = 0; rank < processes_; ++rank) {
      attach({0, rank}, NodeId(rank / kProcessesOnANode));
      if (rank % 4096 == 0) settle();
    }
    settle();
  }

  void crash(uint32_t number) {
    now_ += kCrashInterval;
    const SetPointer all = directory_.view().find("coupled");
    const ProcessId victim = all->members.at(hash_number(number) % all->members.size());
    const NodeId node = directory_.process(victim).value().node;
    planner_->evict({victim});
    settle();
    attach({number + 1, 0}, node);
    settle();
  }

  void meet() {
    const View& view = directory_.view();
    const Met met{view.find("coupled")->id, view.meetings("coupled") + 1};
    add({kTerm}, {{{.met = {met}}}});
  }

  void write() {
    const Index first(last_.value + 1 - entries_.size());
    PSET_ASSERT(log_->append({kTerm, true, last_, first, std::exchange(entries_, {})}));
  }

 private:
  void attach(Label label, NodeId node) {
    const RequestId id(hash_number(label.rank, label.launch));
    const Attach attach{label, std::string(kContactBytes, 'c'), label.launch != 0};
    planner_->submit({id, last_, node, {}, attach});
  }

  void settle() {
    for (Batch batch; batch = planner_->plan({last_.next(), now_, now_.time_since_epoch(), {}}),
                      !batch.changes.empty();) {
      add({kTerm}, batch);
    }
  }

  void add(Entry entry, const Batch& batch) {
    entry.committed = last_;
    entry.time = now_.time_since_epoch();
    entry.batch = encode(batch);
    last_ = last_.next();
    PSET_ASSERT(apply_entry(directory_, last_, entry.time, entry.batch));
    entries_.push_back(std::make_shared<Entry>(std::move(entry)));
  }

  std::unique_ptr<DurableLog> log_;
  uint32_t processes_;
  Time now_{std::chrono::years(50)};
  Directory directory_;
  std::optional<Planner> planner_;
  Index last_;
  std::vector<EntryPointer> entries_;  // to be written
};

}  // namespace
}  // namespace pset

int main(int count, char** arguments) {
  if (count != 5) return EXIT_FAILURE;
  std::vector<pset::Address> hosts;
  std::ifstream file(arguments[2]);
  for (std::string ip; file >> ip;) {
    hosts.push_back(pset::make_address(ntohl(::inet_addr(ip.c_str())), pset::kDefaultPort));
  }
  const uint64_t meetings = std::stoul(arguments[3]);
  const uint64_t crashes = std::stoul(arguments[4]) / 2;  // each changes a set and the union
  pset::AgedJob job(arguments[1], hosts);
  for (uint32_t crash = 0; crash < crashes; ++crash) {
    job.crash(crash);
    for (uint64_t met = 0; met < meetings / crashes; ++met) job.meet();
    job.write();
  }
  job.write();
}
