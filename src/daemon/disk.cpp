#include "daemon/disk.hpp"

#include <future>

#include "local/job_note.hpp"
#include "local/unix_socket.hpp"
#include "wire/key.hpp"

#include "base/px.hpp"
namespace pset {
namespace {

constexpr Duration kInspectionInterval = std::chrono::seconds(1);
constexpr Duration kSettledInterval = std::chrono::seconds(5);
constexpr Duration kClosingPatience = std::chrono::seconds(1);
// Well under a beat's leeway, and over the kernel's tick, so that the alarm costs no interrupt.
constexpr Duration kQuickChoreTime = std::chrono::milliseconds(10);

}  // namespace

Result<std::unique_ptr<Disk>> Disk::open(uv_loop_t* loop,
                                         const std::shared_ptr<const DaemonOptions>& options,
                                         DirectoryLock lock, Logger& logger, Owner& owner) {
  auto shared = std::make_shared<Shared>(Shared{.folder = {options, std::move(lock)}});
  return LogKeeper::open({options->dir, options->self.address, random_id(), {}, options->job},
                         [&folder = shared->folder] { return folder.claim(); })
      .map([&](std::unique_ptr<LogKeeper> log) {
        shared->log = std::move(log);
        return std::unique_ptr<Disk>(new Disk(loop, std::move(shared), logger, owner));
      });
}

Disk::Disk(uv_loop_t* loop, std::shared_ptr<Shared> shared, Logger& logger, Owner& owner)
    : loop_(loop),
      shared_(std::move(shared)),
      logger_(logger),
      owner_(owner),
      worker_(loop),
      compactor_(loop) {
  if (is_in_memory(shared_->folder.path())) takeover_.emplace(loop, kQuickChoreTime);
}

// Removing a name and closing a file can both hang.
Disk::~Disk() {
  if (busy_) return;
  const auto done = std::make_shared<std::promise<void>>();
  const std::future<void> closed = done->get_future();
  const auto last = std::make_shared<std::shared_ptr<Shared>>(std::move(shared_));
  worker_.run([last, done] {
    (*last)->folder.remove_sockets();
    last->reset();
    done->set_value();
  });
  closed.wait_for(kClosingPatience);
}

// The node takes what it has read for durable, so it may have no vote until that is so.
void Disk::begin(Duration patience) {
  log().stop_waiting();
  busy_ = true;
  const auto done = std::make_shared<std::promise<void>>();
  const auto late = std::make_shared<bool>(false);
  const std::future<void> begun = done->get_future();
  worker_.ask(
      [shared = shared_, done] {
        shared->log->begin();
        done->set_value();
        return true;
      },
      [this, late](bool) {
        if (*late) end_chore({});
      });
  *late = begun.wait_for(patience) != std::future_status::ready;
  if (*late) {
    owner_.on_disk_failed({PSET_TIMED_OUT, "the disk hangs, or is slow to sync the log"}, false);
  } else {
    end_chore({});
  }
  inspect_at_ = current_time() + kInspectionInterval;
}

void Disk::keep_socket(std::string_view name, OnSocket on_socket) {
  shared_->folder.adopt_socket(name);
  on_sockets_.emplace(name, std::move(on_socket));
}

Result<> Disk::make_socket(std::string_view name, const OnSocket& on_socket) {
  return listen_at(shared_->folder.path(), name).map([&](Descriptor listener) {
    on_socket(std::move(listener));
    keep_socket(name, on_socket);
  });
}

void Disk::start(Write write) {
  PSET_ASSERT(!waiting_);
  if (better_log_) return;
  waiting_ = std::move(write);
  if (!busy_) run_chore();
}

void Disk::suspect(Index after) {
  log().suspect(after);
  if (inspect_at_ != kNever) inspect_at_ = Time();
}

void Disk::record_end(EndNote end) {
  if (std::exchange(end_, end)) return;
  end_is_due_ = true;
  if (!busy_) return run_chore();
  // The note needs no sync, and the daemon may exit before the one under way returns.
  compactor_.run([shared = shared_, end] { shared->folder.hurry_end(end); });
}

void Disk::withdraw_contest() {
  compactor_.run([dir = shared_->folder.path()] { pset::withdraw_contest(dir); });
}

void Disk::compact(const CompactionOrder& order) {
  struct Outcome {
    Result<Compaction> done;
    std::string damage;
  };
  const auto work = [order, stored = std::shared_ptr(log().clone())] {
    PSET_ASSERT(stored);
    Result<Compaction> done = pset::compact(*stored, order);
    return std::make_shared<Outcome>(Outcome{std::move(done), stored->damage()});
  };
  compactor_.ask(work, [this](const std::shared_ptr<Outcome>& outcome) {
    if (!outcome->damage.empty()) log().spoil(outcome->damage);
    owner_.on_compacted(std::move(outcome->done));
  });
}

void Disk::tick(Time now) {
  if (busy_ || inspect_at_ == kNever) return;
  if (now >= inspect_at_ || (log().wants_inspection() && !failed_)) run_chore();
}

// An inspection waits a little for a wake-up that is due anyway.
Time Disk::deadline() const {
  return busy_ || inspect_at_ == kNever ? kNever : inspect_at_ + kInspectionInterval;
}

void Disk::halt() {
  inspect_at_ = kNever;
  on_sockets_.clear();
}

// When writes follow each other without a pause, the look at the folder goes with one of them.
void Disk::run_chore() {
  const Time now = current_time();
  const bool looks_around = now >= inspect_at_ && !(px(64) && waiting_);
  if (looks_around) {
    inspect_at_ = now + (shared_->folder.is_settled() ? kSettledInterval : kInspectionInterval);
  }
  busy_ = true;
  log().prepare();
  shared_->write = std::exchange(waiting_, std::nullopt);
  const bool ends = std::exchange(end_is_due_, false);
  if (end_) shared_->folder.set_end(*end_);
  const auto chore = [shared = shared_, looks_around, ends] {
    if (ends) std::ignore = shared->folder.claim();
    shared->write ? shared->log->write(*shared->write) : shared->log->inspect();
    if (looks_around) shared->log->scrub();
    return looks_around ? shared->folder.restore(shared->log->stored(), shared->sockets)
                        : Result<>();
  };
  // A write that moves the base copies the log, and is never quick.
  if (!takeover_ || (shared_->write && shared_->write->snapshot))
    return worker_.ask(chore, std::bind_front(&Disk::end_chore, this));
  quick_chore_ = chore;
  uv_stop(loop_);
}

void Disk::do_quick_chore() {
  const std::function<Result<>()> chore = std::exchange(quick_chore_, nullptr);
  if (!chore || !takeover_) return;
  Result<> restored;
  takeover_->cover([&] { restored = chore(); });
  end_chore(restored);
}

void Disk::end_chore(const Result<>& restored) {
  busy_ = false;
  if (!restored) {
    logger_.complain(current_time(), "cannot restore this daemon's files",
                     restored.error().message);
  }
  for (auto& [name, listener] : std::exchange(shared_->sockets, {})) {
    const auto taker = on_sockets_.find(name);
    if (taker == on_sockets_.end()) continue;
    logger_.say(fmt::format("{} was removed; made it anew", name));
    taker->second(std::move(listener));
  }
  const LogKeeper::Settlement settled = log().settle();
  // What has happened to the log may have happened to the rest.
  if (!settled.note.empty() && inspect_at_ != kNever) inspect_at_ = Time();
  report(settled, std::exchange(shared_->write, std::nullopt).has_value());
  if (!busy_ && (waiting_ || end_is_due_)) run_chore();
}

void Disk::report(const LogKeeper::Settlement& settled, bool wrote) {
  if (!settled.note.empty()) logger_.say(settled.note);
  failed_ = settled.failure.has_value();
  if (settled.failure) {
    if (settled.failure->status == kBetterLog && inspect_at_ != kNever)
      better_log_ = settled.failure;
    waiting_.reset();
    owner_.on_disk_failed(*settled.failure, settled.lost);
  } else if (wrote) {
    owner_.on_written();
  }
}

}  // namespace pset
