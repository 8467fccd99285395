#include "directory/flush_state.hpp"

#include <algorithm>

#include "base/lists.hpp"
#include "directory/job_status.hpp"
#include "directory/limits.hpp"

namespace pset {
namespace {

Result<> require(bool holds, std::string_view otherwise) {
  if (holds) return {};
  return fail(PSET_CONFLICT, "{}", otherwise);
}

bool is_suspect(const FlushState& state, const Flushed& one) {
  return state.trial && state.trial->suspect.folder == one.folder;
}

std::optional<int64_t> resumes_from(const FlushState& state) {
  const auto found =
      std::ranges::find_if(state.list, [&](const Flushed& one) { return !is_suspect(state, one); });
  return found == state.list.end() ? std::nullopt : std::optional(found->number);
}

// Says whether a note fits the state. The note's serial is the state's.
struct Checker {
  const FlushState& state;
  NodeId node;

  [[nodiscard]] Result<> check_claim(uint64_t number, bool must_be_own) const {
    const auto is_it = [&](const ShareClaim& claim) {
      return claim.number == number && (!must_be_own || claim.node == node);
    };
    return require(state.open && std::ranges::any_of(state.open->claims, is_it),
                   "that claim is over");
  }

  Result<> operator()(const FlushBegun& begun) const {
    return require((state.unflushed || state.must_flush_rejection()) &&
                       (!state.open || (begun.replaces && state.may_replace_flush())) &&
                       (!state.is_resuming() || begun.occasion == Occasion::kOnlyTry),
                   "there is nothing to flush now");
  }

  Result<> operator()(const ShareClaimed& claimed) const {
    if (!state.open) return require(false, "no flush is open");
    const OpenFlush& open = *state.open;
    const uint32_t limit = open.commit.ranks + (open.is_written() ? 1 : 0);
    const auto exists = [&](const Run& run) {
      return std::max(run.first, run.at(run.count - 1)) < limit;
    };
    return require(!claimed.ranks.empty() && !open.claim_of(node) &&
                       std::ranges::all_of(claimed.ranks, exists) &&
                       !open.taken.contains_any(claimed.ranks),
                   "those ranks are taken");
  }

  Result<> operator()(const ShareRenewed& renewed) const {
    return check_claim(renewed.claim, true);
  }

  Result<> operator()(const ShareWritten& written) const {
    const ShareClaim* claim = state.open ? state.open->claim_of(node) : nullptr;
    return require(claim && claim->number == written.claim && claim->ranks == written.file.ranks &&
                       state.open && !state.open->is_written(),
                   "that claim is over");
  }

  Result<> operator()(const ShareGivenUp& given) const { return check_claim(given.claim, false); }

  Result<> operator()(const FlushFailed& /*failed*/) const {
    return require(state.open && state.open->claims.empty(), "a node is at work on the flush");
  }

  Result<> operator()(const FlushGivenUp& /*given*/) const {
    return require(state.owes() && !state.open, "there is nothing to give up now");
  }

  Result<> operator()(const FlushCommitted& /*committed*/) const {
    return require(state.open && state.open->is_written(), "no flush awaits its commit");
  }

  Result<> operator()(const ResumeChosen& chosen) const {
    const bool is_rejected = state.rejection && state.rejection->world == chosen.world;
    const bool has_resumed =
        state.resume && state.resume->is_done && state.resume->chosen.world == chosen.world;
    return require(!state.open && !is_rejected && !has_resumed, "the world can't resume now");
  }

  Result<> operator()(const ResumeRead& read) const {
    if (!state.resume || state.resume->is_done || state.resume->position != read.position)
      return require(false, "the world resumes from another checkpoint");
    const std::optional<ReadInDoubt>& doubt = state.resume->doubt;
    if (read.reading == Reading::kRefuted)
      return require(doubt && doubt->ranks == read.ranks, "those ranks are not in doubt");
    return require(
        read.reading != Reading::kDoubted ||
            (!doubt && !read.ranks.empty() && !state.resume->refuted.contains_any(read.ranks)),
        "a doubt is open, or this one is refuted");
  }

  Result<> operator()(const Resumed& /*resumed*/) const {
    return require(state.is_resuming(), "no world is resuming");
  }

