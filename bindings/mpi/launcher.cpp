#include "launcher.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <mutex>
#include <utility>

#include "local/keep_folders.hpp"
#include "refusal.hpp"
#include "sigterm.hpp"

namespace pset::mpi {
namespace {

RankBoard* board = nullptr;
bool is_board_shared = false;
size_t position = 0;
int folder = -1;  // the launcher's for this node's ranks
std::mutex places_mutex;

// Null behind a wrapper that hides the launcher, as a container may.
RankBoard* map_board() {
  const char* const path = std::getenv(kBoardVariable);
  const char* const variable = std::getenv("PSET_LOCAL_RANK");
  if (path == nullptr || variable == nullptr) return nullptr;
  const size_t slot = std::strtoul(variable, nullptr, 10);
  const int file = slot < std::tuple_size_v<ProgressMarks> ? ::open(path, O_RDWR | O_CLOEXEC) : -1;
  if (file < 0) return nullptr;
  void* const memory =
      ::mmap(nullptr, sizeof(RankBoard), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  ::close(file);
  if (memory == MAP_FAILED) return nullptr;
  position = slot;
  return static_cast<RankBoard*>(memory);
}

bool is_launchers(const std::string& set) {
  const char* const launched = std::getenv("PSET_SET");
  return launched != nullptr && set == launched;
}

}  // namespace

void join_launcher() {
  for (const char* name : {"PSET_WORLD_JOB", "PSET_VERSION", "PSET_STAMP"}) ::setenv(name, "", 1);
  board = map_board();
  is_board_shared = board != nullptr;
  if (!is_board_shared) board = static_cast<RankBoard*>(std::calloc(1, sizeof(RankBoard)));
  board->ranks[position].rebuilds = 2;
  if (is_board_shared) put_off_death(*board, board->ranks[position]);
  if (const char* const name = std::getenv("PMIX_SERVER_TMPDIR"))
    folder = ::open(name, O_PATH | O_CLOEXEC);
}

Whereabouts::Whereabouts(const std::string& whole) {
  require(is_board_shared || is_launchers(whole),
          fmt::format("this rank can't open ${}, so it can meet only on the launcher's set",
                      kBoardVariable));
  const std::scoped_lock lock(places_mutex);
  auto& places = board->ranks[position].places;
  place_ = std::ranges::find(places, '\0', [](const HeldPlace& place) { return place.set[0]; });
  require(place_ != places.end(), fmt::format("at most {} handles can be open", places.size()));
  place_->set = {};
  whole.copy(place_->set.data(), PSET_MAX_NAME);
}

Whereabouts::~Whereabouts() {
  enter_rebuild();
  const std::scoped_lock lock(places_mutex);
  place_->set[0] = '\0';
}

void Whereabouts::enter_rebuild() {
  place_->epoch = 0;
  board->ranks[position].at_work = false;
  board->ranks[position].rebuilds |= 1;
}

void Whereabouts::take_place(const View& view) {
  place_->epoch = view.epoch();
  board->ranks[position].at_work = true;
  board->ranks[position].rebuilds |= 1;
}

void Whereabouts::fail_rebuild() {
  place_->epoch = 0;
  RankEntry& entry = board->ranks[position];
  const auto is_held = [](const HeldPlace& place) { return place.epoch != 0; };
  if (std::ranges::none_of(entry.places, is_held)) entry.rebuilds = (entry.rebuilds | 1) + 1;
}

std::optional<Timeout> silence_limit() {
  const Timeout limit(board->silence_limit_ms.load());
  return limit == Timeout() ? std::nullopt : std::optional(limit);
}

bool are_evictions_held() { return board->is_held; }

void report_moving_transfer() { board->ranks[position].rebuilds += 2; }

bool has_lost_files() {
  struct stat status {};
  return ::fstat(folder, &status) == 0 && status.st_nlink == 0;
}

void export_world(uint64_t job, const Set& whole) {
  ::setenv("PSET_STAMP", fmt::format("{:016x}", whole.stamp()).c_str(), 1);
  if (!is_launchers(whole.name())) return;
  ::setenv("PSET_WORLD_JOB", std::to_string(job).c_str(), 1);
  ::setenv("PSET_VERSION", std::to_string(whole.version()).c_str(), 1);
}

bool keeps_checkpoints_of(const std::string& whole) {
  return std::getenv("PSET_KEEP") != nullptr && is_launchers(whole);
}

std::optional<int64_t> enter_keep_folder(const Set& whole, uint32_t rank) {
  namespace fs = std::filesystem;
  if (!keeps_checkpoints_of(whole.name())) return PSET_NO_VALUE;
  const fs::path link = std::getenv("PSET_KEEP");
  const fs::path homes = keep_folders::homes_in(link.parent_path(), whole.version());
  std::error_code missing;
  const fs::path number = fs::read_symlink(keep_folders::kept_link_in(homes), missing);
  if (missing) return std::nullopt;
  fs::remove(link);
  fs::create_directory_symlink(keep_folders::home_in(homes, rank), link);
  return std::stoll(number);
}

}  // namespace pset::mpi
