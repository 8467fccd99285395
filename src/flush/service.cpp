#include "flush/service.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <array>
#include <ctime>
#include <random>

#include "base/overloaded.hpp"
#include "keep/folder.hpp"
#include "keep/log_calls.hpp"
#include "local/keep_folders.hpp"
#include "wire/stream.hpp"

namespace pset::flush {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kIdleLook{200};
constexpr milliseconds kBusyLook{5};
constexpr milliseconds kPatienceInterval{100};
// Time in which the job was suspended counts against nobody.
constexpr Duration kLongestTick = milliseconds(500);

std::string random_word() { return fmt::format("{:08x}", std::random_device()()); }

std::optional<Duration> time_left_until(int64_t ends_at) {
  if (ends_at == 0) return std::nullopt;
  return std::chrono::seconds(ends_at - std::time(nullptr));
}

bool commits_here(const Facts& facts) {
  const std::optional<OpenFlush>& open = facts.log.open;
  return open && open->is_written() && open->claim_of(facts.self);
}

}  // namespace

Service::Service(Settings settings, keep::Store& store)
    : settings_(std::move(settings)),
      store_(store),
      parts_(store),
      bell_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      flusher_(settings_.options, random_word()) {
  threads_.spawn([this] { run(); });
}

void Service::hold(const keep::Part& part) {
  parts_.hold(part);
  ring();
}

Result<std::optional<int64_t>> Service::restore(const Restart& restart, const Patience& patience) {
  Start start{restart.world, restart.size, {}, restart.is_last_chance};
  for (const auto& [rank, role] : restart.roles) start.ranks.push_back(rank);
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
  own_ranks_.clear();
  for (const auto& [rank, role] : ranks) own_ranks_.push_back(rank);
}

bool Service::is_awaited() {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(is_leaving_, true)) ring();
  return is_awaited_;
}

bool Service::is_at_work() const {
  const std::lock_guard lock(mutex_);
  return flusher_.is_at_work() || !parts_.held().empty();
}

std::vector<std::string> Service::take_lines() {
  threads_.reap();
  const std::lock_guard lock(mutex_);
  return std::exchange(lines_, {});
}

std::optional<int64_t> Service::rejected_before(Version world) const {
  const std::lock_guard lock(mutex_);
  const FlushState& log = facts_.log;
  const bool has_gone_on =
      log.flushed.version > log.rejection.value_or(Rejection()).world ||
      (log.unflushed && log.rejection && log.unflushed->id.version > log.rejection->world);
  return log.rejection && log.rejection->world < world && !has_gone_on ? log.rejection->from
                                                                       : std::nullopt;
}

void Service::ring() const { eventfd_write(bell_.get(), 1); }

// ---- On the thread ----

void Service::run() {
  Time looked = current_time();
  do {
    std::unique_lock lock(mutex_);
    const admin::GetStatus question{.tar_files = commits_here(facts_), .world = store_.world()};
    const bool was_leaving = is_leaving_;
    lock.unlock();
    const std::vector<keep::Part> held = parts_.held();
    const CheckpointId committed = store_.committed();
    const Result<admin::Status> status = admin::call(settings_.dir, question, keep::kCallLimit);
    const Time now = current_time();
    const Duration elapsed = std::min(now - std::exchange(looked, now), kLongestTick);

    lock.lock();
    if (served_ != resuming_) reading_.process.reset();
    served_ = resuming_;
    serve(flushing_, flusher_);
    if (served_) serve(reading_, served_->resumer);
    if (!status || !status->in_touch || !status->self) continue;
    step(*status, elapsed);
    const CheckpointId logged = status->in_memory.value_or(MemoryCheckpoint()).id;
    if (was_leaving) {
      const std::optional<Occasion> occasion = need(holding());
      if (!leaving_since_) leaving_since_ = facts_.now;
      // After a forced recovery the log may never get the commit that we have seen.
      const bool is_log_behind =
          logged < committed && facts_.now - *leaving_since_ < Flusher::kPatience;
      is_awaited_ = !status->ended && (flusher_.is_at_work() || is_log_behind ||
                                       (occasion && !facts_.log.is_settled(*occasion)));
    }
    lock.unlock();
    stepped_.notify_all();

    for (const std::filesystem::path& folder : parts_.release(held, status->flush, logged))
      threads_.spawn([=] { keep::remove_folder(folder); });
    for (const admin::Submit& submit : std::exchange(submits_, {})) {
      const Result<admin::Status> done = admin::call(settings_.dir, submit, 3 * keep::kCallLimit);
      if (done) ring();
      if (done || !std::holds_alternative<Swap>(submit.action) ||
          done.error().status != PSET_CONFLICT)
        continue;
      const std::lock_guard relocked(mutex_);
      if (served_) served_->resumer.must_stay();
    }
  } while (wait());
  flushing_.process.reset();
  reading_.process.reset();
}