  Result<> operator()(const Rejection& rejection) const {
    if (!state.terms) return fail(PSET_NOT_FOUND, "only a job with --flush can go back");
    if (!state.current || !rejection.from)
      return fail(PSET_NOT_FOUND, "there is no checkpoint to reject");
    const auto stays = [&](const Flushed& one) { return one.number < *rejection.from; };
    if (rejection.starts_over || *state.current < *rejection.from ||
        std::ranges::any_of(state.list, stays)) {
      return {};
    }
    return fail(PSET_NOT_FOUND, "no checkpoint before {} is on disk, so nothing was rejected",
                *rejection.from);
  }
};

// Changes the state by a note that fits it.
struct Applier {
  FlushState& state;
  NodeId node;
  Version world;

  [[nodiscard]] OpenFlush& open() const {
    PSET_ASSERT(state.open.has_value());
    return *state.open;
  }

  [[nodiscard]] Resume& resume() const {
    PSET_ASSERT(state.resume.has_value());
    return *state.resume;
  }

  [[nodiscard]] auto claim(uint64_t number) const {
    return std::ranges::find(open().claims, number, &ShareClaim::number);
  }

  void claim_commit() const { (*this)(ShareClaimed{{{open().commit.ranks, 1}}}); }

  void set_list(std::vector<Flushed> list) const {
    state.list = std::move(list);
    const auto is_listed = [&](const Flushed& one) { return is_suspect(state, one); };
    if (std::ranges::none_of(state.list, is_listed)) state.trial.reset();
  }

  void skip_suspect() const {
    const Flushed* candidate = resume().candidate();
    if (candidate && is_suspect(state, *candidate)) ++resume().position;
  }

  void operator()(const FlushBegun& begun) const {
    const KeptCommit commit = state.unflushed.value_or(KeptCommit());
    const IndexName name{state.run, world, ++state.serial};
    state.open = {commit, begun.occasion, name,
                  fmt::format("{}-{}-{}", to_string(name), commit.id.number, begun.word)};
    state.given_up_by.reset();
    if (state.is_resuming()) state.resume.reset();
    if (!state.must_flush_rejection()) return;
    open().commit.ranks = 0;
    claim_commit();
  }

  void operator()(const ShareClaimed& claimed) const {
    open().claims.push_back({++open().claims_made, node, claimed.ranks});
    open().taken.add(claimed.ranks);
  }

  void operator()(const ShareRenewed& /*renewed*/) const {}

  // The last writer commits, unless it fails or is lost.
  void operator()(const ShareWritten& written) const {
    open().claims.erase(claim(written.claim));
    open().written.add(written.file.ranks);
    open().files.push_back(written.file);
    if (open().is_written()) claim_commit();
  }

  void operator()(const ShareGivenUp& given) const {
    const Runs ranks = claim(given.claim)->ranks;
    open().claims.erase(claim(given.claim));
    open().taken.remove(ranks);
    if (given.why.empty()) return;
    if (open().failed.contains_any(ranks)) return (*this)(FlushFailed{given.why, given.is_lasting});
    open().failed.add(ranks);
    open().why = given.why;
    open().is_lasting = given.is_lasting;
  }

  void operator()(const FlushFailed& failed) const {
    state.failure = {state.serial, open().commit.id,    open().occasion,  failed.why,
                     node,         open().is_written(), failed.is_lasting};
    state.open.reset();
  }

  void operator()(const FlushGivenUp& /*given*/) const { state.given_up_by = node; }

  void operator()(const FlushCommitted& committed) const {
    set_list(state.list_after_flush(committed.manifest));
    if (open().is_of_rejection()) {
      state.is_rejecting = false;
      if (!state.unflushed) state.current = resumes_from(state);
    } else {
      state.flushed = open().commit.id;
      if (state.unflushed && state.unflushed->id == state.flushed) state.unflushed.reset();
    }
    state.failure.reset();
    state.open.reset();
  }

  void operator()(ResumeChosen chosen) const {
    state.terms = chosen.terms;
    // A flush that a rejection has cut short may have written its index, and so have pushed out the
    // checkpoint to go back to. Nothing that the log lists has been pruned.
    // In a new run the log may be an old one, and only the disk counts.
    if (chosen.run == state.run) {
      for (const Flushed& one : state.list) add_once(chosen.list, one);
    }
    std::erase_if(chosen.list, [&](const Flushed& one) {
      return (state.is_rejecting && state.rejection && one.number >= state.rejection->from) ||
             (state.trial && state.trial->is_passed && is_suspect(state, one));
    });
    if (chosen.is_last_chance && !state.trial && chosen.list.size() > 1 &&
        chosen.list[0].number == state.current) {
      state.trial = {chosen.list[0]};
    }
    const IndexName name{chosen.run, chosen.world, ++state.serial};
    std::optional<NodeId> doubter;
    if (state.is_resuming())
      doubter = resume().doubt ? resume().doubt->node : resume().earlier_doubter;
    state.resume = {.chosen = std::move(chosen), .name = name, .earlier_doubter = doubter};
    skip_suspect();
  }

