#include "flush/service.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <array>
#include <ctime>
#include <random>

#include "base/overloaded.hpp"
#include "flush/describe.hpp"
#include "keep/folder.hpp"
#include "keep/settings.hpp"
#include "local/keep_folders.hpp"
#include "wire/stream.hpp"

namespace pset::flush {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kIdleTick{200};
constexpr milliseconds kBusyTick{100};
constexpr milliseconds kPatienceInterval{100};
// A launcher that is leaving waits so long for a majority, unless it is writing a rescue folder.
constexpr Duration kLongestOutage = std::chrono::seconds(10);
// Time in which the job was suspended counts against nobody.
constexpr Duration kLongestTick = milliseconds(500);

std::string random_word() { return fmt::format("{:08x}", std::random_device()()); }

std::optional<Duration> time_left_until(int64_t ends_at) {
  if (ends_at == 0) return std::nullopt;
  return std::chrono::seconds(ends_at - std::time(nullptr));
}

}  // namespace

Service::Service(Settings settings, keep::Store& store, std::shared_ptr<LogWatch> watch)
    : settings_(std::move(settings)),
      store_(store),
      parts_(store),
      watch_(std::move(watch)),
      log_(*watch_, store.world()),
      launcher_{.ranks_of = std::bind_front(&HeldParts::ranks_of, &parts_),
                .checkpoints = std::bind_front(&HeldParts::checkpoints, &parts_)},
      flusher_(settings_.options, random_word()),
      rescuer_(settings_.options, random_word()) {
  threads_.spawn([this] { run(); });
}

void Service::hold(const keep::Part& part) {
  parts_.hold(part, current_time());
  log_.refresh();
}

Result<std::optional<int64_t>> Service::restore(const Restart& restart, const Patience& patience) {
  Start start{restart.world, restart.size, {}, restart.is_last_chance};
  for (const auto& [rank, role] : restart.roles) start.ranks.push_back(rank);
  start.origin = settings_.origin_of(std::filesystem::path(settings_.options.folder).filename());
  Options options = settings_.options;
  options.terms.max_rejections = restart.max_rejections;
  const auto own = std::make_shared<Resuming>(Resuming{restart, {options, start}});
  std::unique_lock lock(mutex_);
  // The thread of a world that is over may come late.
  if (restart.world >= own_world_) resuming_ = own;
  ring();
  Result<> goes_on;
  for (; !own->start && goes_on; goes_on = patience()) stepped_.wait_for(lock, kPatienceInterval);
  if (resuming_ == own) resuming_.reset();
  if (const std::optional<StartRanks> ranks = own->start) return ranks->number;
  return tl::unexpected(goes_on.error());
}

Result<int64_t> Service::await_flush(CheckpointId id, const Patience& patience) {
  std::unique_lock lock(mutex_);
  // A flush that is under way may be of an earlier commit, or may have met trouble that is over.
  const uint64_t since = facts_.log.serial;
  flusher_.ask(id, since);
  ring();
  while (true) {
    const FlushState& log = facts_.log;
    const Result<bool> done = log.has_flushed(id, since);
    if (done == true) return log.flushed.number;
    // While the caller's world runs, only a log that is behind can lack its commit.
    if (!done && done.error().status != PSET_NOT_FOUND) return tl::unexpected(done.error());
    if (const Result<> goes_on = patience(); !goes_on) return tl::unexpected(goes_on.error());
    stepped_.wait_for(lock, kPatienceInterval);
  }
}

void Service::begin(Version world, const std::map<uint32_t, keep::Role>& ranks) {
  const std::lock_guard lock(mutex_);
  own_world_ = world;
  launcher_.own_ranks.clear();
  for (const auto& [rank, role] : ranks) launcher_.own_ranks.push_back(rank);
}

void Service::hurry(CheckpointId id) {
  const std::lock_guard lock(mutex_);
  flusher_.hurry(id);
  ring();
}

void Service::note_danger() {
  const std::lock_guard lock(mutex_);
  launcher_.is_in_danger = true;
  ring();
}

bool Service::is_awaited() {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(launcher_.is_leaving, true)) {
    told_to_leave_at_ = current_time();
    log_.refresh();
  }
  return is_awaited_;
}

void Service::give_up(std::string_view why) {
  const std::lock_guard lock(mutex_);
  tell_of_loss(why);
}

