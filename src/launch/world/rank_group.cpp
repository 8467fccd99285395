#include "launch/world/rank_group.hpp"

#include <fstream>

#include "keep/folder.hpp"
#include "launch/environment/linked_libraries.hpp"
#include "launch/environment/mpi_settings.hpp"
#include "proctrack/open_files.hpp"
#include "wire/stream.hpp"

namespace pset::launch {
namespace {

constexpr Duration kFirstLook = std::chrono::milliseconds(10);
constexpr Duration kLookInterval = std::chrono::milliseconds(500);

Duration time_to_dump_core(const Policy& policy) {
  return std::clamp<Duration>(policy.grace, std::chrono::seconds(1), Machine::kTimeToDie / 2);
}

std::optional<size_t> position_in(const World& world, uint32_t slot) {
  const auto found = std::ranges::find(world.local, slot, &LocalRank::slot);
  return found == world.local.end() ? std::nullopt
                                    : std::optional<size_t>(found - world.local.begin());
}

// Who gets the input. In place, ranks have the layout's numbers, and not those of the set.
uint32_t reader_in(const World& world, const Plan& plan) {
  return world.in_place ? plan.root_rank : 0;
}

}  // namespace

Crew::Crew(const Plan& plan, Scratch& scratch, Output& output, const InputSource& input,
           Leavers& leavers, std::deque<Event>& events, NodeKeeper* node_keeper)
    : plan_(plan),
      scratch_(scratch),
      output_(output),
      input_(input),
      leavers_(leavers),
      events_(events),
      timer_(kLookInterval),
      pmix_library_(modern_pmix_of(plan.programs)) {
  if (node_keeper && plan.keep && plan.keep->limit_bytes > 0)
    keep_ = std::make_unique<Keeper>(*node_keeper, plan, output, events);
  tidy();
}

void Crew::start(const World& world, const Descriptor& world_file, int last_status) {
  last_fence_.reset();
  // A scheduler may signal the ranks too, and so kill one that has no handler yet.
  std::erase_if(warnings_, [&](const auto& one) {
    return last_ranks_ && last_ranks_->has_given(one.first) && last_status != status_for(one.first);
  });
  if (last_ranks_) last_ranks_->signal(SIGKILL);
  last_ranks_.reset();
  // What a spare has missed may have been for a world that ran elsewhere.
  if (std::exchange(next_world_, world.restarts + 1) != world.restarts) {
    std::erase_if(warnings_, [&](const auto& one) { return one.second < world.restarts; });
    owed_.clear();
  }
  const Result<> started = take_kit().and_then([&](Kit kit) {
    return write_files(world, world_file, kit.folder)
        .and_then([&] {
          if (scratch_.lacks_room()) kit.pmix.reset();  // it would fail; release() starts another
          return keep_ ? keep_->begin(world) : Result<>();
        })
        .and_then([&]() -> Result<std::optional<fence::Client>> {
          if (world.in_place) return std::nullopt;  // pset-pmix has one for each version
          return fence::Client::open(plan_.dir, {world.set, world.stamp});
        })
        .and_then([&](std::optional<fence::Client> fence) {
          return open_shared_input(world).map([&](Input::Pointer input) {
            const WorldFiles::Wanted wanted{.output = !output_.has_own_file(),
                                            .input = world.is_local(reader_in(world, plan_))};
            present_.emplace(Part{world, kit.folder, make_ranks(kit, world),
                                  WireUp(world, std::move(fence), std::move(kit.pmix), events_),
                                  WorldFiles(plan_, wanted), std::move(input)});
          });
        });
  });
  if (started) {
    present_->wire_up.on_pmi_init = std::bind_front(&Ranks::note_pmi, &present_->ranks);
    present_->wire_up.on_pmix_init = std::bind_front(&Ranks::note_pmix, &present_->ranks);
    present_->wire_up.time_of_abort = std::bind_front(&Ranks::time_of_abort, &present_->ranks);
    present_->ranks.on_break = [this](size_t position, AbortCause cause) {
      if (present_) present_->wire_up.note_break(position, cause);
    };
    present_->wire_up.on_gathered = std::bind_front(&Keeper::gathered, keep_.get());
    return;
  }
  events_.emplace_back(Unfit{started.error().message});
  events_.emplace_back(RanksGone{});
}

Ranks Crew::make_ranks(Kit& kit, const World& world) {
  Ranks ranks(plan_, output_, std::move(kit.warden), std::move(kit.permit), std::move(kit.reports),
              world.local.size(), [this](size_t position, bool afresh) {
                return present_->wire_up.progress(position, afresh);
              });
  for (const auto& [warning, latest] : warnings_) ranks.signal(warning);
  for (const SlotWarning& owed : owed_) {
    if (const auto position = position_in(world, owed.slot)) ranks.warn(*position, owed.warning);
  }
  return ranks;
}

void Crew::release(ReleaseRanks how) {
  if (!present_) return;
  if (std::exchange(present_->held, false) && !present_->wire_up.helper()) {
    Result<std::unique_ptr<Helper>> pmix = make_pmix(present_->folder);
    if (!pmix) events_.emplace_back(Unfit{pmix.error().message});
    if (pmix && *pmix) present_->wire_up.use_helper(std::move(*pmix));
  }
  present_->wire_up.hold_fences(how.early);
}

void Crew::run_until(Time until) {
  leased_until_ = until;
  if (present_) present_->ranks.run_until(until);
  if (last_ranks_) last_ranks_->run_until(until);
  // Their world is replaced, and this node may have no part in the next.
  if (last_ranks_ && until == Time()) last_ranks_->signal(SIGKILL);
}

void Crew::signal(int signal, uint64_t latest, Time sent_to_all) {
  if (is_warning(signal)) warnings_[signal] = latest;
  if (is_warning(signal) && last_ranks_) last_ranks_->signal(signal);  // so it counts as not given
  if (!present_) return;
  present_->ranks.signal(signal, sent_to_all);
  if (signal == SIGSTOP || signal == SIGCONT) {
    present_->stopped = signal == SIGSTOP;
  } else if (!is_warning(signal)) {
    present_->starting = false;
  }
}

void Crew::warn(const WorldState& state) {
  for (const SlotWarning& asked : asked_.take(state)) {
    // In place, a slot's next process has another role.
    if (!plan_.in_place) owed_.insert(asked);
    if (const auto position = present_ ? position_in(present_->world, asked.slot) : std::nullopt)
      present_->ranks.warn(*position, asked.warning);
  }
}

pid_t Crew::program_of(size_t position) const {
  return present_ ? present_->ranks.program_of(position) : 0;
}

// A lone world also answers for what its earlier ranks have left behind.
std::optional<std::string> Crew::locked_file() const {
  if (!plan_.many_worlds) return find_locked_file(getpid());
  return present_ ? find_locked_file(present_->ranks.root()) : std::nullopt;
}

void Crew::kill(Time now, std::map<size_t, std::string> spared) {
  if (!present_) return;
  if (keep_) keep_->end();
  present_->starting = false;
  present_->kill_all_at = now + time_to_dump_core(plan_.policy);
  for (const auto& [position, name] : spared) present_->ranks.spare(position);
  present_->spared = std::move(spared);
  present_->ranks.kill_living();
}

void Crew::note_latest_world(uint64_t latest) {
  if (last_ranks_ && latest >= next_world_) last_ranks_->dismiss_warden();
}

void Crew::spare_detached() {
  if (last_ranks_) last_ranks_->spare_detached();
}

void Crew::watch(Poller& poller) {
  if (keep_) keep_->watch(poller);
  if (last_fence_) {
    poller.add(last_fence_->descriptor(), [this] {
      if (!last_fence_->take()) last_fence_.reset();
    });
  }
  if (!present_) return;
  present_->ranks.watch(poller);
  present_->wire_up.watch(poller);
  if (present_->input) present_->input->watch(poller);
}

void Crew::serve(Time now, Time start_until, bool may_be_held) {
  if (last_ranks_) last_ranks_->tend_warden(now);
  const std::optional<std::string> to_gather = keep_ ? keep_->serve(now) : std::nullopt;
  if (!present_) return;
  if (to_gather) present_->wire_up.gather(*to_gather);
  Ranks& ranks = present_->ranks;
  WireUp& wire_up = present_->wire_up;
  for (const Ranks::Ended& ended : ranks.collect(now)) present_->exits.push_back(ended);
  std::erase_if(present_->exits, [&](const Ranks::Ended& ended) {
    if (awaits_commit(ended)) return false;
    report(ended, now);
    return true;
  });
  take_files(now);
  count_delay(now);
  if (const auto why = ranks.take_trouble()) events_.emplace_back(Unfit{*why});
  if (const auto why = present_->input ? present_->input->take_failure() : std::nullopt) {
    output_.say(*why);
    events_.emplace_back(RankFailed{Ending::Kind::kNoInput, reader_in(present_->world, plan_)});
  }
  wire_up.release_aborts(now, present_->kill_all_at != kNever);
  if (now >= present_->kill_all_at) ranks.signal(SIGKILL);
  if (present_->starting) {
    for (size_t next = ranks.size();
         next == ranks.size() && present_->starting && current_time() < start_until; ++next) {
      start_next_rank(now);
    }
  } else if (present_->exits.empty() && ranks.clear()) {
    wire_up.release_aborts(now, true);
    last_fence_ = wire_up.take_fence();
    std::erase_if(owed_, [&](const SlotWarning& owed) {
      const std::optional<size_t> position = position_in(present_->world, owed.slot);
      return !position || ranks.has_given(*position, owed.warning);
    });
    events_.emplace_back(RanksGone{.ran = have_ranks_run(), .lacked_file = lacks_program_file()});
    if (present_->spared.empty()) {
      litter_.push_back(present_->folder);
      last_ranks_.emplace(std::move(ranks));
    } else {
      leavers_.adopt({std::move(present_->spared), std::move(ranks), wire_up.take_helper(),
                      std::move(present_->input), present_->folder});
    }
    present_.reset();
    return;
  }
  if (ranks.size() > 0 && now >= next_look()) look(now, may_be_held);
}

// A rank that seals and then exits with a status, such as 75 for a requeue, would otherwise end its
// world before the commit. A crash does not wait, since the other ranks may never get to that seal.
bool Crew::awaits_commit(const Ranks::Ended& ended) const {
  return keep_ && !plan_.in_place && ended.verdict.kind == Ending::Kind::kExited && awaits_seals_ &&
         keep_->awaits_commit(present_->world.local[ended.position].rank);
}

uint64_t Crew::size_of_next_checkpoint() const {
  if (!keep_ || !present_ || plan_.in_place || !keep_->is_ready()) return 0;
  uint64_t size = 0;
  for (const LocalRank& rank : present_->world.local) {
    const std::filesystem::path home = keep_->variables_for(rank.rank)["PSET_KEEP"];
    size += keep::list_folder(home / "next").value_or(keep::Listing()).footprint();
  }
  return size;
}

void Crew::report(const Ranks::Ended& ended, Time now) {
  const uint32_t rank = present_->world.local[ended.position].rank;
  using enum Ending::Kind;
  const Verdict& verdict = ended.verdict;
  const Duration ago = now - verdict.time;
  present_->wire_up.note_exit(ended.position, verdict.kind);
  if (Ending{verdict.kind, rank, verdict.status}.lacks_program()) present_->has_failed_start = true;
  if (verdict.kind == kFinished || verdict.kind == kExited || verdict.kind == kSignalled) {
    events_.emplace_back(RankExited{rank, verdict.status, present_->wire_up.stage(ended.position),
                                    verdict.kind == kSignalled, ago, now});
  } else {
    events_.emplace_back(RankFailed{verdict.kind, rank, verdict.status, ago, now});
  }
}

void Crew::note_damage(Scratch::Damage damage) {
  // An MPI library that made its folder again would make it in the other user's.
  if (damage == Scratch::Damage::kMoved && present_)
    events_.emplace_back(RankFailed{Ending::Kind::kServerLost, present_->world.local[0].rank});
  // The next world's PMIx server has lost its own files too.
  if (const auto kit = std::exchange(next_, std::nullopt)) litter_.push_back(kit->folder);
}

void Crew::tidy() {
  remove_litter();
  if (present_ && present_->wire_up.speaks_pmi()) spoke_pmi_ = true;
  // Not before the ranks have had the cores for their own start.
  constexpr Duration kTimeToSettle = std::chrono::seconds(1);
  if (next_ || (present_ && present_->looked - present_->started < kTimeToSettle)) return;
  if (Result<Kit> kit = make_kit()) {
    next_ = std::move(*kit);
  } else {
    events_.emplace_back(Unfit{kit.error().message});
  }
}

void Crew::clear_up() {
  if (const auto kit = std::exchange(next_, std::nullopt)) litter_.push_back(kit->folder);
  remove_litter();
}

void Crew::remove_litter() {
  for (const std::filesystem::path& folder : std::exchange(litter_, {})) scratch_.remove(folder);
}

Duration Crew::longest_wait(Time now) const {
  if (!present_) return Duration::max();
  if (present_->ranks.size() == 0) return present_->files.longest_wait(now);
  if (present_->starting && !present_->stopped && !present_->ranks.is_starting()) return {};
  return std::min(next_look(), present_->wire_up.next_release()) - now;
}

Result<Crew::Kit> Crew::make_kit() {
  Kit kit{scratch_.make_folder()};
  return Reports::open(plan_.watch.progress_limit != Duration() ? kit.folder : "")
      .and_then([&](Reports reports) {
        kit.reports = std::move(reports);
        return Permit::create();
      })
      .and_then([&](std::unique_ptr<Permit> permit) {
        kit.permit = std::move(permit);
        return start_warden(scratch_.remains(), *kit.permit);
      })
      .and_then([&](std::unique_ptr<Helper> warden) -> Result<std::unique_ptr<Helper>> {
        kit.warden = std::move(warden);
        return make_pmix(kit.folder);
      })
      .map([&](std::unique_ptr<Helper> pmix) {
        kit.pmix = std::move(pmix);
        return std::move(kit);
      });
}

Result<std::unique_ptr<Helper>> Crew::make_pmix(const std::filesystem::path& folder) const {
  if (spoke_pmi_ || plan_.pmix_helper.empty()) return nullptr;
  return start_pmix(plan_.pmix_helper, folder, pmix_library_, output_.own_errors());
}

Result<Crew::Kit> Crew::take_kit() {
  std::optional<Kit> kit = std::exchange(next_, std::nullopt);
  if (kit && kit->warden->wake() && (!kit->pmix || kit->pmix->wake())) return std::move(*kit);
  if (kit) litter_.push_back(kit->folder);
  return make_kit();
}

Result<> Crew::write_files(const World& world, const Descriptor& world_file,
                           const std::filesystem::path& folder) {
  for (const auto& [file, text] : files_for(plan_, world, folder)) {
    if (Result<> done = scratch_.put(file, text); !done) return done;
  }
  if (world.in_place) return {};
  std::ifstream saved(path_of(world_file), std::ios::binary);
  if (!saved) return fail_errno("read the world's meeting");
  return scratch_.put(world_file_in(folder), {std::istreambuf_iterator<char>(saved), {}});
}

// Many worlds can't share the launcher's own input, so there no rank reads it.
Result<Input::Pointer> Crew::open_shared_input(const World& world) const {
  if (plan_.many_worlds || !plan_.files.input.empty() || !world.is_local(reader_in(world, plan_)))
    return nullptr;
  return Input::open(input_, {}, plan_, world.set);
}

// A folder or file that can't be had counts as a program that can't be run.
void Crew::take_files(Time now) {
  Part& part = *present_;
  std::optional<Result<WorldFiles::Opened>> opened = part.files.take();
  if (!opened || !part.starting) return;
  const Result<> taken = std::move(*opened).and_then([&](WorldFiles::Opened files) -> Result<> {
    part.working_folder = std::move(files.folder);
    if (files.output) output_.print_to(std::move(files.output));
    if (!files.input) return {};
    return Input::open(input_, std::move(files.input), plan_, part.world.set)
        .map([&](Input::Pointer input) { part.input = std::move(input); });
  });
  if (taken) return;
  part.starting = false;
  if (taken.error().status != PSET_BAD_ARGUMENT) {
    events_.emplace_back(Unfit{taken.error().message});
    return;
  }
  output_.say(taken.error().message);
  part.lacks_files = true;
  events_.emplace_back(
      RankExited{part.world.local[0].rank, kCannotExecute, part.wire_up.stage(0), false, {}, now});
}

void Crew::start_next_rank(Time now) {
  Part& part = *present_;
  // Not while there are events: one may say that the world is over.
  if (!events_.empty() || part.stopped || part.held || !part.is_ready() ||
      (keep_ && !keep_->is_ready()) || part.ranks.is_starting()) {
    return;
  }
  const size_t position = part.ranks.size();
  if (position == 0) part.started = part.looked = now;
  const Result<> started = start_rank(position);
  part.starting = started && position + 1 < part.world.local.size();
  if (!started) events_.emplace_back(Unfit{started.error().message});
}

Result<> Crew::start_rank(size_t position) {
  const World& world = present_->world;
  const LocalRank& rank = world.local[position];
  const Result<Output::Outlets> outlets = output_.assign(rank.slot, rank.rank);
  if (!outlets) return tl::unexpected(outlets.error());
  Command command{.arguments = plan_.programs[rank.program].arguments,
                  .variables = variables_for(plan_, world, rank, present_->folder),
                  .descriptors = {{1, outlets->output}, {2, outlets->errors}},
                  .folder = present_->working_folder};
  if (!command.folder.empty()) command.variables["PWD"] = command.folder;
  if (keep_) command.variables.merge(keep_->variables_for(rank.rank));
  if (present_->input && rank.rank == reader_in(world, plan_))
    command.descriptors[0] = present_->input->descriptor();
  return present_->wire_up.connect(position, command).and_then([&](const Descriptor& /*socket*/) {
    return present_->ranks.start(command, world.size());
  });
}

void Crew::count_delay(Time now) {
  Part& part = *present_;
  const Duration elapsed = timer_.lap(now);
  const size_t answered = part.ranks.answered();
  const bool is_free =
      !part.held && !part.stopped && now < leased_until_ && part.kill_all_at == kNever;
  const bool waits = answered < part.ranks.size() || (part.starting && !part.is_ready()) ||
                     (!part.starting && is_start_stuck(now));
  const size_t steps = answered + (part.input ? part.input->steps() : 0);
  const bool has_moved = std::exchange(part.steps, steps) != steps;
  part.delay = is_free && waits && !has_moved ? part.delay + elapsed : Duration();
}

void Crew::note_awaited() {
  if (present_) present_->is_awaited = true;
}

bool Crew::is_start_stuck(Time now) {
  Part& part = *present_;
  if (!part.is_awaited && have_ranks_run()) return false;
  std::vector<size_t> suspects;
  for (size_t position = 0; position < part.world.local.size(); ++position) {
    if (!part.is_awaited || part.wire_up.stage(position) < Stage::kInitialized)
      suspects.push_back(position);
  }
  const auto proof = part.is_awaited ? ExecWatch::Proof::kAnyProcess : ExecWatch::Proof::kWholeRank;
  return !suspects.empty() && part.execs.is_one_stuck(now, part.ranks, suspects, proof);
}

// A wrapper may set the libraries' path itself, so there the loader must have missed one too.
bool Crew::lacks_program_file() const {
  if (present_->lacks_files) return true;
  if (!present_->has_failed_start) return false;
  if (present_->ranks.has_failed_exec()) return true;
  return std::ranges::any_of(present_->world.local, [&](const LocalRank& rank) {
    const Program& program = plan_.programs[rank.program];
    if (!plan_.is_wrapped) return lacks_library(program);
    return !find_program(program.file) ||
           (present_->ranks.has_failed_load() && lacks_library(program));
  });
}

void Crew::look(Time now, bool may_be_held) {
  // Time in which we did not run, as when the whole job is suspended, counts against nobody.
  const Duration elapsed = std::min(now - std::exchange(present_->looked, now), kLookInterval);
  if (present_->stopped || now >= leased_until_) return;
  if (const Helper* helper = present_->wire_up.helper()) helper->wake();
  const World& world = present_->world;
  size_t position = 0;
  for (const Ranks::Look& look : present_->ranks.look(now, elapsed)) {
    const uint32_t rank = world.local[position++].rank;
    if (look.stopped_for >= plan_.frozen_limit) {
      if (may_be_held) return;
      events_.emplace_back(RankFailed{Ending::Kind::kFrozen, rank, status_for(SIGKILL)});
    } else if (world.size() > 1 && plan_.init_limit != Duration() &&
               look.silent_for >= plan_.init_limit) {
      events_.emplace_back(RankFailed{Ending::Kind::kSingleton, rank});
    }
  }
}

// Often at first, to see a static MPI that runs only for a moment behind a static wrapper.
Time Crew::next_look() const {
  return present_->looked +
         std::clamp((present_->looked - present_->started) / 2, kFirstLook, kLookInterval);
}

// A wrapper may take long to find that the program is missing.
bool Crew::have_ranks_run() const {
  const Duration lived = present_->looked - present_->started;
  if (plan_.init_limit != Duration() && lived >= plan_.init_limit) return true;
  for (size_t position = 0; position < present_->world.local.size(); ++position) {
    if (present_->wire_up.stage(position) < Stage::kInitialized) return false;
  }
  return true;
}

}  // namespace pset::launch
