// The Runner's dealings with checkpoints on disk, and its ranks' waits and rejections.
#include <poll.h>

#include <array>

#include "keep/runner.hpp"
#include "wire/stream.hpp"

namespace pset::keep {
namespace {

constexpr std::chrono::milliseconds kPatienceInterval{100};

tl::unexpected<Error> world_is_over() {
  return fail(seal::Reply().status, "{}", seal::Reply().message);
}

// A negative descriptor never ends the wait.
Result<> check_wanted(int stop, int caller) {
  std::array watched{pollfd{stop, POLLIN}, pollfd{caller, 0}};
  return poll(watched.data(), watched.size(), 0) > 0 ? world_is_over() : Result<>();
}

Time deadline_after(int64_t timeout_ms) {
  const std::chrono::milliseconds timeout(timeout_ms);
  return timeout_ms < 0 || timeout > std::chrono::years(1) ? kNever : current_time() + timeout;
}

}  // namespace

void Runner::note_commit(CheckpointId id) {
  if (!std::exchange(last_commit_, id) && from_disk_) {
    for (const auto& [rank, role] : cast_.at_start) discard(home_of(rank) / "last");
  }
  committed_.notify_all();
}

// All nodes go by what rank 0's says.
std::optional<MemoryCheckpoint> Runner::distrusted(std::optional<MemoryCheckpoint> last,
                                                   const FlushState& disk) const {
  if (last && cast_.is_last_chance && disk.can_go_back())
    last->why = "the world keeps crashing after it, and tries an earlier one";
  return last;
}

Result<> Runner::restore_from_disk() {
  if (!settings_.disk) return {};
  uint32_t size = 0;
  step([&] { size = machine_.world().size; });
  if (size == 0) return world_is_over();
  return settings_.disk
      ->restore(
          {set_.version, size, cast_.at_start, homes_, cast_.is_last_chance, cast_.max_rejections},
          [&] { return check_wanted(threads_.stop_descriptor(), -1); })
      .map([&](std::optional<int64_t> number) {
        step([&] {
          from_disk_ = number;
          if (!cast_.is_last_chance || rejected_) news().gone_back_to = number.value_or(INT64_MIN);
        });
      });
}

void Runner::serve_question(const Descriptor& socket, const seal::Request& request) {
  const Time deadline = deadline_after(request.timeout_ms);
  const auto patience = [&]() -> Result<> {
    if (current_time() < deadline) return check_wanted(threads_.stop_descriptor(), socket.get());
    return fail(PSET_TIMED_OUT, "checkpoint {} has not got there yet", request.number);
  };
  const Result<int64_t> reached =
      request.verb == seal::Verb::kReject      ? reject(request).map([] { return PSET_NO_VALUE; })
      : request.verb == seal::Verb::kAwaitDisk ? await_disk(request, patience)
                                               : await_memory(request, patience);
  seal::send_last(socket,
                  encode(reached ? seal::Reply{PSET_OK, "", *reached}
                                 : seal::Reply{reached.error().status, reached.error().message}));
}

// What was restored from the disk has version 0. So has the answer to a look that finds nothing.
Result<CheckpointId> Runner::await_commit(const seal::Request& request,
                                          const DiskTier::Patience& patience) {
  std::unique_lock lock(mutex_);
  while (!stopped_) {
    const CheckpointId last =
        last_commit_.value_or(CheckpointId{{}, from_disk_.value_or(PSET_NO_VALUE)});
    if (request.number == PSET_NO_VALUE) return last;
    if (last.version == set_.version && last.number >= request.number) return last;
    if (machine_.unsettled(request.rank) < request.number) {
      if (last.version != set_.version && last.number == request.number) return last;
      return fail(PSET_NOT_FOUND,
                  "checkpoint {} was skipped or dropped, or this rank has not sealed it",
                  request.number);
    }
    if (const Result<> goes_on = patience(); !goes_on) return tl::unexpected(goes_on.error());
    committed_.wait_for(lock, kPatienceInterval);
  }
  return world_is_over();
}

// A commit is safe only with two copies, of which one may be the disk's.
Result<int64_t> Runner::await_memory(const seal::Request& request,
                                     const DiskTier::Patience& patience) {
  return await_commit(request, patience).and_then([&](CheckpointId id) -> Result<int64_t> {
    bool has_one_copy = false;
    step([&] { has_one_copy = with_one_copy_ >= id && id.version == set_.version; });
    if (!has_one_copy || request.number == PSET_NO_VALUE) return id.number;
    return settings_.disk->await_flush(id, patience).map_error([&](const Error& error) {
      if (error.status != PSET_SYSTEM_ERROR) return error;
      return Error{PSET_NOT_FOUND, fmt::format("checkpoint {} has only one copy, and {}", id.number,
                                               error.message)};
    });
  });
}

Result<int64_t> Runner::await_disk(const seal::Request& request,
                                   const DiskTier::Patience& patience) {
  if (request.number == PSET_NO_VALUE) {
    return read_log(settings_).map([](const admin::Status& status) {
      return status.flush.list.empty() ? PSET_NO_VALUE : status.flush.list[0].number;
    });
  }
  if (!settings_.disk)
    return fail(PSET_BAD_ARGUMENT, "no checkpoint reaches the disk without --flush");
  return await_commit(request, patience).and_then([&](CheckpointId id) {
    return id.version == Version() ? id.number : settings_.disk->await_flush(id, patience);
  });
}

// A rank that went on could exit, or seal, before its launcher has heard of the restart.
Result<> Runner::reject(const seal::Request& request) const {
  Rejection rejection{.world = set_.version, .by_program = true, .reason = request.reason};
  if (request.number != PSET_NO_VALUE) rejection.from = request.number;
  const FlushNote note{.what = rejection, .world = settings_.world};
  bool is_logged = false;
  do {
    if (is_logged) continue;
    const Result<admin::Status> status = submit(settings_, {note});
    const pset_status outcome = status ? PSET_OK : status.error().status;
    if (outcome == PSET_NOT_FOUND) return tl::unexpected(status.error());
    if (outcome == PSET_ENDED) return tl::unexpected(status.error());
    is_logged = outcome == PSET_OK;
  } while (threads_.pause());
  if (is_logged) return {};
  // Another rank's rejection may have ended the world before ours came.
  const Result<admin::Status> status = read_log(settings_);
  const std::optional<Rejection> logged = status ? status->flush.rejection : std::nullopt;
  const bool is_covered = logged && logged->world == set_.version &&
                          (!rejection.from || logged->from <= rejection.from);
  return is_covered ? Result<>() : world_is_over();
}

}  // namespace pset::keep