// Thousands of launchers may leave together, so only those that have rank 0's files speak.
void Service::tell_of_loss(std::string_view why) {
  const FlushState& log = facts_.log;
  const std::vector<uint32_t> ranks =
      log.unflushed ? parts_.ranks_of(log.unflushed->id) : launcher_.own_ranks;
  if (log.owes() && !rescuer_.has_saved() && !ranks.empty() && ranks[0] == 0)
    say(describe_loss(log, why));
}

bool Service::is_at_work() const {
  const std::lock_guard lock(mutex_);
  return flusher_.is_at_work() || !parts_.is_empty();
}

std::vector<std::string> Service::take_lines() {
  threads_.reap();
  const std::lock_guard lock(lines_mutex_);
  return std::exchange(lines_, {});
}

void Service::say(std::string line) {
  const std::lock_guard lock(lines_mutex_);
  lines_.push_back(std::move(line));
}

void Service::ring() const { eventfd_write(log_.bell(), 1); }

// ---- On the thread ----

void Service::run() {
  Time ticked = current_time();
  do {
    const std::optional<LogWatch::Look> look = log_.look();
    std::unique_lock lock(mutex_);
    if (served_ != resuming_) reading_.process.reset();
    served_ = resuming_;
    serve(flushing_, flusher_);
    serve(rescuing_, rescuer_);
    if (served_) serve(reading_, served_->resumer);
    if (look && look->asked_at < submitted_at_) continue;
    const Time now = current_time();
    const Duration elapsed = std::min(now - std::exchange(ticked, now), kLongestTick);
    if (!look) {
      step_out_of_touch(elapsed);
      continue;
    }
    step(*look, elapsed);
    if (launcher_.is_leaving && look->asked_at >= told_to_leave_at_) is_awaited_ = must_stay(*look);
    lock.unlock();
    stepped_.notify_all();

    for (const std::filesystem::path& folder :
         parts_.release(look->world->flush, look->world->committed, look->asked_at)) {
      threads_.spawn([=] { keep::remove_folder(folder); });
    }
    send_submits();
  } while (wait());
  flushing_.process.reset();
  reading_.process.reset();
  rescuing_.process.reset();
}

void Service::send_submits() {
  if (submits_.empty()) return;
  bool was_turned_away = false;
  for (const admin::Submit& submit : std::exchange(submits_, {})) {
    const Result<admin::Status> done = admin::call(settings_.dir, submit, 3 * keep::kCallLimit);
    const pset_status status = done ? PSET_OK : done.error().status;
    was_turned_away = was_turned_away || status == PSET_UNREACHABLE || status == PSET_ENDED;
    if (status != PSET_CONFLICT || !std::holds_alternative<Swap>(submit.action)) continue;
    const std::lock_guard lock(mutex_);
    if (served_) served_->resumer.must_stay();
  }
  if (was_turned_away && !threads_.pause()) return;
  submitted_at_ = current_time();
  log_.refresh();
}

bool Service::wait() {
  std::unique_lock lock(mutex_);
  const milliseconds pause = is_active_ ? kBusyTick : kIdleTick;
  lock.unlock();
  const auto descriptor_of = [](const Work& work) {
    return work.process ? work.process->descriptor() : -1;
  };
  std::array watched{pollfd{threads_.stop_descriptor(), POLLIN}, pollfd{log_.bell(), POLLIN},
                     pollfd{descriptor_of(flushing_), POLLIN},
                     pollfd{descriptor_of(reading_), POLLIN},
                     pollfd{descriptor_of(rescuing_), POLLIN}};
  poll(watched.data(), watched.size(), static_cast<int>(pause.count()));
  eventfd_t rings = 0;
  eventfd_read(log_.bell(), &rings);
  return watched[0].revents == 0;
}

template <class Machine>
void Service::serve(Work& work, Machine& machine) {
  if (!work.process) return;
  if (work.process->serve()) machine.progressed();
  if (const std::optional<Result<Findings>> outcome = work.process->outcome()) {
    machine.finished(*outcome);
    work.process.reset();
    work.folders.clear();
  }
}

