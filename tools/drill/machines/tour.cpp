#include "machines/tour.hpp"

#include "base/hash.hpp"
#include "machines/casting.hpp"
#include "machines/logbook.hpp"
#include "machines/part.hpp"
#include "plan/foresight.hpp"
#include "rig/sandbox.hpp"
#include "rig/system.hpp"
#include "run/company.hpp"
#include "run/progress.hpp"

namespace pset::drill {
namespace {

using namespace std::chrono_literals;
using Foreseen = std::vector<std::vector<uint32_t>>;

constexpr Nanos kPulseEvery = 20ms;
// The clock is set for the run this long before its start.
constexpr Nanos kSetClockAhead = 500ms;
// Every machine stays for this long after the end, since the others' audits need a quorum.
constexpr Nanos kAuditTime = 6s;

Nanos planned_end(const Plan& plan) {
  Nanos end = plan.scenario.duration + kLeastSettleTime;
  for (const Occurrence& occurrence : plan.occurrences) {
    const Event& event = plan.scenario.events[occurrence.event];
    const Nanos over = occurrence.at + event.over + event.lasts.value_or(Nanos{});
    end = std::max(end, std::min(over, plan.scenario.duration) + kSettleLimit);
  }
  return end;
}

uint64_t digest_run(const Plan& plan, const Foreseen& foreseen, const Tour& tour) {
  uint64_t digest = hash_bytes(plan.layout(), hash_number(tour.start.count(), plan.scenario.seed));
  for (uint32_t node = 0; node < plan.scenario.all_nodes(); ++node) {
    digest = hash_number(plan.site.address(node).value, digest);
  }
  for (size_t occurrence = 0; occurrence < foreseen.size(); ++occurrence) {
    digest = hash_bytes(format_ranges(to_runs(foreseen[occurrence])),
                        hash_number(plan.occurrences[occurrence].at.count(), digest));
  }
  return digest;
}

class Performer {
 public:
  Performer(const Plan& plan, const Foreseen& foreseen, const Tour& tour, const Folders& folders)
      : plan_(plan),
        foreseen_(foreseen),
        tour_(tour),
        company_(plan, folders),
        casting_(plan, foreseen, company_.cluster, company_.survey, company_.injector.controls()),
        file_(Mapping::create(folders.memory / Logbook::kFileName, sizeof(Logbook))),
        logbook_(open_logbook(folders)),
        timekeeping_(plan.site, [this](const Fix& fix) { logbook_.add(fix); }) {}

  // Whatever ends it, the machine's packets flow again.
  void run() {
    company_.injector.remove_cuts();
    try {
      play();
    } catch (const Interrupted&) {
      leave();
      throw;
    } catch (const std::exception& error) {
      // Or the merged history would show only an outage.
      company_.journal.add(
          Crash{plan_.site.first_node_of(plan_.site.index()), now(),
                fmt::format("the drill of machine {}: {}", plan_.site.index(), error.what())});
      leave();
      throw;
    }
    leave();
  }

 private:
  Logbook& open_logbook(const Folders& folders) {
    Logbook& logbook = *file_.at<Logbook>(0);
    logbook.run = digest_run(plan_, foreseen_, tour_);
    logbook.machine = plan_.site.index();
    logbook.machines = plan_.site.machines();
    logbook.occurrences = plan_.occurrences.size();
    logbook.lists_members =
        std::ranges::any_of(plan_.site.nodes_of({plan_.site.index()}),
                            [&](uint32_t node) { return company_.job.has_witness(node); });
    logbook.start = tour_.start;
    logbook.end = tour_.start + planned_end(plan_);
    logbook.alive = logbook.began = now();
    logbook.add(fix_by_wall_clock());
    logbook.is_late = logbook.clock().to_common(now()) > tour_.start;
    logbook.has_empty_disks =
        !std::filesystem::exists(folders.node(plan_.site.first_node_of(plan_.site.index())));
    return logbook;
  }

  [[nodiscard]] Nanos local(Nanos common) const { return logbook_.clock().to_local(common); }

  void pulse() {
    logbook_.alive = now();
    company_.agenda.at(now() + kPulseEvery, [this] { pulse(); });
  }

  void play() {
    pulse();
    company_.journal.add(company_.job);
    logbook_.is_late ? come_back() : start();
    company_.job.nodes_run = company_.cluster.joined_nodes().size();
    company_.job.hosts_run = company_.cluster.hosts(company_.cluster.joined_nodes()).size();
    company_.journal.add(company_.job);
    company_.begin_load();
    company_.play_events(casting_, logbook_.is_late ? now() - company_.job.start : Nanos{});
    company_.agenda.run_until(local(logbook_.end));
    company_.meter.sample();
    company_.audit(local(logbook_.end + kAuditTime));
    company_.agenda.run_until(local(logbook_.end + kAuditTime));
    logbook_.finished = true;
  }

