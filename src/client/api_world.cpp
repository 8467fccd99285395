// A meeting's result in a file, by which a process manager hands it to the programs that it starts.
#include <cstdlib>
#include <fstream>

#include "client/handles.hpp"

namespace pset {
namespace {

constexpr std::string_view kBanner = "pset world 1\n";

struct SavedWorld {
  JobId job;
  std::string name;
  uint64_t meeting = 0;
  Past past;
  int64_t value = PSET_NO_VALUE;
  std::string snapshot;
  PSET_FIELDS(job, name, meeting, past, value, snapshot)
};

Result<> write_all(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t size = ::write(descriptor, bytes.data(), bytes.size());
    if (size < 0 && errno != EINTR) return fail_errno("save the world");
    bytes.remove_prefix(std::max<ssize_t>(size, 0));
  }
  return {};
}

Result<Answer> to_answer(const SavedWorld& saved) {
  return View::from_snapshot(saved.snapshot).and_then([&](const View& view) -> Result<Answer> {
    SetPointer set = view.find(saved.name);
    if (!set || saved.meeting == 0) return fail(PSET_BAD_ARGUMENT, "it holds no meeting");
    return Answer{.view = std::make_shared<SharedView>(view),
                  .set = std::move(set),
                  .value = saved.value,
                  .meeting = saved.meeting,
                  .past = saved.past};
  });
}

Result<> load_world(const std::string& path, pset_result& result) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return fail_errno("open " + path, PSET_NOT_FOUND);
  const std::string bytes(std::istreambuf_iterator<char>(file), {});
  const auto load = [&](const SavedWorld& saved) {
    return to_answer(saved).map([&](Answer&& met) { result = to_result(saved.job, met); });
  };
  if (bytes.starts_with(kBanner) &&
      decode<SavedWorld>(std::string_view(bytes).substr(kBanner.size())).and_then(load)) {
    return {};
  }
  return fail(PSET_BAD_ARGUMENT, "{} is not a world that this version of pset has saved", path);
}

}  // namespace
}  // namespace pset

using namespace pset;

pset_status pset_world_save(const pset_result* met, int descriptor) {
  return guarded([&]() -> Result<> {
    if (!met) return null_argument("met");
    if (!met->view || !met->set || met->meeting == 0) {
      return fail(PSET_BAD_ARGUMENT, "only the whole result of a meeting can be saved");
    }
    const SavedWorld saved{met->set->provenance.job,
                           met->set->set->id.name,
                           met->meeting,
                           met->set->past,
                           met->value,
                           met->view->view->snapshot()};
    return write_all(descriptor, std::string(kBanner) + encode(saved));
  });
}

pset_status pset_world(pset_result* result) {
  return guarded([&]() -> Result<> {
    if (!result) return null_argument("result");
    *result = {};
    const char* path = std::getenv("PSET_WORLD_FILE");
    if (path && *path) return load_world(path, *result);
    return fail(PSET_NOT_FOUND, "PSET_WORLD_FILE is not set: `pset launch` did not start this");
  });
}
