#include "launch/world/memory_checkpoints.hpp"

#include <sys/stat.h>
#include "wire/stream.hpp"

namespace pset::launch {
namespace {

constexpr size_t kTermsBytes = 8;
// A launcher that is leaving waits so long for a majority, without which there is no flush.
constexpr Duration kLongestOutage = std::chrono::seconds(10);
constexpr int kBadInput = 2;
constexpr const char* kFlushDiffers =
    "the launchers differ in --flush; give the same folder to all of them, or to none";

keep::Cast cast_of(const World& world) {
  const SetPointer set = world.view.find(world.set.name);
  std::map<uint32_t, uint32_t> programs;
  for (const LocalRank& rank : world.local) programs[rank.rank] = rank.program;
  const auto role_in = [=](const View& view, uint32_t rank) {
    return keep::role_in(view, set->members.at(rank), programs.at(rank));
  };
  keep::Cast cast;
  for (const auto& [rank, program] : programs) cast.at_start[rank] = role_in(world.view, rank);
  cast.latest = [=, view = world.latest_view](uint32_t rank) { return role_in(view(), rank); };
  return cast;
}

keep::Settings settings_of(const Plan& plan) {
  keep::Settings settings = plan.keep.value_or(keep::Settings());
  if (plan.in_place) settings.leave_limit = plan.policy.grace;
  return settings;
}

}  // namespace

Keeper::Keeper(const Plan& plan, std::filesystem::path root, Output& output,
               std::deque<Event>& events)
    : plan_(plan),
      root_(std::move(root)),
      output_(output),
      events_(events),
      service_(settings_of(plan), root_, plan.slots),
      terms_(
          flush::checksum_of(plan.flush ? plan.flush->options.folder : "").substr(0, kTermsBytes)) {
  if (plan.flush) flush_ = &service_.add_disk<flush::Service>(*plan.flush);
  if (const Result<> opened = service_.open(); !opened)
    events_.emplace_back(Unfit{opened.error().message});
}

Result<> Keeper::begin(const World& world) {
  // They are there already, unless this is the first world or /dev/shm has been emptied.
  for (const std::filesystem::path& folder : {root_, root_ / "node"}) mkdir(folder.c_str(), 0700);
  if (world.in_place) return {};  // a block, whose ranks have no place in the set yet
  if (plan_.in_place) {
    Result<fence::Client> fence = fence::Client::open(plan_.dir, {world.set, ~world.stamp, true});
    if (!fence) return tl::unexpected(fence.error());
    fence_ = *std::move(fence);
  }
  keep::Cast cast = cast_of(world);
  cast.is_last_chance = world.is_last_chance;
  world_ = world.set.version;
  if (flush_) flush_->begin(world_, cast.at_start);
  return service_.begin(world.set, world.size(), std::move(cast));
}

void Keeper::gathered(std::vector<std::string_view> parts) {
  for (std::string_view& part : parts) {
    if (!part.starts_with(terms_)) {
      // If the end does not reach the log, this node must not hold up the world for good.
      const End end{kBadInput, kFlushDiffers, true};
      const auto ended = admin::call(plan_.dir, admin::Submit{end}, keep::kCallLimit);
      if (!ended && ended.error().status != PSET_ENDED)
        events_.emplace_back(Unfit{kFlushDiffers, kBadInput});
      return;
    }
    part.remove_prefix(terms_.size());
  }
  service_.gathered(parts);
}

void Keeper::watch(Poller& poller) {
  poller.add(service_.descriptor(), [] {});
  if (fence_) poller.add(fence_->descriptor(), [this] { serve_fence(); });
}

std::optional<std::string> Keeper::serve(Time now) {
  keep::News news = service_.take_news(now);
  for (const std::string& line : news.lines) output_.say(line);
  for (const std::string& line : flush_ ? flush_->take_lines() : std::vector<std::string>())
    output_.say(line);
  if (news.give) news.give->insert(0, terms_);
  if (news.committed) events_.emplace_back(CheckpointKept{});
  if (!news.failure.empty()) events_.emplace_back(Unfit{news.failure});
  if (!plan_.in_place) return std::move(news.give);
  if (const Result<> given = news.give && fence_ ? fence_->give(*news.give) : Result<>(); !given)
    events_.emplace_back(Unfit{given.error().message});
  return std::nullopt;
}

bool Keeper::owes_flush(const SupervisorLink& link) {
  return flush_ && flush_->is_awaited() && !link.notice().concluded &&
         link.out_of_touch_for() < kLongestOutage;
}

void Keeper::say_farewell() {
  for (const std::string& line : service_.farewell()) output_.say(line);
}

void Keeper::report_lost_seal(SupervisorLink& link) {
  if (!flush_) return;
  link.serve(current_time());
  // An operator's end may come at any moment, so also when only some ranks have sealed.
  const std::optional<End>& ended = link.notice().ended;
  if (!ended || ended->status != 0 || !ended->by_program) return;
  if (const std::optional<int64_t> number = service_.uncommitted(link.notice().world.set)) {
    link.note_loss({kResultsLost, fmt::format("the last checkpoint, {}, was not committed, so it "
                                              "has not reached the disk",
                                              *number)});
  }
}

void Keeper::serve_fence() {
  const Result<std::optional<fence::Gathered>> taken = fence_->take();
  if (!taken) {
    fence_.reset();
    if (taken.error().status != PSET_SUPERSEDED && taken.error().status != PSET_ENDED)
      events_.emplace_back(Unfit{taken.error().message});
  } else if (*taken) {
    std::vector<std::string_view> parts((*taken)->parts().size());
    std::ranges::transform((*taken)->parts(), parts.begin(), &fence::Part::bytes);
    gathered(parts);
  }
}

Variables Keeper::variables_for(uint32_t rank) const {
  Variables variables = plan_.in_place
                            ? Variables{{"PSET_KEEP", root_ / fmt::format("rank.{}", rank)}}
                            : service_.variables_for(rank);
  variables["PSET_KEEP_NODE"] = root_ / "node";
  if (const auto rejected =
          flush_ && !plan_.in_place ? flush_->rejected_before(world_) : std::nullopt)
    variables["PSET_REJECTED"] = std::to_string(*rejected);
  return variables;
}

}  // namespace pset::launch