  void start() {
    company_.agenda.run_until(local(tour_.launch));
    const Nanos deadline = local(tour_.start - kSetClockAhead);
    company_.start_daemons(deadline);
    if (plan_.site.index() == 0) company_.cluster.init_job();
    const auto has_job = [&](uint32_t node) {
      const auto status = company_.survey.status(node);
      return status && status->self;
    };
    company_.await_all(company_.cluster.joined_nodes(), has_job, "daemons to learn of the job",
                       deadline);
    company_.start_processes(deadline);
    company_.injector.copy_disks();
    company_.agenda.run_until(deadline);
    company_.job.start = local(tour_.start);
  }

  void come_back() {
    company_.job.start = local(tour_.start);
    std::vector<uint32_t> nodes = sequence(0, plan_.scenario.cluster.first_nodes());
    for (uint32_t occurrence = 0; occurrence < foreseen_.size(); ++occurrence) {
      const bool past = company_.job.start + plan_.occurrences[occurrence].at <= now();
      if (past && plan_.event_of(occurrence).action == Action::kJoin) {
        std::ranges::copy(foreseen_[occurrence], std::back_inserter(nodes));
      }
    }
    progress("{:7.3f} s  back after an outage", to_seconds(now() - company_.job.start));
    launch(company_.cluster.own(nodes));
  }

  // A busy machine may take many seconds over it, and what is not yet launched is still dead.
  void launch(const std::vector<uint32_t>& nodes) {
    std::vector<uint32_t> slots;
    for (const uint32_t node : nodes) {
      std::ranges::copy(plan_.slots_of(node), std::back_inserter(slots));
    }
    FaultLog& faults = company_.faults;
    const Moment back{logbook_.began, logbook_.began};
    const uint64_t daemons = faults.begin({.kind = FaultKind::kDaemonDead, .targets = nodes}, back);
    const uint64_t hosts = faults.begin({.kind = FaultKind::kProcessDead, .targets = slots}, back);
    company_.cluster.start_daemons(nodes);
    faults.end(daemons, {logbook_.began, now()});
    company_.cluster.start_hosts(nodes, PSET_ROLE_SPARE);
    faults.end(hosts, {logbook_.began, now()});
  }

  void leave() {
    company_.silence();
    logbook_.alive = now();
    company_.injector.remove_cuts();
  }

  const Plan& plan_;
  const Foreseen& foreseen_;
  const Tour& tour_;
  Company company_;  // blocks signals before any thread starts
  CastingByPlan casting_;
  Mapping file_;
  Logbook& logbook_;
  Timekeeping timekeeping_;
};

// Named by the run and the machine, so that a drill that comes back finds them.
Folders open_folders(const Plan& plan, const Tour& tour) {
  const std::string name =
      fmt::format("pset-drill.{}.{}", to_seconds(tour.launch), plan.site.index());
  const std::filesystem::path records =
      std::filesystem::absolute(tour.records) / (name + ".records");
  Folders folders{std::filesystem::absolute(tour.disks) / name, {}, tour.key};
  size_t sitting = 0;
  while (std::filesystem::exists(records / std::to_string(sitting))) ++sitting;
  folders.memory = records / std::to_string(sitting);
  std::filesystem::create_directories(folders.logs());
  std::filesystem::create_directories(folders.journals());
  return folders;
}

}  // namespace

int play_part(const Plan& plan, const Tour& tour) {
  const Foreseen foreseen = or_throw(foresee_victims(plan));
  const Nanos wall_time = Clock({fix_by_wall_clock()}).to_common(now());
  if (wall_time > tour.start + planned_end(plan)) {
    throw std::runtime_error("--start: a run that began then is over");
  }
  const Folders folders = open_folders(plan, tour);
  const int code = run_in_sandbox(Network::kMachines, [&] {
    try {
      Performer(plan, foreseen, tour, folders).run();
      return 0;
    } catch (const Interrupted&) {
      return kInterrupted;
    }
  });
  const std::filesystem::path records = folders.memory.parent_path();
  write_part(tour.part, or_throw(gather_part(records)));
  if (code == 0) std::filesystem::remove_all(records);
  if (code == 0 && !tour.keep) {
    folders.remove();
  } else {
    progress("the daemons' logs and disks are kept in {}", folders.disks.string());
  }
  return code;
}

}  // namespace pset::drill
