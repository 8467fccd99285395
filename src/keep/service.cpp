#include "keep/service.hpp"

#include "base/address.hpp"
#include "keep/deposits.hpp"
#include "keep/handover.hpp"
#include "keep/runner.hpp"
#include "keep/server.hpp"

namespace pset::keep {

// Time in which the job was suspended counts against nobody.
constexpr Duration kLongestTick = std::chrono::milliseconds(500);

Service::Service(Settings settings, std::filesystem::path root, uint32_t slots)
    : settings_(std::move(settings)),
      slots_(slots),
      store_(std::make_unique<Store>(std::move(root), slots)),
      deposits_(std::make_unique<Deposits>(*store_, slots, settings_.limit_bytes)),
      handover_(std::make_unique<Handover>(settings_, *store_)) {}

Service::~Service() {
  end();
  server_.reset();
  runners_.clear();
  disk_.reset();
  remove_folder(store_->root());
}

Result<> Service::open() {
  if (threads_.stop_descriptor() < 0) return fail_errno("make an event descriptor");
  if (Result<> loaded = load_ciphers(); !loaded) return loaded;
  return listen_on(ip_of(settings_.identity.address)).and_then([&](Listener listener) {
    settings_.identity.address = listener.address;
    server_ = std::make_unique<Server>(settings_.identity, std::move(listener.socket), *store_,
                                       [this](Link& link, const Request& request) {
                                         if (const auto* offered = std::get_if<Deposit>(&request))
                                           return deposits_->serve(link, *offered);
                                         if (const auto runner = present())
                                           runner->serve_peer(link, request);
                                       });
    // Also as a spare, or a world could wait for the node's last launcher to answer.
    threads_.spawn([this] {
      while (!declare(settings_) && threads_.pause()) continue;
    });
    return server_->start();
  });
}

Result<> Service::begin(const SetName& set, uint32_t size, Cast cast) {
  end();
  deposits_->set_world(set.version);
  version_ = set.version;
  World world{.set = set,
              .size = size,
              .address = settings_.identity.address,
              .rack = settings_.rack,
              .slots = slots_};
  for (const auto& [rank, role] : cast.at_start) world.ranks.push_back(rank);
  const auto runner =
      std::make_shared<Runner>(settings_, *store_, std::move(world), std::move(cast));
  return runner->start(present().get()).map([&] {
    const std::lock_guard lock(mutex_);
    runners_.push_back(runner);
  });
}

std::shared_ptr<Runner> Service::present() const {
  const std::lock_guard lock(mutex_);
  return runners_.empty() ? nullptr : runners_.back();
}

void Service::end() {
  if (!runners_.empty()) runners_.back()->stop();
  deposits_->set_world(std::nullopt);
}

void Service::gathered(const std::vector<std::string_view>& parts) {
  runners_.back()->gathered(parts);
}

int Service::descriptor() const { return runners_.empty() ? -1 : runners_.back()->descriptor(); }

News Service::take_news(Time now) {
  const Duration elapsed = std::min(now - std::exchange(served_, now), kLongestTick);
  if (server_) server_->reap();
  if (runners_.empty()) {
    handover_->note_roster(now, false);  // a deposit may come when the daemon has gone
    return {};
  }
  {
    const std::lock_guard lock(mutex_);
    runners_.remove_if(
        [&](const auto& runner) { return runner->reap() && runner != runners_.back(); });
  }
  News news = runners_.back()->take_news(elapsed);
  const bool was_ready = std::exchange(was_ready_, is_ready());
  handover_->note_roster(now, news.committed || was_ready != was_ready_);
  if (const std::optional<CheckpointId> id = std::exchange(news.committed, std::nullopt);
      id && id->number > greatest_) {
    greatest_ = id->number;
    if (id->version == version_) news.committed = id;
  }
  return news;
}

bool Service::is_ready() const { return runners_.empty() || runners_.back()->is_ready(); }

std::map<std::string, std::string> Service::variables_for(uint32_t rank) const {
  return runners_.back()->variables_for(rank);
}

std::optional<int64_t> Service::unsettled() const {
  return runners_.empty() ? std::nullopt : runners_.back()->unsettled();
}

bool Service::awaits_commit(uint32_t rank) const {
  return !runners_.empty() && runners_.back()->awaits_commit(rank);
}

bool Service::has_job_ended() const {
  const Result<admin::Status> status = admin::call(settings_.dir, admin::GetStatus{}, kCallLimit);
  return status && (status->ended || status->ending);
}

bool Service::is_settling() {
  if (!runners_.empty() && runners_.back()->is_settling()) return true;
  if (server_) server_->note_leaving();
  return false;
}

std::vector<std::string> Service::farewell() {
  return runners_.empty() ? std::vector<std::string>() : runners_.back()->farewell();
}

std::optional<int64_t> Service::uncommitted(const SetName& world) {
  return runners_.empty() ? std::nullopt : runners_.back()->uncommitted(world);
}

bool Service::holds_last_copy() {
  if (server_) server_->note_leaving();
  if (runners_.empty() && store_->holdings().empty()) return false;
  return handover_->is_awaited(version_);
}

}  // namespace pset::keep
