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
  const auto found = run(facts, {Stage::kSurveying, serial}, Survey{{facts.job, facts.log.run}});
  if (!found) return;
  if (!*found) {
    if (found->error().status == kChanged) return void(step_ = {});
    return end_job(found->error().status == kOvertaken ? kResultsLost : kFailure,
                   explain(found->error(), facts, options_));
  }
  const Findings& newest = **found;
  const bool tries_earlier = start_.is_last_chance && !newest.list.empty() &&
                             has_one_before(newest.list[0].number, newest.list);
  effects_.emplace_back(
      Submit{{serial, ResumeChosen{start_.world, options_.terms, newest.run, newest.index,
                                   newest.checksum, newest.list, tries_earlier}}});
}

void Resumer::follow(const Facts& facts, const Resume& resume) {
  const uint64_t serial = facts.log.serial;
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
  if (!resume.read.contains(start_.ranks[0])) {
    Restore restore{resume.chosen.index, resume.chosen.checksum};
    if (candidate) restore.checkpoint = *candidate;
    for (const uint32_t rank : start_.ranks) restore.ranks.push_back({rank});
    const auto read = run(facts, {Stage::kReading, serial, resume.position}, std::move(restore));
    if (!read) return;
    const std::string why =
        *read ? ""
              : fmt::format("checkpoint {} in {}", candidate ? candidate->number : 0,
                            explain(read->error(), facts, options_));
    if (!*read && read->error().status == kMisfit) return end_job(kBadInput, why + kHowToMend);
    effects_.emplace_back(
        Submit{{serial, ResumeRead{resume.position, to_runs(start_.ranks), why}}});
  } else if (is_root() && resume.read.first_gap() >= start_.size) {
    const auto adopted = run(facts, {Stage::kAdopting, serial},
                             Adopt{{facts.job, resume.name.run},
                                   resume.chosen.index,
                                   resume.name,
                                   facts.log.list_after_resume()});
    if (adopted && *adopted) effects_.emplace_back(Submit{{serial, Resumed{}}});
    if (!adopted || *adopted) return;
    if (adopted->error().status == kChanged) return void(outdated_ = serial);
    end_job(kResultsLost, explain(adopted->error(), facts, options_));
  }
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
  if (std::exchange(step_, step) != step) task_.clear(effects_);
  std::optional<Result<Findings>> outcome = task_.outcome();
  if (!outcome) {
    if (!task_.is_running() && facts.now >= retry_at_) task_.start(std::move(task), effects_);
    return std::nullopt;
  }
  const pset_status status = *outcome ? PSET_OK : outcome->error().status;
  if (std::ranges::count(std::array{PSET_OK, kDamaged, kMisfit, kOvertaken, kChanged}, status) >
      0) {
    troubled_since_.reset();
    return outcome;
  }
  note_trouble(facts, outcome->error());
  task_.clear(effects_);
  return std::nullopt;
}

// At the job's start nothing is lost by ending it, and the flags or the mounts are likely wrong.
void Resumer::note_trouble(const Facts& facts, const Error& error) {
  const bool hangs = error.status == PSET_TIMED_OUT;
  if (!troubled_since_) troubled_since_ = facts.now - (hangs ? options_.limit : Duration());
  const Duration lasted = facts.now - *troubled_since_;
  retry_at_ = facts.now + kRetryPause;
  if (!hangs && lasted < kPatience) return;
  const std::string why = explain(error, facts, options_);
  if (must_stay_ && (facts.log.run == 0 || lasted >= options_.limit))
    return end_job(kFailure, "the world can't start from " + why);
  if (!std::exchange(has_complained_, true))
    effects_.emplace_back(Say{"the world waits for " + why});
  if (facts.now < give_way_at_) return;
  give_way_at_ = facts.now + kPatience;
  effects_.emplace_back(GiveWay{"it can't use " + why});
}

void Resumer::end_job(int status, std::string reason) {
  reason.resize(std::min(reason.size(), kMaxReasonBytes));
  effects_.emplace_back(EndJob{{status, std::move(reason)}});
}

}  // namespace pset::flush