void Service::step(const LogWatch::Look& look, Duration elapsed) {
  const flush_news::Job& job = *look.job;
  const flush_news::World& world = *look.world;
  world_ = world.set;
  facts_ = {.now = facts_.now + elapsed,
            .self = job.self.value_or(NodeId()),
            .job = fmt::format("{:016x}{}{}", job.id.value, store_.world().empty() ? "" : " ",
                               store_.world()),
            .world = world_.version,
            .does_world_run = world.runs,
            .has_job_ended = job.has_ended || world.has_ended,
            .log = world.flush,
            .lacks_ranks = world.lacks_ranks,
            .answering = job.answering,
            .committed = world.committed,
            .time_left = time_left_until(job.ends_at),
            .folder = job.folder,
            .parameter = world.parameter};
  launcher_.is_resuming = served_ && served_->resumer.needs_flush();
  outage_ = {};
  carry_out(rescuer_.stop(), rescuing_, rescuer_);
  carry_out(flusher_.step(facts_, launcher_), flushing_, flusher_);
  if (served_) carry_out(served_->resumer.step(facts_), reading_, served_->resumer);
  is_active_ = facts_.log.open || launcher_.is_leaving || served_;
}

void Service::step_out_of_touch(Duration elapsed) {
  outage_ += elapsed;
  launcher_.committed = store_.committed();
  carry_out(rescuer_.step(outage_, facts_, launcher_), rescuing_, rescuer_);
  if (!launcher_.is_leaving || outage_ < kLongestOutage || rescuer_.is_at_work()) return;
  if (std::exchange(is_awaited_, false)) tell_of_loss("the job has no majority");
}

bool Service::must_stay(const LogWatch::Look& look) {
  if (!leaving_since_) leaving_since_ = facts_.now;
  // After a forced recovery the log may never get the commit that we have seen.
  const bool is_log_behind = look.world->committed < store_.committed() &&
                             facts_.now - *leaving_since_ < Flusher::kPatience;
  return !look.job->is_concluded && (flusher_.must_stay() || is_log_behind);
}

template <class Machine>
void Service::carry_out(std::vector<Effect> effects, Work& work, Machine& machine) {
  const auto stop = [&](StopTask /*stop*/) {
    work.process.reset();
    work.folders.clear();
  };
  const auto start = [&](StartTask& asked) {
    stop({});
    if (const Result<> filled = fill_in(asked.task, work); !filled)
      return machine.finished(tl::unexpected(filled.error()));
    work.process.emplace(settings_.helper, Order{settings_.options.folder, std::move(asked.task)});
  };
  const Overloaded carry{stop,
                         start,
                         [&](Submit& submit) {
                           submit.note.world = store_.world();
                           submits_.push_back({submit.note});
                         },
                         [&](Say& line) { say(std::move(line.text)); },
                         [&](GiveWay& how) {
                           submits_.push_back({Swap{world_, how.why}});
                         },
                         [&](EndJob& job) {
                           job.end.by_program = true;  // so it cuts no other node's flush short
                           if (store_.world().empty()) return submits_.push_back({job.end});
                           submits_.push_back({EndWorld{world_, job.end}});
                         },
                         [&](StartRanks ranks) { served_->start = ranks; }};
  for (Effect& effect : effects) std::visit(carry, effect);
}

Result<> Service::fill_in(Task& task, Work& work) const {
  if (auto* restore = std::get_if<Restore>(&task); restore != nullptr && !restore->only_checks) {
    for (RankFolder& rank : restore->ranks) {
      rank.path = keep_folders::home_in(served_->restart.homes, rank.rank) / "last";
      rank.roles = {saved(served_->restart.roles.at(rank.rank))};
    }
  }
  if (auto* rescue = std::get_if<Rescue>(&task)) return open_parts(rescue->id, rescue->ranks, work);
  auto* write = std::get_if<WriteShare>(&task);
  if (!write || !facts_.log.open) return {};
  return open_parts(facts_.log.open->commit.id, write->ranks, work);
}

Result<> Service::open_parts(CheckpointId id, std::vector<RankFolder>& ranks, Work& work) const {
  for (RankFolder& rank : ranks) {
    Result<HeldParts::Opened> part = parts_.open({id, rank.rank});
    if (!part) return tl::unexpected(part.error());
    rank.path = fmt::format("/proc/{}/fd/{}", getpid(), part->folder.get());
    rank.checksum = part->entry.checksum;
    for (const keep::Role& role : part->entry.roles) rank.roles.push_back(saved(role));
    work.folders.push_back(std::move(part->folder));
  }
  return {};
}

SavedRole Service::saved(keep::Role role) const {
  const uint32_t program = std::exchange(role.program, 0);
  return {program < settings_.programs.size() ? settings_.programs[program] : "", std::move(role)};
}

}  // namespace pset::flush
