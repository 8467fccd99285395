#include "keep/service.hpp"

#include <sys/stat.h>

#include "base/address.hpp"
#include "base/hash.hpp"
#include "directory/layout_worlds.hpp"
#include "keep/launchers.hpp"
#include "keep/log_calls.hpp"
#include "keep/server.hpp"

namespace pset::keep {

constexpr int kPausesBetweenSweeps = 10;

Service::Service(Settings settings, std::filesystem::path root, uint32_t slots,
                 bool has_many_worlds, KeptWorld::MakeDisk make_disk)
    : settings_(std::move(settings)),
      root_(std::move(root)),
      slots_(slots),
      has_many_worlds_(has_many_worlds),
      make_disk_(std::move(make_disk)),
      streams_(std::make_shared<Streams>(slots)) {
  settings_.spares_ranks = std::bind_front(&Service::spares_ranks, this);
  settings_.spares_guests = std::bind_front(&Service::spares_guests, this);
  settings_.launchers = std::make_shared<LauncherCache>();
}

// One world's threads look at the other worlds, so all must have ended before any world goes.
Service::~Service() {
  for (const auto& world : all()) world->end();
  threads_.join();
  server_.reset();
  for (const auto& world : all()) world->close();
  worlds_.clear();
  remove_folder(root_);
}

Result<> Service::open() {
  if (threads_.stop_descriptor() < 0) return fail_errno("make an event descriptor");
  if (Result<> loaded = load_ciphers(); !loaded) return loaded;
  return listen_on(ip_of(settings_.identity.address)).and_then([&](Listener listener) {
    settings_.identity.address = listener.address;
    if (!has_many_worlds_) std::ignore = open_world("");
    const auto find_store = [this](const std::string& name) -> std::shared_ptr<Store> {
      const std::shared_ptr<KeptWorld> world = find(name);
      return {world, world ? &world->store() : nullptr};
    };
    server_ = std::make_unique<Server>(settings_.identity, std::move(listener.socket), find_store,
                                       std::bind_front(&Service::serve_peer, this));
    threads_.spawn([this] {
      // Also as a spare, or a world could wait for the node's last launcher to answer.
      while (!declare(settings_) && threads_.pause()) continue;
      for (uint64_t pauses = 1; has_many_worlds_ && threads_.pause(); ++pauses) {
        if (pauses % kPausesBetweenSweeps == 0) sweep();
      }
    });
    return server_->start();
  });
}

std::shared_ptr<KeptWorld> Service::open_world(const std::string& name) {
  Settings settings = settings_;
  if (has_many_worlds_) settings.world = name;
  const std::lock_guard lock(mutex_);
  std::shared_ptr<KeptWorld>& world = worlds_[settings.world];
  if (world) return world;
  // A count names the folder, since the last store of that world may still be going.
  const std::filesystem::path folder =
      has_many_worlds_ ? root_ / fmt::format("of.{}", ++stores_made_) : root_;
  for (const std::filesystem::path& one : {root_, folder}) mkdir(one.c_str(), 0700);
  world = std::make_shared<KeptWorld>(std::move(settings), folder, slots_, streams_, make_disk_);
  if (is_in_danger_ && world->disk() != nullptr) world->disk()->note_danger();
  return world;
}

std::shared_ptr<KeptWorld> Service::find(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const auto found = worlds_.find(name);
  return found == worlds_.end() ? nullptr : found->second;
}

Service::Worlds Service::all() const {
  const std::lock_guard lock(mutex_);
  Worlds worlds;
  for (const auto& [name, world] : worlds_) worlds.push_back(world);
  return worlds;
}

std::vector<std::string> Service::serve(Time now) {
  if (server_) server_->reap();
  std::unique_lock lock(mutex_);
  std::vector<std::string> lines = std::exchange(last_lines_, {});
  lock.unlock();
  for (const auto& world : all()) {
    world->tidy(now);
    world->take_disk_lines(lines);
  }
  return lines;
}

void Service::serve_peer(Link& link, const Envelope& envelope) {
  const auto* offered = std::get_if<Deposit>(&envelope.request);
  // The name goes into the path of the world's folder on disk.
  if (offered && has_many_worlds_ == find_fault(WorldTerms{envelope.world}).has_value()) return;
  const auto world = offered ? open_world(envelope.world) : find(envelope.world);
  if (world) world->serve_peer(link, envelope.request);
}

bool Service::spares_ranks(uint64_t footprint, uint64_t bytes_left) const {
  const Worlds worlds = all();
  const auto suffices = [&](bool counts_written) {
    uint64_t owed = 0;
    for (const auto& world : worlds) owed += world->owed_to_ranks(footprint, counts_written);
    return owed <= bytes_left;
  };
  return suffices(false) || suffices(true);
}

bool Service::spares_guests(uint64_t footprint, uint64_t bytes_left) const {
  uint64_t owed = 0;
  for (const auto& world : all()) owed += world->owed_to_guests(footprint);
  return owed <= bytes_left && spares_ranks(footprint, bytes_left - owed);
}

bool Service::has_job_ended() const {
  const Result<admin::Status> status = read_log(settings_);
  return status && (status->ended || status->ending);
}

bool Service::ask_all(bool (KeptWorld::*question)()) {
  return std::ranges::count_if(all(), question) > 0;
}

void Service::note_danger() {
  const std::lock_guard lock(mutex_);
  if (std::exchange(is_in_danger_, true) || !make_disk_) return;
  for (const auto& [name, world] : worlds_) world->disk()->note_danger();
}

void Service::note_leaving() {
  if (server_) server_->note_leaving();
}

bool Service::holds_last_copy() {
  note_leaving();
  return ask_all(&KeptWorld::holds_last_copy);
}

bool Service::owes_flush() { return ask_all(&KeptWorld::owes_flush); }

void Service::give_up_flushes(std::string_view why) {
  if (!make_disk_) return;
  for (const auto& world : all()) world->disk()->give_up(why);
}

// ---- On the thread ----

void Service::sweep() {
  for (std::shared_ptr<KeptWorld>& world : all()) {
    const KeptWorld::Need need = world->sweep();
    if (need != KeptWorld::Need::kWhole) retire(std::move(world), need);
  }
  if (make_disk_) adopt_owed_flushes();
}

// Whoever uses a world holds it, and gets it under the lock. So one that only we hold can't change.
void Service::retire(std::shared_ptr<KeptWorld> world, KeptWorld::Need need) {
  std::unique_lock lock(mutex_);
  if (world.use_count() > 2) return;
  if (need == KeptWorld::Need::kParts && !world->store().holdings().empty()) return;
  world->take_disk_lines(last_lines_);
  worlds_.erase(world->name());
  lock.unlock();
  world.reset();
}

// A world's status and pset flush wait until a flush has succeeded or failed. If all its copies
// are gone, no node would notice that, so each such world has one launcher that looks after it.
void Service::adopt_owed_flushes() {
  Result<admin::Status> status = read_log(settings_);
  if (status && !status->owed_flushes.empty()) status = read_log(settings_, {.roster = true});
  if (!status) return;
  std::vector<Address> launchers;
  for (const admin::Seat& seat : status->roster) {
    if (seat.launched && seat.keeper) launchers.push_back(*seat.keeper);
  }
  for (const std::string& name : status->owed_flushes) {
    if (!launchers.empty() &&
        launchers[hash_bytes(name) % launchers.size()] == settings_.identity.address) {
      std::ignore = open_world(name);
    }
  }
}

}  // namespace pset::keep
