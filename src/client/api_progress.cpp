// pset_progress.
#include <fcntl.h>

#include <cstdlib>

#include "client/handles.hpp"
#include "local/mapping.hpp"
#include "local/progress_marks.hpp"

namespace pset {
namespace {

ProgressMark unread_mark;
std::atomic<ProgressMark*> own_mark;

Result<> find_mark() {
  const char* path = std::getenv(kProgressVariable);
  const char* rank = std::getenv("PSET_LOCAL_RANK");
  if (!path || !rank) {
    own_mark = &unread_mark;
    return {};
  }
  const uint64_t position = std::strtoull(rank, nullptr, 10);
  if (position >= std::tuple_size_v<ProgressMarks>)
    return fail(PSET_BAD_ARGUMENT, "no launcher gives PSET_LOCAL_RANK={}", rank);
  const Descriptor file(::open(path, O_RDWR | O_CLOEXEC));
  if (!file) return fail_errno(fmt::format("open the launcher's memory, {}", path));
  return Mapping::map(file.get(), sizeof(ProgressMarks), Mapping::Access::kWrite)
      .map([&](Mapping&& mapping) {
        // It is never unmapped: other threads may report while this one exits.
        static const Mapping* const kept = new Mapping(std::move(mapping));
        own_mark = &kept->as<ProgressMarks>()[position];
      });
}

}  // namespace
}  // namespace pset

using namespace pset;

pset_status pset_progress() {
  if (own_mark == nullptr) {
    if (const pset_status status = guarded(find_mark); status != PSET_OK) return status;
  }
  const std::chrono::nanoseconds now = std::chrono::steady_clock::now().time_since_epoch();
  own_mark.load()->nanoseconds.store(now.count(), std::memory_order_relaxed);
  return PSET_OK;
}
