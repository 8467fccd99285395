// pset ls, pset watch
#include <map>
#include <memory>
#include <thread>

#include "cli/commands.hpp"
#include "cli/commands/empty_watch.hpp"
#include "cli/commands/get.hpp"
#include "cli/daemons.hpp"
#include "cli/history/remote_log.hpp"
#include "cli/observer.hpp"
#include "cli/which_run.hpp"
#include "cli/words.hpp"
#include "local/end_note.hpp"

namespace pset::cli {
namespace {

int ls(const Context& context, const NoOptions& /*options*/) {
  Observer observer(find_job(context.dir));
  const ViewHandle view = observer.latest();
  context.out.print({{"epoch", pset_view_epoch(view.get())}, {"sets", summaries_of(*view)}},
                    [](const Json& result) { return table_of_sets(result["sets"]); });
  return kExitOk;
}

struct WatchOptions {
  std::vector<std::string> names;
  uint64_t count = UINT64_MAX;
  Duration patience = std::chrono::seconds(30);
};

// Tells how each view differs from the one before.
class Changes {
 public:
  explicit Changes(std::vector<std::string> wanted) : wanted_(std::move(wanted)) {}

  Json next(const pset_view& view, uint64_t skipped) {
    Json change{{"epoch", pset_view_epoch(&view)},
                {"skipped", skipped},
                {"sets", Json::array()},
                {"deleted", Json::array()}};
    std::erase_if(sets_, [&](const auto& known) {
      const bool gone = pset_view_version(&view, known.first.c_str()) == 0;
      if (gone) change["deleted"].push_back(known.first);
      return gone;
    });
    for (const std::string& name : wanted_.empty() ? names_in(view) : wanted_) {
      const uint64_t version = pset_view_version(&view, name.c_str());
      if (version == 0) continue;
      SetHandle& known = sets_[name];
      if (known && pset_set_version(known.get()) == version) continue;
      const SetHandle before = std::exchange(known, set_in(view, name));
      Json& summary = change["sets"].emplace_back(summary_of(*known));
      summary["changed"] = before ? changed_ranks(*before, *known) : "";
    }
    return change;
  }

 private:
  static std::string changed_ranks(const pset_set& from, const pset_set& to) {
    std::vector<uint32_t> ranks(pset_set_size(&to));
    ranks.resize(pset_set_diff(&from, &to, ranks.data(), ranks.size()));
    return ranges_of(ranks);
  }

  std::vector<std::string> wanted_;  // empty for all
  std::map<std::string, SetHandle> sets_;
};

std::string render_change(const Json& change) {
  const std::string epoch = "epoch " + text_of(change["epoch"]);
  std::string text;
  if (change["skipped"] != 0)
    text += fmt::format("({} skipped)\n", counted(change["skipped"], "epoch"));
  for (const Json& set : change["sets"]) {
    text += fmt::format("{}: {}@{} has {}", epoch, text_of(set["name"]), text_of(set["version"]),
                        counted(set["size"], "rank"));
    for (const char* key : {"changed", "vacant"}) {
      const std::string ranges = abridged(set[key]);
      if (!ranges.empty()) text += fmt::format("; {}: {}", key, ranges);
    }
    text += '\n';
  }
  for (const Json& name : change["deleted"]) {
    text += fmt::format("{}: {} deleted\n", epoch, text_of(name));
  }
  return text;
}

// A name that is not there yet may come, so it gets a warning and no error.
void warn_of_unknown(const pset_view& view, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (pset_view_version(&view, name.c_str()) != 0) continue;
    progress(fmt::format("so far, {}", unknown_name("set", name, names_in(view)).what()));
  }
}

// Ends a wait for news that can no longer come: the daemon has gone, or most of the others have.
class Patience {
 public:
  static constexpr std::chrono::milliseconds kStep{500};

  // The daemon's status must have the roster.
  Patience(const Daemon& daemon, Duration limit) : dir_(daemon.dir), limit_(limit) {
    follow(daemon.status);
  }

  // As of the last look.
  [[nodiscard]] bool is_daemon_paused() const { return paused_; }