  void operator()(const ResumeRead& read) const {
    if (read.reading == Reading::kDoubted)
      return void(resume().doubt = {node, read.ranks, read.damage});
    if (read.reading == Reading::kRefuted) {
      resume().doubt.reset();
      return resume().refuted.add(read.ranks);
    }
    if (read.damage.empty()) return resume().read.add(read.ranks);
    if (read.is_unreadable) resume().unreadable.push_back(read.position);
    resume().read = resume().refuted = {};
    resume().doubt.reset();
    resume().damage = read.damage;
    ++resume().position;
    skip_suspect();
  }

  void operator()(const Resumed& /*resumed*/) const {
    const Flushed* candidate = resume().candidate();
    state.current = candidate ? std::optional(candidate->number) : std::nullopt;
    set_list(state.list_after_resume());
    if (std::exchange(state.run, resume().name.run) != resume().name.run) state.has_skipped = false;
    state.unflushed.reset();
    state.given_up_by.reset();
    state.is_rejecting = false;
    resume().is_done = true;
  }

  void operator()(Rejection rejection) const {
    const bool is_new = !state.rejection || state.rejection->world != rejection.world;
    if (is_new && rejection.by_program) ++state.rejections;
    state.highest_rejected = std::max({state.highest_rejected, state.current, rejection.from});
    if (state.is_rejecting && state.rejection)
      rejection.from = std::min(rejection.from, state.rejection->from);
    const auto goes = [&](const Flushed& one) { return one.number >= rejection.from; };
    state.is_rejecting = state.is_rejecting || state.current >= rejection.from ||
                         (rejection.is_flushed && std::ranges::any_of(state.list, goes));
    if (state.is_rejecting) state.given_up_by.reset();
    if (state.unflushed && state.unflushed->id.number >= rejection.from) state.unflushed.reset();
    if (state.open && (open().commit.id.number >= rejection.from || open().is_of_rejection()))
      state.open.reset();
    if (state.is_resuming()) state.resume.reset();
    state.rejection = std::move(rejection);
  }
};

}  // namespace

const ShareClaim* OpenFlush::claim_of(NodeId node) const {
  const auto found = std::ranges::find(claims, node, &ShareClaim::node);
  return found == claims.end() ? nullptr : &*found;
}

Result<> FlushState::check(const FlushNote& note) const {
  if (note.serial != serial && !std::holds_alternative<Rejection>(note.what))
    return fail(PSET_SUPERSEDED, "a later flush or resume has begun");
  return std::visit(Checker{*this, note.node}, note.what);
}

void FlushState::apply(const FlushNote& note, Version world) {
  if (check(note)) std::visit(Applier{*this, note.node, world}, note.what);
}

void FlushState::note_commit(const KeptCommit& commit) {
  if (!terms) return;
  unflushed = commit;
  given_up_by.reset();
  current = commit.id.number;
  if (current > highest_rejected) rejections = 0;
  if (trial && current > trial->suspect.number) trial->is_passed = true;
}

void FlushState::upgrade() {
  if (!open) return;
  open->taken = open->written;
  for (const ShareClaim& claim : open->claims) open->taken.add(claim.ranks);
}

FlushState FlushState::excerpt_for(NodeId node) const {
  FlushState excerpt{
      terms,        run,         serial,     list,      current,      unflushed,  flushed,
      std::nullopt, failure,     resume,     rejection, is_rejecting, rejections, highest_rejected,
      trial,        given_up_by, has_skipped};
  if (!open) return excerpt;
  const ShareClaim* own = open->claim_of(node);
  excerpt.open = {open->commit,
                  open->occasion,
                  open->name,
                  open->folder,
                  {writers().begin(), writers().end()},
                  open->claims_made,
                  open->written,
                  open->failed,
                  open->why,
                  own && open->is_written() ? open->files : std::vector<TarFile>(),
                  open->taken,
                  open->is_lasting};
  if (own && !excerpt.open->claim_of(node)) excerpt.open->claims.push_back(*own);
  return excerpt;
}

std::span<const ShareClaim> FlushState::writers() const {
  if (!open) return {};
  return std::span(open->claims)
      .first(std::min<size_t>(open->claims.size(), terms.value_or(FlushTerms()).width));
}

bool FlushState::owes() const {
  const bool has_had_only_try = unflushed && failure && failure->id == unflushed->id &&
                                failure->occasion == Occasion::kOnlyTry;
  return open || (!given_up_by && (must_flush_rejection() || (unflushed && !has_had_only_try)));
}

bool FlushState::may_replace_flush() const {
  return open && !open->is_written() && unflushed && unflushed->id != open->commit.id;
}

std::optional<int64_t> FlushState::rejected_before(Version world) const {
  if (!rejection || rejection->world >= world) return std::nullopt;
  const Version last = std::max(flushed, unflushed.value_or(KeptCommit()).id).version;
  return last > rejection->world ? std::nullopt : rejection->from;
}

bool FlushState::has_rejected_too_often() const {
  return terms && rejections >= terms->max_rejections;
}

bool FlushState::can_go_back() const { return !trial && current && has_one_before(*current, list); }

// The list must depend only on what can't change while the flush is open, since the index and the
// log must agree. So a suspect goes with the flush of a commit that is beyond it.
std::vector<Flushed> FlushState::list_after_flush(const std::string& manifest) const {
  PSET_ASSERT(open.has_value());
  if (open->is_of_rejection()) {
    std::vector<Flushed> next = list;
    std::erase_if(next,
                  [&](const Flushed& one) { return rejection && one.number >= rejection->from; });
    return next;
  }
  const int64_t number = open->commit.id.number;
  std::vector<Flushed> next{{open->folder, number, open->commit.ranks, manifest}};
  const FlushTerms limits = terms.value_or(FlushTerms());
  const bool counts_suspect = limits.is_keep_strict && trial && number <= trial->suspect.number;
  uint32_t room = limits.keep - (counts_suspect ? 2 : 1);
  for (const Flushed& one : list) {
    if (is_suspect(*this, one)) {
      if (number <= one.number) next.push_back(one);
    } else if (room > 0) {
      next.push_back(one);
      --room;
    }
  }
  return next;
}

std::vector<Flushed> FlushState::list_after_resume() const {
  PSET_ASSERT(resume.has_value());
  const FlushTerms& limits = resume->chosen.terms;
  std::vector<Flushed> next;
  for (uint32_t position = 0; position < resume->chosen.list.size(); ++position) {
    const Flushed& one = resume->chosen.list[position];
    const bool has_room = !limits.is_keep_strict || next.size() < limits.keep;
    const bool is_given_up =
        position < resume->position && std::ranges::count(resume->unreadable, position) == 0;
    if (position == resume->position || is_suspect(*this, one) || (has_room && !is_given_up))
      next.push_back(one);
  }
  return next;
}

Result<bool> FlushState::has_flushed(CheckpointId id, uint64_t since) const {
  if (flushed >= id) return true;
  if (failure && failure->serial > since && failure->id >= id) {
    return fail(PSET_SYSTEM_ERROR, "checkpoint {} could not be flushed: {}", failure->id.number,
                failure->why);
  }
  if (unflushed || open) return false;
  return fail(PSET_NOT_FOUND, "checkpoint {} was given up before it was flushed", id.number);
}

std::optional<End> FlushState::loss() const {
  if (is_rejecting) return End{kResultsLost, "the disk still has checkpoints that were rejected"};
  if (!unflushed) return std::nullopt;
  std::string reason = fmt::format("checkpoint {} has not reached the disk", unflushed->id.number);
  if (failure) reason += ": " + failure->why;
  reason.resize(std::min(reason.size(), kMaxReasonBytes));
  return End{kResultsLost, reason};
}

bool has_one_before(int64_t number, const std::vector<Flushed>& list) {
  const auto found = std::ranges::find_if(
      list, [&](const Flushed& one) { return one.number < number || one.is_packed(); });
  return found != list.end() && found->number < number;
}

std::string to_string(const IndexName& name) {
  return fmt::format("{}.{}.{}", name.run, name.version.value, name.serial);
}

}  // namespace pset