// A large flush has a long state, and lasts for minutes.
bool Service::wait() {
  std::unique_lock lock(mutex_);
  const size_t claims = facts_.log.open ? facts_.log.open->claims.size() : 0;
  const milliseconds pause = is_active_ ? kBusyLook + milliseconds(claims / 2) : kIdleLook;
  lock.unlock();
  const auto descriptor_of = [](const Work& work) {
    return work.process ? work.process->descriptor() : -1;
  };
  std::array watched{pollfd{threads_.stop_descriptor(), POLLIN}, pollfd{bell_.get(), POLLIN},
                     pollfd{descriptor_of(flushing_), POLLIN},
                     pollfd{descriptor_of(reading_), POLLIN}};
  poll(watched.data(), watched.size(), static_cast<int>(pause.count()));
  eventfd_t rings = 0;
  eventfd_read(bell_.get(), &rings);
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

void Service::step(const admin::Status& status, Duration elapsed) {
  world_ = status.world.set;
  facts_ = {.now = facts_.now + elapsed,
            .self = status.self.value_or(NodeId()),
            .job = fmt::format("{:016x}", status.job.value),
            .world = world_.version,
            .does_world_run = status.world.current,
            .has_job_ended = keep::is_over(status),
            .log = status.flush,
            .time_left = time_left_until(status.settings.ends_at)};
  has_world_ended_ = keep::has_world_ended(status);
  const Holding held = holding();
  for (Effect& effect : flusher_.step(facts_, held, need(held))) carry_out(effect, flushing_);
  if (served_) {
    for (Effect& effect : served_->resumer.step(facts_)) carry_out(effect, reading_);
  }
  is_active_ =
      facts_.log.open || is_leaving_ || (served_ && facts_.world == served_->restart.world);
}

Holding Service::holding() const {
  const FlushState& log = facts_.log;
  const std::optional<KeptCommit> commit = log.open ? log.open->commit : log.unflushed;
  Holding held;
  for (const uint32_t rank : commit ? parts_.ranks_of(commit->id) : std::vector<uint32_t>())
    (std::ranges::binary_search(own_ranks_, rank) ? held.own : held.guests).push_back(rank);
  return held;
}

// A launcher that leaves is not needed once a world has gone on without it.
std::optional<Occasion> Service::need(const Holding& held) const {
  if (has_world_ended_ || (is_leaving_ && facts_.has_job_ended)) return Occasion::kEnd;
  const bool has_copies = !held.own.empty() || !held.guests.empty();
  const bool is_replaced = facts_.does_world_run && facts_.world > own_world_;
  if ((is_leaving_ && has_copies && !is_replaced) || (served_ && served_->resumer.needs_flush()))
    return Occasion::kLastCopy;
  return std::nullopt;
}

void Service::carry_out(Effect& effect, Work& work) {
  const auto stop = [&](StopTask /*stop*/) {
    work.process.reset();
    work.folders.clear();
  };
  const auto start = [&](StartTask& asked) {
    stop({});
    if (const Result<> filled = fill_in(asked.task, work); !filled)
      return flusher_.finished(tl::unexpected(filled.error()));
    work.process.emplace(settings_.helper, Order{settings_.options.folder, std::move(asked.task)});
  };
  std::visit(Overloaded{stop, start,
                        [&](Submit& submit) {
                          submit.note.world = store_.world();
                          submits_.push_back({submit.note});
                        },
                        [&](Say& say) { lines_.push_back(say.text); },
                        [&](GiveWay& how) {
                          submits_.push_back({Swap{world_, how.why}});
                        },
                        [&](EndJob& job) {
                          job.end.by_program = true;  // so it cuts no other node's flush short
                          if (store_.world().empty()) return submits_.push_back({job.end});
                          submits_.push_back({EndWorld{world_, job.end}});
                        },
                        [&](StartRanks ranks) { served_->start = ranks; }},
             effect);
}

Result<> Service::fill_in(Task& task, Work& work) const {
  if (auto* restore = std::get_if<Restore>(&task)) {
    for (RankFolder& rank : restore->ranks) {
      rank.path = keep_folders::home_in(served_->restart.homes, rank.rank) / "last";
      rank.roles = {saved(served_->restart.roles.at(rank.rank))};
    }
  }
  auto* write = std::get_if<WriteShare>(&task);
  if (!write || !facts_.log.open) return {};
  for (RankFolder& rank : write->ranks) {
    Result<HeldParts::Opened> part = parts_.open({facts_.log.open->commit.id, rank.rank});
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
