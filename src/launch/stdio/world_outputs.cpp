#include "launch/stdio/world_outputs.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include "wire/stream.hpp"

namespace pset::launch {

Result<Output*> WorldOutputs::open(const Plan& plan) {
  drop_finished();
  Result<Descriptor> lock = plan.many_worlds ? open_lock() : Descriptor();
  if (!lock) return tl::unexpected(lock.error());
  const int shared = *lock ? lock->get() : lock_;
  return Output::open(plan.slots, plan.label, shared, plan.many_worlds ? plan.set : "")
      .map([&](std::unique_ptr<Output> output) {
        return entries_.emplace_back(Entry{std::move(*lock), std::move(output)}).output.get();
      });
}

Result<Descriptor> WorldOutputs::open_lock() {
  if (lock_ < 0 && !own_lock_) own_lock_ = Descriptor(memfd_create("pset-output", MFD_CLOEXEC));
  const std::string path = fmt::format("/proc/self/fd/{}", lock_ < 0 ? own_lock_.get() : lock_);
  Descriptor lock(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!lock) return fail_errno("open a lock for a world's output");
  return lock;
}

void WorldOutputs::close(Output& output) {
  output.close();
  drop_finished();
}

void WorldOutputs::drop_finished() {
  entries_.remove_if([this](const Entry& entry) {
    if (!entry.output->has_finished()) return false;
    note_loss_of(*entry.output);
    return true;
  });
}

void WorldOutputs::note_loss_of(const Output& output) {
  std::string why = output.loss();
  if (!why.empty() && !output.world().empty()) lossy_worlds_.insert(output.world());
  if (loss_.empty()) loss_ = std::move(why);
}

std::string WorldOutputs::loss() {
  drop_finished();
  for (const Entry& entry : entries_) note_loss_of(*entry.output);
  return loss_;
}

bool WorldOutputs::is_drained() {
  drop_finished();
  return std::ranges::all_of(entries_, [](const Entry& one) { return one.output->is_drained(); });
}

bool WorldOutputs::finish(Duration limit) {
  const auto is_over = [&](const Entry& entry) {
    return entry.output->has_finished() ||
           (entry.output->hung_for(current_time()) >= limit && limit != Duration());
  };
  // They are timed side by side, so that many files on one hung server cost the limit only once.
  for (const Entry& entry : entries_) entry.output->close();
  while (entries_.size() > 1 && std::ranges::count_if(entries_, is_over) < std::ssize(entries_))
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  bool is_written = true;
  for (Entry& entry : entries_) {
    const bool has_finished = entry.output->finish(limit);
    note_loss_of(*entry.output);
    if (!has_finished) std::ignore = entry.output.release();
    is_written = is_written && has_finished;
  }
  entries_.clear();
  return is_written;
}

}  // namespace pset::launch
