#include "keep/service.hpp"

#include "keep/runner.hpp"

namespace pset::keep {

// Time in which the job was suspended counts against nobody.
constexpr Duration kLongestTick = std::chrono::milliseconds(500);

Service::Service(Settings settings, std::filesystem::path root)
    : settings_(std::move(settings)), root_(std::move(root)) {}

Service::~Service() = default;

Result<> Service::begin(const SetName& set, uint32_t size, std::vector<uint32_t> ranks,
                        Roles roles) {
  end();
  version_ = set.version;
  const World world{.set = set,
                    .size = size,
                    .ranks = std::move(ranks),
                    .rack = settings_.rack,
                    .roles = std::move(roles)};
  return Runner::open(settings_, root_, world, runners_.empty() ? nullptr : runners_.back().get())
      .map([&](std::unique_ptr<Runner> runner) { runners_.push_back(std::move(runner)); });
}

void Service::end() {
  if (!runners_.empty()) runners_.back()->stop();
}

void Service::gathered(const std::vector<std::string_view>& parts) {
  runners_.back()->gathered(parts);
}

int Service::descriptor() const { return runners_.empty() ? -1 : runners_.back()->descriptor(); }

News Service::take_news(Time now) {
  const Duration elapsed = std::min(now - std::exchange(served_, now), kLongestTick);
  if (runners_.empty()) return {};
  runners_.remove_if(
      [&](const auto& runner) { return runner->reap() && runner != runners_.back(); });
  News news = runners_.back()->take_news(elapsed);
  if (const std::optional<CheckpointId> id = std::exchange(news.committed, std::nullopt);
      id && id->number > greatest_) {
    greatest_ = id->number;
    if (id->version == version_) news.committed = id;
  }
  return news;
}

bool Service::is_ready() const { return runners_.back()->is_ready(); }

std::map<std::string, std::string> Service::variables_for(uint32_t rank) const {
  return runners_.back()->variables_for(rank);
}

}  // namespace pset::keep
