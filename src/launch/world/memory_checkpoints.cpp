#include "launch/world/memory_checkpoints.hpp"

#include <sys/stat.h>

#include "directory/holders.hpp"
#include "flush/service.hpp"
#include "wire/stream.hpp"

namespace pset::launch {
namespace {

constexpr size_t kTermsBytes = 8;
constexpr int kBadInput = 2;
constexpr const char* kFlushDiffers =
    "the launchers differ in --flush; give the same folder to all of them, or to none";

// A role has its program's position among the node's, so that any node can give its name.
keep::Cast cast_of(const World& world, const Plan& own, const Plan& node) {
  const SetPointer set = world.view.find(world.set.name);
  std::map<uint32_t, uint32_t> programs;
  for (const LocalRank& rank : world.local) {
    programs[rank.rank] =
        std::ranges::find(node.programs, own.programs.at(rank.program).set, &Program::set) -
        node.programs.begin();
  }
  std::optional<keep::WorldBounds> bounds;
  if (node.many_worlds) bounds = {holders_of(set->members), node.spanning_sets};
  const auto role_in = [=](const View& view, uint32_t rank) {
    return keep::role_in(view, set->members.at(rank), programs.at(rank), bounds);
  };
  keep::Cast cast;
  for (const auto& [rank, program] : programs) cast.at_start[rank] = role_in(world.view, rank);
  cast.latest = [=, view = world.latest_view](uint32_t rank) { return role_in(view(), rank); };
  return cast;
}

keep::Settings settings_of(const Plan& plan) {
  keep::Settings settings = plan.keep.value_or(keep::Settings());
  if (plan.in_place) settings.leave_limit = plan.policy.signalled_grace();
  return settings;
}

keep::KeptWorld::MakeDisk disk_maker(const Plan& plan) {
  if (!plan.flush) return {};
  return [all = *plan.flush, only = plan.set,
          watch = std::make_shared<flush::LogWatch>(plan.dir)](keep::Store& store) {
    flush::Settings own = all;
    own.options.folder =
        std::filesystem::path(all.options.folder) / (store.world().empty() ? only : store.world());
    return std::make_unique<flush::Service>(std::move(own), store, watch);
  };
}

}  // namespace

NodeKeeper::NodeKeeper(const Plan& plan, std::filesystem::path root, Output& output)
    : plan_(plan),
      root_(std::move(root)),
      output_(output),
      service_(settings_of(plan), root_, plan.slots, plan.many_worlds, disk_maker(plan)),
      opened_(service_.open()) {}

void NodeKeeper::serve(Time now) {
  for (const std::string& line : service_.serve(now)) output_.say(line);
}

Keeper::Keeper(NodeKeeper& node, const Plan& plan, Output& output, std::deque<Event>& events)
    : node_(node),
      plan_(plan),
      output_(output),
      events_(events),
      kept_(node.service_.open_world(plan.set)),
      terms_(
          flush::checksum_of(plan.flush ? plan.flush->options.folder : "").substr(0, kTermsBytes)) {
  if (!node.opened()) events_.emplace_back(Unfit{node.opened().error().message});
}

Result<> Keeper::begin(const World& world) {
  // They are there already, unless this is the first world or /dev/shm has been emptied.
  const std::filesystem::path& root = kept_->store().root();
  for (const std::filesystem::path& folder : {node_.root_, root, root / "node"})
    mkdir(folder.c_str(), 0700);
  if (world.in_place) return {};  // a block, whose ranks have no place in the set yet
  if (plan_.in_place) {
    Result<fence::Client> fence = fence::Client::open(plan_.dir, {world.set, ~world.stamp, true});
    if (!fence) return tl::unexpected(fence.error());
    fence_ = *std::move(fence);
  }
  keep::Cast cast = cast_of(world, plan_, node_.plan_);
  cast.is_last_chance = world.is_last_chance;
  cast.limit_bytes = settings_of(plan_).limit_bytes;
  cast.max_rejections = plan_.policy.max_crashes;
  world_ = world.set;
  return kept_->begin(world.set, world.size(), std::move(cast));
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
  kept_->gathered(parts);
}

void Keeper::watch(Poller& poller) {
  poller.add(kept_->descriptor(), [] {});
  if (fence_) poller.add(fence_->descriptor(), [this] { serve_fence(); });
}

std::optional<std::string> Keeper::serve(Time now) {
  keep::News news = kept_->take_news(now);
  for (const std::string& line : news.lines) output_.say(line);
  if (news.give) news.give->insert(0, terms_);
  if (news.committed) events_.emplace_back(CheckpointKept{});
  if (!news.failure.empty()) events_.emplace_back(Unfit{news.failure});
  if (!plan_.in_place) return std::move(news.give);
  if (const Result<> given = news.give && fence_ ? fence_->give(*news.give) : Result<>(); !given)
    events_.emplace_back(Unfit{given.error().message});
  return std::nullopt;
}

// The log takes no commit of a world that has ended by itself.
bool Keeper::is_settling(const SupervisorLink& link) {
  const supervision::WorldNews* news = link.notice().find(plan_.set);
  return !(news && news->end) && kept_->is_settling();
}

void Keeper::say_farewell() {
  for (const std::string& line : kept_->farewell()) output_.say(line);
}

std::optional<End> Keeper::lost_seal(const SetName& attempt) {
  const std::optional<int64_t> number = plan_.flush ? kept_->uncommitted(attempt) : std::nullopt;
  if (!number) return std::nullopt;
  return End{
      kResultsLost,
      fmt::format("the last checkpoint, {}, was not committed, so it has not reached the disk",
                  *number),
      true};
}

void Keeper::report_lost_seal(SupervisorLink& link) {
  if (!plan_.flush) return;
  link.serve(current_time());
  // A world that has ended by itself has had its verdict from amend().
  const supervision::WorldNews* news = link.notice().find(plan_.set);
  if (news != nullptr && news->end) return;
  // An operator's end may come at any moment, so also when only some ranks have sealed.
  const std::optional<End>& ended = link.notice().ended;
  if (!ended || ended->status != 0 || !ended->by_program) return;
  if (const std::optional<End> loss = lost_seal(link.notice().state_of(plan_.set).set))
    link.note_loss({loss->status, (plan_.many_worlds ? plan_.set + ": " : "") + loss->reason});
}

End Keeper::amend(const End& end) {
  return end.status == 0 ? lost_seal(world_).value_or(end) : end;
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
                            ? Variables{{"PSET_KEEP", node_.root_ / fmt::format("rank.{}", rank)}}
                            : kept_->variables_for(rank);
  variables["PSET_KEEP_NODE"] = kept_->store().root() / "node";
  if (const auto rejected = plan_.in_place ? std::nullopt : kept_->rejected())
    variables["PSET_REJECTED"] = std::to_string(*rejected);
  return variables;
}

}  // namespace pset::launch
