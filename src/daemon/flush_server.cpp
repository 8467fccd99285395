#include "daemon/flush_server.hpp"

#include <algorithm>

namespace pset {
namespace {

// Silence is counted in checks, so that a job which was suspended as a whole loses no claim.
constexpr Duration kCheckInterval = std::chrono::seconds(1);
constexpr int kSilentChecks = 4;

flush_news::World news_of(const WorldRecord& record, const Node& node) {
  const SetPointer set = node.directory().view().find(record.name());
  return {.changed_at = record.changed_at,
          .set = record.state.set,
          .runs = record.state.current,
          .lacks_ranks = !record.state.current &&
                         (!set || set->members.size() == 0 || set->members.vacancies() > 0),
          .has_ended = record.end.has_value(),
          .committed = record.in_memory ? record.in_memory->id : CheckpointId(),
          .flush = record.flush.excerpt_for(node.self().value_or(NodeId())),
          .parameter = record.flush.run == 0 ? record.terms.parameter : ""};
}

// Until the layout's sets are all made, any node may yet bring a launcher.
FolderVerdict verdict_on_folder(const Node& node) {
  const Directory& directory = node.directory();
  const JobStatus& status = directory.job_status();
  const Bitmap absent =
      directory.layout().sets.empty() ? Bitmap() : node.roster().voters() - status.awaited();
  return status.folders().verdict(node.self().value_or(NodeId()), status.awaited(), absent.count());
}

flush_news::Job news_of_job(Time now, const Node& node) {
  return {.id = node.job(),
          .self = node.self(),
          .in_touch = node.in_touch(now),
          .has_ended = node.directory().ended().has_value(),
          .is_concluded = node.directory().concluded().has_value(),
          .ends_at = node.settings().ends_at,
          .answering = node.roster().voters() - node.status(now).late,
          .folder = verdict_on_folder(node)};
}

}  // namespace

void FlushServer::serve(Time now, ExchangeId id, std::string_view question) {
  Result<flush_news::Question> asked = decode<flush_news::Question>(question);
  if (!asked) return exchanges_.reply(id, "");
  // A node has one launcher, which has given up its earlier question.
  if (caller_) exchanges_.reply(caller_->id, "");
  const Time answer_by = asked->waits ? now + flush_news::kLongestWait : now;
  caller_ = {id, answer_by};
  question_ = *std::move(asked);
  silent_checks_ = 0;
  check_at_ = std::min(check_at_, now + kCheckInterval);
}

void FlushServer::step(Time now, const Node& node, Operations& operations) {
  if (caller_ && answer(now, node, *caller_)) caller_.reset();
  if (now >= check_at_) watch_launcher(now, node, operations);
}

bool FlushServer::answer(Time now, const Node& node, Caller& caller) {
  const Directory& directory = node.directory();
  const bool is_due = now >= caller.answer_by || (directory.ended() && !question_.has_seen_end);
  if (std::exchange(caller.checked_at, node.applied()) == node.applied() && !is_due) return false;
  flush_news::Answer news;
  for (const auto& [name, seen] : question_.seen) {
    const WorldRecord& record = directory.world_table().meant_by(name);
    if (record.changed_at != seen) news.changed[name] = news_of(record, node);
  }
  if (news.changed.empty() && !is_due) return false;
  news.job = news_of_job(now, node);
  exchanges_.reply(caller.id, std::string(flush_news::kBanner) + encode(news));
  return true;
}

Time FlushServer::deadline() const {
  return caller_ ? std::min(check_at_, caller_->answer_by) : check_at_;
}

// The other launchers can tell when a node is lost, but not when only its launcher is. A launcher
// that has taken the place of that one may follow other worlds.
void FlushServer::watch_launcher(Time now, const Node& node, Operations& operations) {
  check_at_ = now + kCheckInterval;
  const std::optional<NodeId> self = node.self();
  if (!self || !node.in_touch(now) || node.is_replaying()) return;
  const bool is_silent = ++silent_checks_ >= kSilentChecks;
  if (is_silent) {
    check_at_ = kNever;
  } else if (question_.seen.empty() || !node.directory().declares_worlds()) {
    return;
  }
  for (const auto& [name, world] : node.directory().worlds()) {
    const ShareClaim* claim = world.flush.open ? world.flush.open->claim_of(*self) : nullptr;
    if (claim == nullptr || (!is_silent && question_.seen.contains(name))) continue;
    const FlushNote note{
        .serial = world.flush.serial, .what = ShareGivenUp{claim->number}, .world = name};
    operations.start(now, admin::Submit{note}, [](const Result<>& /*fate*/) {});
    check_at_ = now + kCheckInterval;
  }
}

}  // namespace pset
