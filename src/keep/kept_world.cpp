#include "keep/kept_world.hpp"

#include "keep/deposits.hpp"
#include "keep/handover.hpp"
#include "keep/runner.hpp"

namespace pset::keep {

// Time in which the job was suspended counts against nobody.
constexpr Duration kLongestTick = std::chrono::milliseconds(500);

KeptWorld::KeptWorld(Settings settings, std::filesystem::path root, uint32_t slots,
                     std::shared_ptr<Streams> streams, const MakeDisk& make_disk)
    : settings_(std::move(settings)),
      slots_(slots),
      store_(std::move(root), settings_.world, std::move(streams)),
      disk_(make_disk ? make_disk(store_) : nullptr),
      deposits_(std::make_unique<Deposits>(settings_, store_)),
      handover_(std::make_unique<Handover>(settings_, store_)) {
  settings_.disk = disk_.get();
}

KeptWorld::~KeptWorld() {
  close();
  handover_.reset();
  disk_.reset();
  remove_folder(store_.root());
}

void KeptWorld::close() {
  end();
  std::unique_lock lock(mutex_);
  std::list<std::shared_ptr<Runner>> runners = std::exchange(runners_, {});
  lock.unlock();
  for (const auto& runner : runners) runner->join();
}

void KeptWorld::serve_peer(Link& link, const Request& request) {
  if (const auto* offered = std::get_if<Deposit>(&request)) return deposits_->serve(link, *offered);
  if (const auto runner = present()) runner->serve_peer(link, request);
}

uint64_t KeptWorld::owed_to_ranks(uint64_t footprint, bool counts_written) const {
  const auto runner = deposits_->has_world() ? present() : nullptr;
  return runner ? runner->owed_to_ranks(footprint, counts_written) : 0;
}

uint64_t KeptWorld::owed_to_guests(uint64_t footprint) const {
  const auto runner = deposits_->has_world() ? present() : nullptr;
  return runner ? runner->owed_to_guests(footprint) : 0;
}

void KeptWorld::take_disk_lines(std::vector<std::string>& lines) {
  if (!disk_) return;
  for (const std::string& line : disk_->take_lines())
    lines.push_back(name().empty() ? line : fmt::format("{}: {}", name(), line));
}

KeptWorld::Need KeptWorld::sweep() {
  std::unique_lock lock(mutex_);
  const std::filesystem::path litter = std::exchange(litter_, {});
  lock.unlock();
  if (!litter.empty()) remove_folder(litter);
  if (deposits_->has_world()) return Need::kWhole;
  const Result<admin::Status> status = read_log(settings_);
  if (!status) return Need::kWhole;
  if (status->in_memory) deposits_->drop_before(status->in_memory->id);
  if (disk_ && disk_->is_at_work()) return Need::kWhole;
  // Somebody must fail the flush or give the debt up, even if no copy is left.
  if (std::ranges::count(status->owed_flushes, name()) > 0) return Need::kWhole;
  return has_world_ended(*status) ? Need::kNothing : Need::kParts;
}

Result<> KeptWorld::begin(const SetName& set, uint32_t size, Cast cast) {
  end();
  deposits_->set_world(set.version);
  store_.set_leaving(false);
  version_ = set.version;
  World world{.set = set,
              .size = size,
              .address = settings_.identity.address,
              .rack = settings_.rack,
              // Among many worlds, each has room for as many guests as it has ranks here.
              .slots = name().empty() ? slots_ : static_cast<uint32_t>(cast.at_start.size())};
  for (const auto& [rank, role] : cast.at_start) world.ranks.push_back(rank);
  if (disk_) disk_->begin(set.version, cast.at_start);
  Settings own = settings_;
  own.limit_bytes = cast.limit_bytes;
  const auto runner =
      std::make_shared<Runner>(std::move(own), store_, std::move(world), std::move(cast));
  return runner->start(present().get()).map([&] {
    const std::lock_guard lock(mutex_);
    runners_.push_back(runner);
  });
}

std::shared_ptr<Runner> KeptWorld::present() const {
  const std::lock_guard lock(mutex_);
  return runners_.empty() ? nullptr : runners_.back();
}

void KeptWorld::end() {
  if (!runners_.empty()) runners_.back()->stop();
  deposits_->set_world(std::nullopt);
}

void KeptWorld::release() {
  end();
  const std::lock_guard lock(mutex_);
  if (!runners_.empty()) litter_ = runners_.back()->homes();
}

void KeptWorld::gathered(const std::vector<std::string_view>& parts) {
  runners_.back()->gathered(parts);
}

int KeptWorld::descriptor() const { return runners_.empty() ? -1 : runners_.back()->descriptor(); }

void KeptWorld::tidy(Time now) {
  // Also without a runner: a deposit may come when the daemon has gone.
  handover_->note_roster(now, false);
  const std::lock_guard lock(mutex_);
  runners_.remove_if(
      [&](const auto& runner) { return runner->reap() && runner != runners_.back(); });
}

News KeptWorld::take_news(Time now) {
  const Duration elapsed = std::min(now - std::exchange(served_, now), kLongestTick);
  if (runners_.empty()) return {};
  News news = runners_.back()->take_news(elapsed);
  const bool was_ready = std::exchange(was_ready_, is_ready());
  handover_->note_roster(now, news.committed || was_ready != was_ready_);
  if (news.gone_back_to) greatest_ = std::min(greatest_, news.gone_back_to);
  if (const std::optional<CheckpointId> id = std::exchange(news.committed, std::nullopt);
      id && id->number > greatest_) {
    greatest_ = id->number;
    if (id->version == version_) news.committed = id;
  }
  return news;
}

bool KeptWorld::is_ready() const { return runners_.empty() || runners_.back()->is_ready(); }

std::map<std::string, std::string> KeptWorld::variables_for(uint32_t rank) const {
  return runners_.back()->variables_for(rank);
}

std::optional<int64_t> KeptWorld::unsettled() const {
  return runners_.empty() ? std::nullopt : runners_.back()->unsettled();
}

bool KeptWorld::awaits_commit(uint32_t rank) const {
  return !runners_.empty() && runners_.back()->awaits_commit(rank);
}

bool KeptWorld::is_settling() {
  if (!runners_.empty() && runners_.back()->is_settling()) return true;
  store_.set_leaving(true);
  return false;
}

std::optional<int64_t> KeptWorld::rejected() const {
  return runners_.empty() ? std::nullopt : runners_.back()->rejected();
}

std::vector<std::string> KeptWorld::farewell() {
  return runners_.empty() ? std::vector<std::string>() : runners_.back()->farewell();
}

std::optional<int64_t> KeptWorld::uncommitted(const SetName& world) {
  return runners_.empty() ? std::nullopt : runners_.back()->uncommitted(world);
}

bool KeptWorld::holds_last_copy() {
  if (runners_.empty() && store_.holdings().empty()) return false;
  return handover_->is_awaited(version_);
}

}  // namespace pset::keep
