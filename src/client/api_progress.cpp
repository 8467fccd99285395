// pset_progress.
#include <fcntl.h>

#include <cstdlib>
#include <vector>

#include "client/handles.hpp"
#include "local/mapping.hpp"
#include "local/progress_marks.hpp"
#include "local/rank_report.hpp"

namespace pset {
namespace {

ProgressMark unread_mark;
std::atomic<ProgressMark*> own_mark;

// A process with user ids, process ids or a /proc of its own can't open the launcher's memory. It
// sends its calls to the launcher's socket instead, and this mark then has the last that it sent.
ProgressMark sent_mark;
std::atomic<int32_t> sent_position;
constexpr std::chrono::nanoseconds kRestBetweenReports = std::chrono::milliseconds(100);

// The launcher's abstract socket, and then the one in the world's folder.
std::vector<launch::ReportAddress> find_sockets() {
  const char* const setting = std::getenv(launch::kLauncherVariable);
  const char* const colon = setting != nullptr ? std::strrchr(setting, ':') : nullptr;
  if (colon == nullptr) return {};
  std::vector sockets{launch::report_address(colon + 1)};
  if (const char* const world_file = std::getenv("PSET_WORLD_FILE")) {
    std::string path = world_file;
    path.replace(path.rfind('/') + 1, std::string::npos, launch::kProgressSocket);
    launch::ReportAddress in_folder{.password = sockets[0].password};
    path.copy(in_folder.socket.sun_path, sizeof in_folder.socket.sun_path - 1);
    sockets.push_back(in_folder);
  }
  return sockets;
}

bool send_progress() {
  // They are never freed: other threads may report while this one exits.
  static const auto* const kSockets = new std::vector(find_sockets());
  return std::ranges::any_of(*kSockets, [](const launch::ReportAddress& address) {
    return launch::send_report(address, {launch::Report::Kind::kProgress, sent_position});
  });
}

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
  if (!file) {
    sent_position = static_cast<int32_t>(position);
    if (!send_progress()) return fail_errno(fmt::format("open the launcher's memory, {}", path));
    own_mark = &sent_mark;
    return {};
  }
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
  if (own_mark == &sent_mark) {
    if (now.count() - sent_mark.nanoseconds < kRestBetweenReports.count()) return PSET_OK;
    send_progress();
  }
  own_mark.load()->nanoseconds.store(now.count(), std::memory_order_relaxed);
  return PSET_OK;
}
