#include "keep/runner.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <array>

#include "base/lists.hpp"
#include "local/keep_folders.hpp"
#include "local/seal.hpp"
#include "local/unix_socket.hpp"

namespace pset::keep {
namespace {

namespace fs = std::filesystem;

// Rank 0's seal waits so long at most for the daemon to say where the log stands.
constexpr Duration kGlanceLimit = std::chrono::milliseconds(100);

void answer(const Descriptor& socket, const Result<>& outcome) {
  const Error error = outcome ? Error{PSET_OK} : outcome.error();
  seal::send_last(socket, encode(seal::Reply{error.status, error.message}));
}

bool has_hung_up(const Descriptor& socket) {
  pollfd watched{socket.get(), 0};
  return poll(&watched, 1, 0) > 0;
}

std::optional<MemoryCheckpoint> last_in(const admin::Status& status) {
  std::optional<MemoryCheckpoint> last = status.in_memory;
  if (last) last->why.clear();  // roles are compared anew: the set that changed may be gone
  const std::optional<WorldCheckpoint>& disk = status.on_disk;
  if (last && disk && disk->index > last->sealed_at && disk->value > last->id.number)
    last->why = fmt::format("checkpoint {} on disk is newer", disk->value);
  return last;
}

}  // namespace

Runner::Runner(Settings settings, Store& store, World world, Cast cast)
    : settings_(std::move(settings)),
      store_(store),
      cast_(std::move(cast)),
      set_(world.set),
      homes_(keep_folders::homes_in(store.root(), set_.version.value)),
      bell_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      machine_(std::move(world), store.holdings(), std::bind_front(&Runner::fits_its_rank, this)) {}

Result<> Runner::start(const Runner* before) {
  if (threads_.stop_descriptor() < 0 || ranks_threads_.stop_descriptor() < 0 || !bell_)
    return fail_errno("make an event descriptor");
  return make_folder(homes_)
      .and_then([&] { return listen_at(homes_, seal::kSocketName); })
      .map([&](Descriptor ranks) {
        ranks_ = std::move(ranks);
        step([&] {
          if (before) discard(before->homes_);
          ranks_threads_.spawn([this] { accept_ranks(); });
          threads_.spawn([this] { recall(); });
          threads_.spawn([this] { watch_homes(); });
        });
      });
}

Runner::~Runner() { stop(); }

void Runner::stop() {
  const std::lock_guard lock(mutex_);
  stopped_ = true;
  threads_.stop();
  callers_.clear();  // in place they live on, and must come to the next world
}

bool Runner::reap() {
  ranks_threads_.reap();
  return threads_.reap();
}

void Runner::join() {
  threads_.stop();
  ranks_threads_.join();
  threads_.join();
}

void Runner::gathered(const std::vector<std::string_view>& parts) {
  step([&] { machine_.gathered(parts); });
}

News Runner::take_news(Duration elapsed) {
  step([&] { machine_.tick(elapsed); });
  const std::lock_guard lock(mutex_);
  eventfd_t rings = 0;
  eventfd_read(bell_.get(), &rings);
  return std::exchange(news_, {});
}

std::map<std::string, std::string> Runner::variables_for(uint32_t rank) const {
  std::map<std::string, std::string> variables{{"PSET_KEEP", home_of(rank)}};
  if (const std::optional<int64_t> number = kept_number()) {
    variables["PSET_KEPT"] = std::to_string(*number);
    variables["PSET_KEPT_FROM"] = restored_ ? "memory" : "disk";
  }
  return variables;
}

// ---- Under the lock ----

void Runner::step(const std::function<void()>& events) {
  const std::lock_guard lock(mutex_);
  if (stopped_) return;
  events();
  for (const Effect& effect : machine_.flush())
    std::visit([this](const auto& one) { on(one); }, effect);
}

News& Runner::news() {
  eventfd_write(bell_.get(), 1);
  return news_;
}

void Runner::on(const Verify& verify) {
  threads_.spawn([this, part = verify.part] {
    // A guest's files are out of every rank's reach, so their bytes are checked only once the ranks
    // run. But whoever cleans /dev/shm may have removed some.
    const Store::Entry entry = store_.find(part);
    if (entry.checksum && !entry.was_ours && !cast_.at_start.contains(part.rank) &&
        list_folder(store_.path_of(part)).map(&Listing::footprint) == entry.footprint) {
      return step([&] { machine_.verified(part, *entry.checksum); });
    }
    do {
      const Result<Checksum> checksum = checksum_quickly(store_.path_of(part), store_.streams());
      if (checksum || is_damage(checksum.error()))
        return step([&] { machine_.verified(part, checksum); });
    } while (threads_.pause());
  });
}

void Runner::on(const GiveWay& give_way) {
  threads_.spawn(
      [this, swap = Swap{set_, give_way.why}] { std::ignore = submit(settings_, {swap}); });
}

void Runner::on(const Record& record) {
  MemoryCheckpoint checkpoint = record.checkpoint;
  if (const auto sealed = sealed_at_.extract(checkpoint.id)) checkpoint.sealed_at = sealed.mapped();
  threads_.spawn([=, this] { this->record(checkpoint); });
}

void Runner::on(const Send& send) {
  threads_.spawn([=, this] { std::ignore = call(send.to, send.message); });
}

// The store must know before older parts are dropped, or a handover would find nothing to keep.
void Runner::on(const Committed& committed) {
  store_.note_committed(committed.id);
  news().committed = committed.id;
  note_commit(committed.id);
}

void Runner::on(const Drop& drop) {
  if (settings_.disk) settings_.disk->hold(drop.part);
  store_.forget(drop.part);
  discard(store_.path_of(drop.part));
  if (drop.part.id == restored_) discard(home_of(drop.part.rank) / "last");
}

void Runner::on(const StartRanks& start) {
  store_.note_started(set_.version);
  threads_.spawn([this] { watch_copies(); });
  threads_.spawn([=, this] {
    Result<> made = make_homes(start.last);
    if (made && !start.last) made = restore_from_disk();
    step([&] {
      restored_ = start.last;
      const std::string number = std::to_string(kept_number().value_or(PSET_NO_VALUE));
      if (made && symlink(number.c_str(), keep_folders::kept_link_in(homes_).c_str()) != 0)
        made = fail_errno("write in " + homes_.string());
      ready_ = made.has_value();
      news().failure = made ? "" : made.error().message;
    });
  });
}

// A rank may go by the sets that it started with, or follow the directory.
void Runner::on(const Seal& seal) {
  const Caller& caller = callers_.at(seal.part.rank);
  std::vector<Role> roles{cast_.at_start.at(seal.part.rank)};
  // A rank that is in no set has been replaced, so its seal will not be committed anyway.
  if (!caller.role.places.empty() && !fits(roles[0], caller.role) &&
      !std::exchange(told_of_roles_, true)) {
    on(
        Say{fmt::format("rank {} has changed its sets since {} began, so no checkpoint in memory "
                        "from {} on can be restored; commit one on disk",
                        seal.part.rank, to_string(set_), seal.part.id.number)});
  }
  add_once(roles, caller.role);
  store_.add(
      seal.part,
      {.roles = std::move(roles), .footprint = caller.listing.footprint(), .was_ours = true});
  if (seal.part.rank == 0) sealed_at_[seal.part.id] = caller.sealed_at;
  take_files(seal.part.rank, store_.path_of(seal.part), {});
}

void Runner::on(const Skip& skip) {
  const fs::path draft = store_.new_draft();
  take_files(skip.part.rank, draft,
             fail(PSET_TIMED_OUT,
                  "checkpoint {} is not kept, since the ranks or their copies are too far apart",
                  skip.part.id.number));
  discard(draft);
}

// Freeing gigabytes takes a while, and the name may be needed again before that.
void Runner::discard(const fs::path& folder) {
  const std::shared_future<void> move = move_into(folder);
  moves_.erase(folder);
  if (move.valid()) {
    return threads_.spawn([=] {
      move.wait();
      remove_folder(folder);
    });
  }
  const fs::path draft = store_.new_draft();
  if (::rename(folder.c_str(), draft.c_str()) == 0) threads_.spawn([=] { remove_folder(draft); });
}

// Many files take seconds to move. Under the lock that would block the launcher, whose ranks would
// lose their lease. If the files are not moved, their copy fails, and with it the checkpoint.
void Runner::take_files(uint32_t rank, const fs::path& to, const Result<>& outcome) {
  std::promise<void> done;
  moves_[to] = done.get_future();
  threads_.spawn([waiting = std::move(callers_.extract(rank).mapped()),
                  from = home_of(rank) / "next", to, outcome, done = std::move(done)]() mutable {
    const Caller caller = std::move(waiting);  // so its socket closes before this thread is reaped
    // A rank whose call was killed may be writing its next files by now.
    if (!has_hung_up(caller.socket))
      answer(caller.socket, move_files(caller.listing, from, to).and_then([&] { return outcome; }));
    done.set_value();
  });
}

std::shared_future<void> Runner::move_into(const fs::path& folder) const {
  const auto move = moves_.find(folder);
  if (move == moves_.end() || move->second.wait_for(Duration()) == std::future_status::ready)
    return {};
  return move->second;
}

// ---- On threads ----

// A daemon that has restarted may be in touch, and yet behind the meeting that began this world.
void Runner::recall() {
  do {
    const Result<admin::Status> status = declare(settings_);
    if (!status || status->world.set.version < set_.version) continue;
    glanced_ = status->applied;
    return step([&] {
      rejected_ = status->flush.rejected_before(set_.version);
      machine_.recalled(distrusted(last_in(*status), status->flush));
    });
  } while (threads_.pause());
}

// A refusal means that the job has ended, or else that the runner is about to be stopped.
void Runner::record(const MemoryCheckpoint& checkpoint) {
  // Nothing depends on the note of a dropped checkpoint, so that is tried once.
  while (!submit(settings_, {checkpoint}) && checkpoint.fate != MemoryCheckpoint::Fate::kDropped) {
    if (!threads_.pause()) return;
    // On slow disks a request that timed out may have been committed since.
    const Result<admin::Status> status = read_log(settings_);
    const std::optional<MemoryCheckpoint> last = status ? status->in_memory : std::nullopt;
    if (last && last->id == checkpoint.id && last->fate == checkpoint.fate) break;
    // The log takes nothing once the job has its status. But no world follows, so our word is
    // enough.
    if (status && status->ended && status->world.set == set_) break;
  }
  step([&] { machine_.recorded(); });
}

void Runner::accept_ranks() {
  while (true) {
    std::array watched{pollfd{ranks_threads_.stop_descriptor(), POLLIN},
                       pollfd{ranks_.get(), POLLIN}};
    poll(watched.data(), watched.size(), -1);
    if (watched[0].revents != 0) break;
    Descriptor socket = accept_from(ranks_);
    if (!socket && errno != EAGAIN && !ranks_threads_.pause()) break;  // out of descriptors
    if (!socket) continue;
    ranks_threads_.spawn(
        [this, socket = std::move(socket)]() mutable { serve_rank(std::move(socket)); });
  }
  ranks_ = {};  // or a rank that outlives this world would wait in its next call
}

void Runner::serve_rank(Descriptor socket) {
  const std::string bytes = seal::receive_all(socket, ranks_threads_.stop_descriptor());
  const Result<seal::Request> request = decode<seal::Request>(bytes);
  if (bytes.empty() || !request) return;
  bool is_heard = request->verb == seal::Verb::kReject;
  step([&] { is_heard = true; });
  if (!is_heard) return;
  const uint32_t rank = request->rank;
  if (!cast_.at_start.contains(rank))
    return answer(socket, fail(PSET_NOT_FOUND, "rank {} does not run on this node", rank));
  if (request->verb == seal::Verb::kLeave) return hold_leaver(*request);
  if (request->verb != seal::Verb::kSeal) return serve_question(socket, *request);
  fs::path lender;
  step([&] { lender = restored_ ? store_.path_of({*restored_, rank}) : ""; });
  Result<Listing> listing = list_finished(home_of(rank) / "next", settings_.limit_bytes, lender);
  if (!listing) {
    step([&] { machine_.refused(rank, request->number); });
    return answer(socket, tl::unexpected(listing.error()));
  }
  Caller caller{std::move(socket), std::move(*listing), cast_.latest(rank)};
  if (rank == 0) {
    const auto status = read_log(settings_, {}, kGlanceLimit);
    if (status && status->world.set == set_) glanced_ = status->applied;
    caller.sealed_at = glanced_;
  }
  step([&] {
    const Result<> asked = machine_.seal(rank, request->number);
    if (!asked) return answer(caller.socket, asked);
    callers_[rank] = std::move(caller);
    last_seal_ = std::max(last_seal_, std::optional(CheckpointId{set_.version, request->number}));
  });
}

Result<> Runner::make_homes(std::optional<CheckpointId> last) const {
  Result<> made;
  for (const auto& [rank, role] : cast_.at_start) {
    const fs::path home = home_of(rank);
    if (made) made = make_folder(home).and_then([&] { return make_folder(home / "next"); });
    if (last) store_.note_lent({*last, rank});
    if (made && last) made = link_files(store_.path_of({*last, rank}), home / "last");
  }
  return made;
}

// No rank could seal any more, and other nodes' files have lost a copy. A new world mends both.
void Runner::watch_homes() const {
  const WorldNote note{
      set_, RestartAsked{"a node's files in /dev/shm were removed", RestartCause::kLostFiles}};
  while (threads_.pause()) {
    if (access(homes_.c_str(), F_OK) == 0 || errno != ENOENT) continue;
    if (submit(settings_, {note})) return;
  }
}

bool Runner::fits_its_rank(const Part& part) const {
  return std::ranges::all_of(store_.find(part).roles, [&](const Role& role) {
    return fits(role, cast_.at_start.at(part.rank));
  });
}

fs::path Runner::home_of(uint32_t rank) const { return keep_folders::home_in(homes_, rank); }

}  // namespace pset::keep
