// What a Runner does for the last seal of its world, which no later seal waits for.
#include "keep/runner.hpp"
#include "wire/stream.hpp"

namespace pset::keep {

std::optional<int64_t> Runner::unsettled() {
  const std::lock_guard lock(mutex_);
  return stopped_ ? std::nullopt : machine_.unsettled();
}

bool Runner::awaits_commit(uint32_t rank) {
  const std::lock_guard lock(mutex_);
  return !stopped_ && machine_.unsettled(rank).has_value();
}

bool Runner::is_settling() {
  const std::lock_guard lock(mutex_);
  if (stopped_ || !machine_.unsettled() || has_neighbour_left_) return false;
  if (!std::exchange(watches_neighbours_, true)) {
    for (const Address peer : machine_.neighbours())
      threads_.spawn([=, this] { watch_neighbour(peer); });
  }
  return true;
}

// A commit needs every node's report. So a neighbour that leaves has either seen the commit, or has
// a rank that will never seal. In both cases we are of no further use, and our other neighbours
// then find the same.
void Runner::watch_neighbour(Address peer) {
  while (threads_.pause()) {
    const Result<Held> held =
        ask(settings_.identity, peer, store_.world(), {}, threads_.stop_descriptor());
    if (held ? !held->leaving : !is_refusal(held.error())) continue;
    if (held) store_.note_committed(held->committed);
    has_neighbour_left_ = true;
    return;
  }
}

// The rank goes on when its socket closes.
void Runner::hold_leaver(const seal::Request& request) {
  using std::chrono::milliseconds;
  if (settings_.leave_limit == Duration()) return;
  auto limit = std::chrono::ceil<milliseconds>(settings_.leave_limit);
  if (request.timeout_ms >= 0) limit = std::min(limit, milliseconds(request.timeout_ms));
  const Time deadline = current_time() + limit;
  std::unique_lock lock(mutex_);
  while (const std::optional<int64_t> number = machine_.unsettled(request.rank)) {
    if (stopped_) return;
    if (current_time() >= deadline) {
      return on(Say{fmt::format("rank {} leaves before checkpoint {} is committed, and gives it up",
                                request.rank, *number)});
    }
    committed_.wait_for(lock, milliseconds(100));
  }
}

std::optional<int64_t> Runner::uncommitted(const SetName& world) {
  std::unique_lock lock(mutex_);
  const std::optional<CheckpointId> sealed = last_seal_;
  lock.unlock();
  if (world != set_ || !sealed || store_.committed() >= *sealed) return std::nullopt;
  // The log hears of a commit before most nodes do.
  const Result<admin::Status> status = read_log(settings_);
  if (status && status->in_memory && status->in_memory->id >= *sealed) return std::nullopt;
  return sealed->number;
}

std::vector<std::string> Runner::farewell() {
  if (!cast_.at_start.contains(0)) return {};
  // A launcher that the world has left behind has nothing of the log's last checkpoint.
  const Result<admin::Status> status = read_log(settings_);
  if (status && has_world_ended(*status)) return {};  // before the job did
  if (status && status->in_memory) store_.note_committed(status->in_memory->id);
  const CheckpointId committed = store_.committed();
  std::vector<std::string> lines;
  const std::lock_guard lock(mutex_);
  if (const std::optional<int64_t> number = machine_.unsettled(0);
      number && CheckpointId{set_.version, *number} > committed) {
    lines.push_back(fmt::format(
        "checkpoint {} was not committed, since the job ended before every rank's files were "
        "sealed and copied",
        *number));
  }
  if (!settings_.disk && store_.holdings().contains({committed, 0})) {
    lines.push_back(fmt::format("checkpoint {} is only in memory, and is given up with the job",
                                committed.number));
  }
  return lines;
}

}  // namespace pset::keep
