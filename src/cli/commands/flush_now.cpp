#include "cli/commands/flush_now.hpp"

#include <thread>

#include "cli/commands.hpp"
#include "os/random_name.hpp"

namespace pset::cli {
namespace {

// One world's flush. It is of the commit that was the last at the first look, or of a later one.
class AskedFlush {
 public:
  explicit AskedFlush(std::string world) : world_(std::move(world)) {}

  [[nodiscard]] const std::string& world() const { return world_; }

  // Whether the commit is on disk. If not, it sees that a flush is under way.
  Result<bool> look(const Daemon& daemon) {
    const admin::Status status = must(admin::call(daemon.dir, admin::GetStatus{.world = world_}));
    const FlushState& disk = status.flush;
    if (!wanted_) wanted_ = {disk.unflushed.value_or(KeptCommit()).id, disk.serial};
    Result<bool> done = disk.has_flushed(wanted_->first, wanted_->second);
    if (done != false) return done;
    if (status.ended) return fail(PSET_ENDED, "the job has ended; see pset kept --in");
    if (status.supervised.empty())
      return fail(PSET_NOT_FOUND, "no launcher is left that could flush checkpoint {}",
                  wanted_->first.number);
    if (disk.open || disk.is_resuming()) return false;
    const FlushNote note{.serial = disk.serial,
                         .what = FlushBegun{Occasion::kRoutine, launch::random_name().substr(0, 8)},
                         .world = world_};
    const Result<admin::Status> begun = admin::call(daemon.dir, admin::Submit{note});
    if (!begun && begun.error().status == PSET_NO_QUORUM) throw Failure(begun.error());
    return false;
  }

 private:
  std::string world_;
  std::optional<std::pair<CheckpointId, uint64_t>> wanted_;  // with the serial at that time
};

}  // namespace

void flush_last_commits(const Daemon& daemon, const std::vector<std::string>& worlds) {
  std::vector<AskedFlush> flushes(worlds.begin(), worlds.end());
  std::optional<Error> failure;
  while (true) {
    std::erase_if(flushes, [&](AskedFlush& flush) {
      const Result<bool> done = flush.look(daemon);
      if (!done && !failure) {
        failure = done.error();
        if (worlds.size() > 1) failure->message.insert(0, flush.world() + ": ");
      }
      return done != false;
    });
    if (flushes.empty()) break;
    std::this_thread::sleep_for(kPollInterval);
  }
  if (failure) throw Failure(*failure);
}

}  // namespace pset::cli
