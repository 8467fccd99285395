#include "flush/resumer.hpp"

#include <algorithm>
#include <array>

#include "directory/job_status.hpp"
#include "directory/limits.hpp"

namespace pset::flush {
namespace {

constexpr int kFailure = 1;
constexpr int kBadInput = 2;
constexpr const char* kHowToMend = "; pset unpack and pset pack can divide its files anew";

Restore restore_of(const Resume& resume, const Runs& ranks) {
  Restore restore{resume.chosen.index, resume.chosen.checksum};
  if (const Flushed* candidate = resume.candidate()) restore.checkpoint = *candidate;
  for_each_number(ranks, [&](uint32_t rank) { restore.ranks.push_back({rank}); });
  return restore;
}

// A doubt is checked by the node that has the lowest of the other ranks.
uint32_t checker_of(const ReadInDoubt& doubt) {
  RankRanges ranks;
  ranks.add(doubt.ranks);
  return ranks.first_gap();
}

}  // namespace

std::vector<Effect> Resumer::step(const Facts& facts) {
  const FlushState& log = facts.log;
  const bool is_rejected = log.rejection && log.rejection->world == start_.world;
  task_.watch(facts.now, options_.limit, effects_);
  if (is_over_ || facts.world != start_.world || !facts.does_world_run || facts.has_job_ended ||
      is_rejected) {
    task_.clear(effects_);
    step_ = {};
  } else if (log.resume && log.resume->chosen.world == start_.world && outdated_ != log.serial) {
    log.resume->is_done ? start_ranks(facts, *log.resume) : follow(facts, *log.resume);
  } else if (is_root() && !log.open && (log.is_resuming() || !log.owes())) {
    choose(facts);
  }
  return std::exchange(effects_, {});
}

void Resumer::choose(const Facts& facts) {
  const uint64_t serial = facts.log.serial;
  start_.origin.parameter = facts.parameter;
  const auto found = run(facts, {Stage::kSurveying, serial},
                         Survey{{facts.job, facts.log.run},
                                {facts.log.run, start_.world, serial + 1},
                                facts.log.has_skipped,
                                start_.origin});
  if (!found) return;
  if (!*found) {
    return end_job(found->error().status == kOvertaken ? kResultsLost : kFailure,
                   explain(found->error(), facts, options_));
  }
  const Findings& newest = **found;
  if (!sees_shared_folder(facts, !newest.list.empty())) return;
  if (!newest.refusal.empty())
    return end_job(kBadInput, explain({kMisfit, newest.refusal}, facts, options_));
  FlushTerms terms = options_.terms;
  terms.is_keep_strict = true;
  // After a rejection the world has just gone back, and its crashes were of what it has left.
  const bool tries_earlier = start_.is_last_chance && !facts.log.rejected_before(start_.world) &&
                             !newest.list.empty() &&
                             has_one_before(newest.list[0].number, newest.list);
  effects_.emplace_back(
      Submit{{serial, ResumeChosen{start_.world, terms, newest.run, newest.index, newest.checksum,
                                   newest.list, tries_earlier}}});
}

// Once the job has a run in the folder, the survey itself finds whether this node sees that.
bool Resumer::sees_shared_folder(const Facts& facts, bool has_checkpoints) {
  if (facts.log.run != 0 || facts.folder == FolderVerdict::kShared) return true;
  if (facts.folder == FolderVerdict::kOpen) {
    awaits_vote_since_ = awaits_vote_since_.value_or(facts.now);
    return has_checkpoints || facts.now - *awaits_vote_since_ >= kLongestVote;
  }
  const std::string why = explain(
      {PSET_SYSTEM_ERROR, "it is not the folder that most nodes see; all nodes must share it"},
      facts, options_);
  if (must_stay_) {
    end_job(kFailure, "the world can't start from " + why);
  } else {
    complain(why);
    give_way(facts, why);
  }
  return false;
}

void Resumer::follow(const Facts& facts, const Resume& resume) {
  const Flushed* candidate = resume.candidate();
  if (is_root() && std::exchange(told_damage_, resume.damage) != resume.damage)
    effects_.emplace_back(Say{resume.damage});
  // What lies beyond a packed checkpoint is of the run that the pack has replaced.
  const auto passed = std::span(resume.chosen.list).first(resume.position);
  if ((!candidate && !passed.empty()) || std::ranges::any_of(passed, &Flushed::is_packed)) {
    if (is_root())
      end_job(kFailure, fmt::format("no checkpoint on disk is sound: {}", resume.damage));
    return;
  }
  if (candidate && candidate->ranks != start_.size) {
    if (!is_root()) return;
    return end_job(
        kBadInput,
        fmt::format("checkpoint {} in {} is of {} ranks, and the world has {}{}", candidate->number,
                    options_.folder, candidate->ranks, start_.size, kHowToMend));
  }
  if (is_root() && (resume.read.first_gap() >= start_.size || replaced_ == facts.log.serial))
    return adopt(facts, resume);
  if (resume.doubt && std::ranges::binary_search(start_.ranks, checker_of(*resume.doubt)))
    return check(facts, resume, *resume.doubt);
  if (!resume.read.contains(start_.ranks[0])) read(facts, resume);
}

void Resumer::read(const Facts& facts, const Resume& resume) {
  const uint64_t serial = facts.log.serial;
  const Runs ranks = to_runs(start_.ranks);
  const bool is_refuted = resume.refuted.contains(start_.ranks[0]);
  const auto outcome = run(facts, {Stage::kReading, serial, resume.position, 0, is_refuted},
                           restore_of(resume, ranks));
  if (!outcome) return;
  if (*outcome)
    return void(effects_.emplace_back(Submit{{serial, ResumeRead{resume.position, ranks}}}));
  const Error& error = outcome->error();
  const std::string why = describe(facts, resume, error);
  if (error.status == kMisfit) return end_job(kBadInput, why + kHowToMend);
  if (error.status == kChanged && is_root()) return void(replaced_ = serial);
  if (is_refuted) return note_trouble(facts, error);
  if (start_.ranks.size() == start_.size) return judge_alone(facts, resume, error);
  if (resume.doubt) return;
  const ResumeRead doubt{resume.position, ranks, error.status == kChanged ? "" : why,
                         Reading::kDoubted};
  effects_.emplace_back(Submit{{serial, doubt}});
}

// The second node of a world that has only one is the spare that takes its place.
void Resumer::judge_alone(const Facts& facts, const Resume& resume, const Error& error) {
  const Runs ranks = to_runs(start_.ranks);
  const std::string why = describe(facts, resume, error);
  if (must_stay_ || resume.earlier_doubter.value_or(facts.self) != facts.self)
    return condemn(facts, resume, ranks, error);
  if (resume.doubt) return give_way(facts, why);
  effects_.emplace_back(
      Submit{{facts.log.serial, ResumeRead{resume.position, ranks, why, Reading::kDoubted}}});
}

// If the node in doubt has seen a later index, the one that checks has rank 0.
void Resumer::check(const Facts& facts, const Resume& resume, const ReadInDoubt& doubt) {
  const uint64_t serial = facts.log.serial;
  Restore task = restore_of(resume, doubt.ranks);
  task.only_checks = true;
  if (doubt.damage.empty()) task.checkpoint.reset();
  const auto outcome = run(facts, {Stage::kChecking, serial, resume.position, doubt.ranks[0].first},
                           std::move(task));
  if (!outcome) return;
  const pset_status status = *outcome ? PSET_OK : outcome->error().status;
  if (status == kChanged && is_root()) return void(replaced_ = serial);
  if (status == kDamaged || status == kUnreadable)
    return condemn(facts, resume, doubt.ranks, outcome->error());
  effects_.emplace_back(
      Submit{{serial, ResumeRead{resume.position, doubt.ranks, "", Reading::kRefuted}}});
}

// A server that has some of the files may only be restarting, so errors must last.
void Resumer::condemn(const Facts& facts, const Resume& resume, const Runs& ranks,
                      const Error& error) {
  const std::string why = describe(facts, resume, error);
  const bool is_unreadable = error.status == kUnreadable;
  if (is_unreadable && !unreadable_since_) unreadable_since_ = facts.now;
  if (is_unreadable && facts.now - unreadable_since_.value_or(facts.now) <
                           std::min(kLongestUnreadable, options_.limit)) {
    complain(why);
    return try_again(facts);
  }
  effects_.emplace_back(Submit{
      {facts.log.serial, ResumeRead{resume.position, ranks, why, Reading::kFinal, is_unreadable}}});
}

// If an earlier job has replaced the chosen index, this fails. It takes the run all the same, which
// stops that job's flushes, so the next choice stands.
void Resumer::adopt(const Facts& facts, const Resume& resume) {
  const uint64_t serial = facts.log.serial;
  const auto adopted = run(facts, {Stage::kAdopting, serial},
                           Adopt{{facts.job, resume.name.run},
                                 resume.chosen.index,
                                 resume.name,
                                 facts.log.list_after_resume()});
  if (!adopted) return;
  if (replaced_ == serial || (!*adopted && adopted->error().status == kChanged))
    return void(outdated_ = serial);
  if (!*adopted) return end_job(kResultsLost, explain(adopted->error(), facts, options_));
  effects_.emplace_back(Submit{{serial, Resumed{}}});
}

void Resumer::start_ranks(const Facts& facts, const Resume& resume) {
  const FlushState& log = facts.log;
  if (log.has_rejected_too_often()) return;  // the job is about to end
  is_over_ = true;
  const Flushed* candidate = resume.candidate();
  effects_.emplace_back(StartRanks{candidate ? std::optional(candidate->number) : std::nullopt});
  if (!is_root()) return;
  std::string text =
      candidate ? fmt::format("the world goes on from checkpoint {} in {}", candidate->number,
                              options_.folder)
                : fmt::format("{} has no checkpoint, so the world starts from the beginning",
                              options_.folder);
  if (log.trial) {
    text += fmt::format(", as a trial: it has kept crashing after checkpoint {}",
                        log.trial->suspect.number);
  }
  effects_.emplace_back(Say{std::move(text)});
}

std::optional<Result<Findings>> Resumer::run(const Facts& facts, Step step, Task task) {
  if (std::exchange(step_, step) != step) {
    task_.clear(effects_);
    unreadable_since_.reset();
  }
  std::optional<Result<Findings>> outcome = task_.outcome();
  if (!outcome) {
    if (!task_.is_running() && facts.now >= retry_at_) task_.start(std::move(task), effects_);
    return std::nullopt;
  }
  const pset_status status = *outcome ? PSET_OK : outcome->error().status;
  constexpr std::array kAnswers{PSET_OK, kDamaged, kUnreadable, kMisfit, kOvertaken, kChanged};
  if (std::ranges::count(kAnswers, status) == 0) {
    note_trouble(facts, outcome->error());
    return std::nullopt;
  }
  if (*outcome || !step.is_refuted) troubled_since_.reset();
  return outcome;
}

// At the job's start nothing is lost by ending it, and the flags or the mounts are likely wrong.
// The errors of a server that is failing over say nothing of those.
void Resumer::note_trouble(const Facts& facts, const Error& error) {
  try_again(facts);
  const bool hangs = error.status == PSET_TIMED_OUT;
  if (!troubled_since_) troubled_since_ = facts.now - (hangs ? options_.limit : Duration());
  const Duration lasted = facts.now - *troubled_since_;
  if (!hangs && lasted < kPatience) return;
  const std::string why = explain(error, facts, options_);
  const bool may_pass =
      facts.log.run != 0 || error.status == kOutage || error.status == kUnreadable;
  if (must_stay_ && (!may_pass || lasted >= options_.limit))
    return end_job(kFailure, "the world can't start from " + why);
  complain(why);
  give_way(facts, why);
}

void Resumer::try_again(const Facts& facts) {
  retry_at_ = facts.now + kRetryPause;
  task_.clear(effects_);
}

void Resumer::complain(const std::string& why) {
  if (!std::exchange(has_complained_, true))
    effects_.emplace_back(Say{"the world waits for " + why});
}

void Resumer::give_way(const Facts& facts, const std::string& why) {
  if (facts.now < give_way_at_) return;
  give_way_at_ = facts.now + kPatience;
  effects_.emplace_back(GiveWay{"it can't use " + why});
}

std::string Resumer::describe(const Facts& facts, const Resume& resume, const Error& error) const {
  const Flushed* candidate = resume.candidate();
  return fmt::format("checkpoint {} in {}", candidate ? candidate->number : 0,
                     explain(error, facts, options_));
}

void Resumer::end_job(int status, std::string reason) {
  reason.resize(std::min(reason.size(), kMaxReasonBytes));
  effects_.emplace_back(EndJob{{status, std::move(reason)}});
}

}  // namespace pset::flush