  // Call it about once in each kStep without news. A longer pause counts against nobody.
  void look() {
    const Result<admin::Status> status = admin::call(dir_, admin::GetStatus{}, kQuickAnswer);
    std::optional<Error> lost;
    paused_ = !status && has_daemon(dir_);
    if (status &&
        (status->roster_size != listing_.roster_size || status->seats != listing_.seats)) {
      if (const auto listing = admin::call(dir_, admin::GetStatus{.roster = true}, kQuickAnswer))
        follow(*listing);
    }
    if (!status) lost = paused_ ? others_->look(listing_).lost : status.error();
    if (status && !status->in_touch) lost = others_->look(*status).lost;
    if (status && status->in_touch) {
      remote_.reset();
    } else if ((status || paused_) && others_have_a_quorum()) {
      lost.reset();
    }
    const Time now = current_time();
    const Duration step =
        std::min<Duration>(now - std::exchange(looked_, now), kStep + 2 * kQuickAnswer);
    lost_for_ = lost ? lost_for_ + step : Duration();
    if (lost && lost_for_ >= limit_) throw Failure(*lost);
  }

 private:
  void follow(const admin::Status& listing) {
    listing_ = listing;
    others_ = std::make_unique<EmptyWatch>(dir_, Duration(), kStep);
  }

  // They may have replaced all the nodes that this one knows of.
  bool others_have_a_quorum() try {
    if (!remote_) {
      remote_.emplace(must(find_job_note(dir_)), listing_.job, hosts_in(listing_),
                      listing_.applied);
    }
    std::ignore = remote_->watch(kQuickAnswer);
    return remote_->has_heard_a_quorum();
  } catch (const Failure&) {
    return false;  // this node's address, or the key file, may be back at the next look
  }

  std::filesystem::path dir_;
  Duration limit_;
  admin::Status listing_;  // kept, since a paused daemon can't name the others
  std::unique_ptr<EmptyWatch> others_;
  std::optional<RemoteLog> remote_;
  bool paused_ = false;
  Time looked_ = current_time();
  Duration lost_for_{};
};

// Processes are told of an end with 0 while that is still provisional.
int32_t await_final_status(Observer& observer, Patience& patience, const std::filesystem::path& dir,
                           JobId job) {
  for (;; std::this_thread::sleep_for(kQuickAnswer)) {
    // To wait for a paused daemon would count as this command's own pause.
    const Result<Daemon> daemon =
        patience.is_daemon_paused() ? fail(PSET_TIMED_OUT, "it is paused") : find_daemon(dir);
    const bool same = daemon && daemon->status.job == job;
    if (same && daemon->status.ended) return daemon->status.ended->status;
    if (const std::optional<int32_t> status = observer.final_status()) return *status;
    for (const std::filesystem::path& node : daemon_directories(dir)) {
      if (const std::optional<int32_t> status = read_end_note(node, job)) return *status;
    }
    if (!same && (daemon || daemon.error().status != PSET_TIMED_OUT)) {
      throw Failure(PSET_UNREACHABLE,
                    "the job is ending, but its daemon went before it had a status; see pset wait");
    }
    patience.look();
  }
}

int watch(const Context& context, const WatchOptions& options) {
  for (const std::string& name : options.names) must(check_name(name));
  const auto say_ended = [&](int64_t status) {
    context.out.say({{"ended", status}}, fmt::format("the job has ended with status {}", status));
    return kExitOk;
  };
  const Daemon daemon = find_job(context.dir, {.roster = true});
  if (daemon.status.ended) return say_ended(daemon.status.ended->status);
  Observer observer(daemon);
  Changes changes(options.names);
  Patience patience(daemon, options.patience);
  bool first = true;
  for (uint64_t shown = 0; shown < options.count;) {
    const Observer::Next next = observer.next(Patience::kStep.count());
    if (!next.view && !next.ended) {
      patience.look();
      continue;
    }
    if (next.ended && is_part_of_a_rank(daemon.status.job)) {
      context.out.say({{"ending", *next.ended}}, "the job is ending, and waits for its processes");
      return kExitOk;
    }
    if (next.ended.value_or(0) != 0) return say_ended(*next.ended);
    if (next.ended)
      return say_ended(await_final_status(observer, patience, context.dir, daemon.status.job));
    if (std::exchange(first, false)) warn_of_unknown(*next.view, options.names);
    const Json change = changes.next(*next.view, next.skipped);
    const bool changed = !change["sets"].empty() || !change["deleted"].empty();
    // A set may have come and gone in the epochs that were skipped.
    if (changed || next.skipped != 0) context.out.print(change, render_change);
    if (changed) ++shown;
  }
  return kExitOk;
}

}  // namespace

void add_reads(Commands& commands) {
  commands.add("ls", "List the latest version of every set", ls);

  add_get(commands);

  auto watching = commands.add("watch", "Print each new version, until the job ends", watch);
  watching.app.add_option("names", watching.options.names, "Only these sets");
  watching.app.add_option("--count", watching.options.count, "Stop after this many epochs");
  add_duration(watching.app, "--patience", watching.options.patience,
               "Give up when its daemon, or most others, have been gone for this long");
}

}  // namespace pset::cli
