#include "launch/crew.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "launch/environment.hpp"
#include "launch/libraries.hpp"
#include "local/admin.hpp"

namespace pset::launch {
namespace {

constexpr Duration kFirstLook = std::chrono::milliseconds(10);
// To pass on the status of a program that has died under them.
constexpr Duration kTimeForWrappers = std::chrono::seconds(1);
constexpr Duration kLookInterval = std::chrono::milliseconds(500);

// Each world reads a file from where our own input stands. Not by seeking: our parent shares that.
Descriptor reopen_input() {
  struct stat status {};
  if (fstat(STDIN_FILENO, &status) != 0 || !S_ISREG(status.st_mode)) {
    return Descriptor(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0));
  }
  Descriptor file(open("/proc/self/fd/0", O_RDONLY | O_CLOEXEC));
  lseek(file.get(), lseek(STDIN_FILENO, 0, SEEK_CUR), SEEK_SET);
  return file;
}

pid_t pid_of(const PmixHelper* helper) { return helper != nullptr ? helper->pid() : 0; }

}  // namespace

Crew::Crew(const Plan& plan, Scratch& scratch, Relay& relay, std::deque<Event>& events)
    : plan_(plan),
      scratch_(scratch),
      relay_(relay),
      events_(events),
      ranks_(scratch.sessions()),
      pmix_library_(modern_pmix_of(plan.programs)) {
  prepare();
}

void Crew::start(const World& world, const Descriptor& world_file) {
  if (next_ && next_->helper && !next_->helper->wake()) {
    litter_.push_back(next_->folder);
    next_.reset();
  }
  prepare();
  Kit kit = std::exchange(next_, std::nullopt).value_or(Kit());
  Part& part = present_.emplace(Part{world, world_file, kit.folder});
  if (Result<fence::Client> fence = fence::Client::open(plan_.dir, {world.set, world.stamp})) {
    part.wire_up.emplace(world, std::move(*fence), std::move(kit.helper), events_);
  } else {
    events_.emplace_back(Unfit{fence.error().message});
  }
}

void Crew::signal(int signal) {
  if (!present_) return;
  ranks_.signal(signal);
  if (signal == SIGSTOP || signal == SIGCONT) {
    present_->stopped = signal == SIGSTOP;
  } else if (!is_warning(signal)) {
    present_->unstarted = false;
  }
}

void Crew::kill(Time now) {
  if (!present_) return;
  present_->unstarted = false;
  present_->kill_all_at = present_->stopped ? now : now + kTimeForWrappers;
  ranks_.kill_living();
}

void Crew::watch(Poller& poller) {
  if (present_ && present_->wire_up) present_->wire_up->watch(poller);
}

void Crew::serve(Time now) {
  for (const Ranks::Exited& exit : ranks_.reap()) {
    const Stage stage =
        present_->wire_up->note_exit(exit.position, exit.status == 0 && !exit.loaded_mpi);
    events_.emplace_back(
        RankExited{present_->world.local[exit.position].rank, exit.status,
                   std::max(stage, exit.loaded_mpi ? Stage::kLoaded : Stage::kUnknown)});
  }
  if (!present_) return;
  std::optional<WireUp>& wire_up = present_->wire_up;
  if (present_->unstarted) {
    // Not while there are events: one may say that the world is over.
    if (events_.empty() && wire_up->is_ready() && !present_->stopped) start_ranks(now);
    return;
  }
  for (size_t position = 0; position < ranks_.size(); ++position) {
    ranks_.note_in_mpi(position, wire_up->stage(position) == Stage::kInitialized);
  }
  if (now >= present_->kill_all_at) ranks_.kill_all();
  const std::array spared{scratch_.janitor(), pid_of(wire_up ? wire_up->helper() : nullptr),
                          pid_of(next_ ? next_->helper.get() : nullptr)};
  if (ranks_.clear(spared)) {
    litter_.push_back(present_->folder);
    present_.reset();
    events_.emplace_back(RanksGone{});
  } else if (now >= next_look() && wire_up) {
    look(now);
  }
}

void Crew::tidy() {
  for (const std::filesystem::path& folder : std::exchange(litter_, {})) Scratch::remove(folder);
  if (present_ && present_->wire_up && present_->wire_up->speaks_pmi()) spoke_pmi_ = true;
  // Not before the ranks have had the cores for their own start.
  constexpr Duration kTimeToSettle = std::chrono::seconds(1);
  if (present_ && present_->looked - present_->started >= kTimeToSettle) prepare();
}

Duration Crew::longest_wait(Time now) const {
  return present_ && !present_->unstarted ? next_look() - now : Duration::max();
}

void Crew::prepare() {
  if (next_) return;
  next_ = {scratch_.make_folder()};
  if (spoke_pmi_ || plan_.pmix_helper.empty()) return;
  if (auto helper =
          PmixHelper::start(plan_.pmix_helper, next_->folder, pmix_library_, relay_.own_errors())) {
    next_->helper = std::move(*helper);
  } else {
    events_.emplace_back(Unfit{helper.error().message});
  }
}

void Crew::start_ranks(Time now) {
  present_->unstarted = false;
  present_->started = present_->looked = now;
  for (size_t position = 0; position < present_->world.local.size(); ++position) {
    if (const Result<> started = start_rank(position); !started) {
      relay_.say(started.error().message);
      events_.emplace_back(RankExited{present_->world.local[position].rank, kNotFound});
      return;
    }
  }
}

Result<> Crew::start_rank(size_t position) {
  const World& world = present_->world;
  const LocalRank& rank = world.local[position];
  const Relay::Outlets outlets = relay_.assign(rank.slot, rank.rank);
  const Descriptor input = rank.rank == 0 ? reopen_input() : Descriptor();
  Command command{
      .arguments = plan_.programs[rank.program].arguments,
      .variables = variables_for(plan_, world, rank, present_->folder, present_->world_file),
      .descriptors = {{0, input.get()}, {1, outlets.output}, {2, outlets.errors}}};
  return present_->wire_up->connect(position, command).and_then([&](const Descriptor& /*socket*/) {
    return ranks_.start(command);
  });
}

void Crew::look(Time now) {
  // Time in which we did not run, as when the whole job is suspended, counts against nobody.
  const Duration elapsed = std::min(now - std::exchange(present_->looked, now), kLookInterval);
  if (present_->stopped) return;
  if (const PmixHelper* helper = present_->wire_up->helper()) helper->wake();
  const World& world = present_->world;
  const auto is_silent = [&](size_t position) {
    return world.size() > 1 && present_->wire_up->stage(position) == Stage::kUnknown;
  };
  for (const Ranks::Look& look : ranks_.look(elapsed, is_silent)) {
    const uint32_t rank = world.local[look.position].rank;
    if (look.stopped_for >= plan_.frozen_limit) {
      if (is_held()) return;
      events_.emplace_back(RankFailed{Ending::Kind::kFrozen, rank, status_for(SIGKILL)});
    } else if ((look.cut_off && !spoke_pmi_) ||
               (plan_.init_limit != Duration() && look.loaded_for >= plan_.init_limit)) {
      events_.emplace_back(RankFailed{Ending::Kind::kSingleton, rank});
    }
  }
}

// Often at first, to see the MPI library of a program that runs only for a moment.
Time Crew::next_look() const {
  return present_->looked +
         std::clamp((present_->looked - present_->started) / 2, kFirstLook, kLookInterval);
}

bool Crew::is_held() const {
  const Result<admin::Status> status = admin::call(plan_.dir, admin::GetStatus{}, kTickInterval);
  return !status || status->held;
}

}  // namespace pset::launch
