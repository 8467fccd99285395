// pset kept, pset flush, pset reject, pset unpack and pset pack
#include <thread>

#include "cli/commands.hpp"
#include "cli/commands/flush_now.hpp"
#include "cli/daemons.hpp"
#include "cli/observer.hpp"
#include "cli/run/flush_flags.hpp"
#include "cli/world_list.hpp"
#include "flush/helper_process.hpp"

namespace pset::cli {
namespace {

flush::Findings work_in(const std::string& folder, flush::Task task) {
  const Result<flush::Findings> found =
      flush::HelperProcess(flush_helper(), {absolute_folder(folder), std::move(task)}).finish();
  if (found) return *found;
  const Error& error = found.error();
  throw Failure(error.status, "{}: {}{}", folder, error.message,
                error.message == "it has no index" ? "; give DIR/WORLD, for --flush DIR" : "");
}

Json json_of_list(const std::vector<Flushed>& list) {
  Json rows = Json::array();
  for (const Flushed& one : list)
    rows.push_back({{"number", one.number}, {"ranks", one.ranks}, {"folder", one.folder}});
  return rows;
}

std::string render_kept(const Json& kept) {
  std::string text;
  const auto add = [&](std::string_view label, const std::string& value) {
    text += fmt::format("{:11}{}\n", label, value);
  };
  if (kept.contains("committed")) {
    add("committed", text_of(kept["committed"]));
    add("flushed", text_of(kept["flushed"]));
    if (const Json& open = kept["flushing"]; !open.is_null()) {
      add("flushing", fmt::format("{}, with {} of {} ranks written", text_of(open["number"]),
                                  text_of(open["written"]), text_of(open["ranks"])));
    }
    if (!kept["failure"].is_null()) add("failure", text_of(kept["failure"]));
  }
  const Json& rows = kept["on_disk"];
  if (rows.empty()) return text + "no checkpoint is on disk\n";
  std::vector<std::string> keys{"number", "ranks", "folder"};
  if (rows[0].contains("state")) keys.emplace_back("state");
  return text + (text.empty() ? "" : "\n") + table(rows, keys);
}

// Unless the job has ended, the status is no older than this call.
admin::Status fresh_worlds(const Daemon& daemon) {
  if (!daemon.status.ended && !daemon.status.ending) std::ignore = Observer(daemon).latest();
  return must(admin::call(daemon.dir, admin::GetStatus{.worlds = true}));
}

// The same for the world that the user has named. `world` becomes the name by which to ask again,
// which is empty if none is declared.
admin::Status fresh_status(const Daemon& daemon, std::string& world) {
  const admin::Status all = fresh_worlds(daemon);
  if (!world.empty()) std::ignore = world_in(all, world);
  if (world.empty() && all.declares_worlds) {
    if (all.worlds.size() != 1)
      throw Failure(PSET_BAD_ARGUMENT, "name one of the job's worlds; see pset worlds");
    world = all.worlds[0].name();
  }
  if (!all.declares_worlds) world.clear();
  return must(admin::call(daemon.dir, admin::GetStatus{.world = world}));
}

// For the commands that can also work on a folder, which is all that is left of an ended job.
Daemon find_job_or_name_folder(const Context& context) try {
  return find_job(context.dir);
} catch (const Failure& failure) {
  if (failure.status() != PSET_UNREACHABLE) throw;
  throw Failure(PSET_UNREACHABLE, "{}; without a job, give --in DIR/WORLD, for --flush DIR",
                failure.what());
}

struct KeptOptions {
  std::string world;
  std::string in;
  bool verify = false;
};

int list_folder(const Context& context, const KeptOptions& options) {
  const flush::Findings found = work_in(options.in, flush::Inspect{options.verify});
  Json rows = json_of_list(found.list);
  for (size_t at = 0; at < found.damage.size(); ++at)
    rows[at]["state"] = found.damage[at].empty() ? "sound" : found.damage[at];
  context.out.print({{"on_disk", rows}}, render_kept);
  return std::ranges::all_of(found.damage, &std::string::empty) ? kExitOk : kExitFailure;
}

int kept(const Context& context, const KeptOptions& options) {
  if (!options.in.empty()) return list_folder(context, options);
  std::string world = options.world;
  const admin::Status status = fresh_status(find_job_or_name_folder(context), world);
  const FlushState& disk = status.flush;
  Json result{{"committed", nullptr},
              {"flushed", nullptr},
              {"flushing", nullptr},
              {"failure", nullptr},
              {"on_disk", json_of_list(disk.list)}};
  if (status.in_memory && status.in_memory->fate == MemoryCheckpoint::Fate::kCommitted) {
    result["committed"] = status.in_memory->id.number;
  } else if (disk.current && !disk.is_rejecting && !disk.unflushed) {
    result["committed"] = *disk.current;
  }
  if (!disk.list.empty()) result["flushed"] = disk.list[0].number;
  if (disk.open) {
    result["flushing"] = {{"number", disk.open->commit.id.number},
                          {"ranks", disk.open->commit.ranks},
                          {"written", disk.open->written.count()}};
  }
  if (disk.failure) result["failure"] = disk.failure->why;
  context.out.print(result, render_kept);
  return kExitOk;
}

void require_flush(const FlushState& disk, const std::string& world) {
  if (disk.terms) return;
  if (!world.empty()) throw Failure(PSET_CONFLICT, "{} has not started with --flush", world);
  throw Failure(PSET_CONFLICT, "no world of this job has started with --flush");
}

// A command that waits goes on through an election, and ends with the job.
admin::Status next_status(const Daemon& daemon, const std::string& world,
                          const admin::Status& last) {
  if (last.ended) throw Failure(PSET_ENDED, "the job has ended; see pset kept --in");
  std::this_thread::sleep_for(kPollInterval);
  return must(admin::call(daemon.dir, admin::GetStatus{.world = world}));
}

struct FlushOptions {
  std::string world;
};

// What a world has given up at its end is left out.
int flush_all(const Context& context, const Daemon& daemon, const admin::Status& all) {
  if (std::ranges::none_of(all.worlds, [](const auto& one) { return one.flush.terms.has_value(); }))
    require_flush({}, "");
  std::vector<std::string> names;
  for (const WorldRecord& world : all.worlds) {
    if (world.flush.owes() || (world.flush.unflushed && !world.end)) names.push_back(world.name());
  }
  flush_last_commits(daemon, names);
  context.out.say({{"worlds", names}}, "every world's last checkpoint is on disk");
  return kExitOk;
}

int flush_now(const Context& context, const FlushOptions& options) {
  const Daemon daemon = find_job(context.dir);
  std::string world = options.world;
  if (world.empty() && daemon.status.declares_worlds) {
    const admin::Status all = fresh_worlds(daemon);
    if (all.worlds.size() != 1) return flush_all(context, daemon, all);
  }
  require_flush(fresh_status(daemon, world).flush, world);
  flush_last_commits(daemon, {world});
  const admin::Status status = must(admin::call(daemon.dir, admin::GetStatus{.world = world}));
  if (status.flush.list.empty() || status.flush.is_rejecting)
    throw Failure(PSET_CONFLICT, "no checkpoint is committed");
  const int64_t number = status.flush.list[0].number;
  context.out.say({{"flushed", number}}, fmt::format("checkpoint {} is on disk", number));
  return kExitOk;
}

struct RejectOptions {
  std::string world;
  std::string in;
  std::optional<int64_t> from;
  bool starts_over = false;
  std::string reason;
};

bool has_gone_back(const admin::Status& status, Version from) {
  const std::optional<Resume>& resume = status.flush.resume;
  const bool has_memory =
      status.in_memory && status.in_memory->fate == MemoryCheckpoint::Fate::kCommitted;
  return status.world.set.version > from &&
         (has_memory || (resume && resume->is_done && resume->chosen.world > from));
}

// Gives the number from which the world goes on.
std::optional<int64_t> reject_in_job(const Context& context, const RejectOptions& options) {
  const Daemon daemon = find_job_or_name_folder(context);
  std::string world = options.world;
  admin::Status status = fresh_status(daemon, world);
  require_flush(status.flush, world);
  const Rejection rejection{status.world.set.version, options.from, options.starts_over, false,
                            options.reason};
  const FlushNote note{.what = rejection, .world = world};
  status = must(call_patiently(daemon.dir, admin::Submit{.action = note, .world = world}));
  // Until the world has gone back, another rejection would pass for a repeat of this one.
  for (; status.flush.is_rejecting || !has_gone_back(status, rejection.world);
       status = next_status(daemon, world, status)) {
    const bool has_world_ended = !world.empty() && status.worlds.at(0).end;
    if ((has_world_ended || status.ended || status.ending) && !status.flush.is_rejecting) break;
    if (has_world_ended && !status.flush.owes())
      throw Failure(PSET_ENDED, "{} has ended; see pset reject --in", world);
  }
  const std::optional<Resume>& resume = status.flush.resume;
  if (!resume || resume->chosen.world <= rejection.world) return status.flush.current;
  return resume->candidate() ? std::optional(resume->candidate()->number) : std::nullopt;
}

int reject(const Context& context, const RejectOptions& options) {
  std::optional<int64_t> left;
  if (options.in.empty()) {
    left = reject_in_job(context, options);
  } else {
    const auto list =
        work_in(options.in, flush::RejectOnDisk{options.from, options.starts_over}).list;
    if (!list.empty()) left = list[0].number;
  }
  context.out.say({{"resumes_from", left ? Json(*left) : Json()}},
                  left ? fmt::format("the world goes on from checkpoint {}", *left)
                       : "the world starts from the beginning");
  return kExitOk;
}

struct UnpackOptions {
  std::string in;
  std::string ranks;
  flush::Unpack task;
};

int unpack(const Context& context, const UnpackOptions& options) {
  flush::Unpack task = options.task;
  if (!options.ranks.empty()) task.ranks = must(parse_ranges(options.ranks));
  task.to = absolute_folder(task.to);
  const int64_t number = work_in(options.in, task).list.at(0).number;
  context.out.say({{"unpacked", number}},
                  fmt::format("checkpoint {} is in {}", number, options.task.to));
  return kExitOk;
}

struct PackOptions {
  std::string in;
  flush::Pack task;
};

int pack(const Context& context, const PackOptions& options) {
  if (options.task.number == PSET_NO_VALUE)
    throw Failure(PSET_BAD_ARGUMENT, "{} can't be a checkpoint's number", options.task.number);
  const Flushed made = work_in(options.in, options.task).list.at(0);
  context.out.say({{"packed", made.number}, {"ranks", made.ranks}},
                  fmt::format("checkpoint {} is in {}, with ranks {}", made.number, options.in,
                              format_ranges({{0, made.ranks}})));
  return kExitOk;
}

CLI::Option* add_folder(CLI::App& app, const std::string& flag, std::string& path,
                        const std::string& help) {
  return app.add_option(flag, path, help)->type_name("FOLDER")->check(refuse_empty);
}

CLI::Option* add_in(CLI::App& app, std::string& path) {
  return add_folder(app, "--in", path, "A world's folder on disk: DIR/WORLD, for --flush DIR");
}

CLI::Option* add_world(CLI::App& app, std::string& name) {
  return app.add_option("world", name, "Its name, if the job has several")->check(refuse_empty);
}

}  // namespace

void add_kept(Commands& commands) {
  auto listing = commands.add("kept", "Show the committed checkpoint and the flushed ones", kept);
  CLI::Option* in = add_in(listing.app, listing.options.in);
  add_world(listing.app, listing.options.world)->excludes(in);
  listing.app.add_flag("--verify", listing.options.verify, "Read and check every byte")->needs(in);

  auto flushing =
      commands.add("flush", "Flush the last committed checkpoint now, and wait for it", flush_now);
  add_world(flushing.app, flushing.options.world)->description("Its name [all worlds]");

  auto rejecting =
      commands.add("reject", "Give up checkpoints, and go back to an earlier one", reject);
  in = add_in(rejecting.app, rejecting.options.in);
  add_world(rejecting.app, rejecting.options.world)->excludes(in);
  rejecting.app.add_option("--from", rejecting.options.from, "The first to give up [the last]");
  rejecting.app.add_flag("--start-over", rejecting.options.starts_over, "Even if none is left");
  rejecting.app.add_option("--reason", rejecting.options.reason, "For the log")->excludes(in);

  auto unpacking = commands.add("unpack", "Copy a flushed checkpoint out as plain files", unpack);
  add_in(unpacking.app, unpacking.options.in)->required();
  add_folder(unpacking.app, "--to", unpacking.options.task.to, "A new folder, for RANK/FILES")
      ->required();
  unpacking.app.add_option("--number", unpacking.options.task.number, "Which one [the newest]");
  unpacking.app.add_option("--ranks", unpacking.options.ranks, "Only these, such as 0-15")
      ->type_name("RANKS")
      ->check(refuse_empty);
  unpacking.app.add_flag("--flat", unpacking.options.task.flat,
                         "Put all ranks' files in the one folder");

  auto packing = commands.add("pack", "Make plain files the checkpoint to resume from", pack);
  add_in(packing.app, packing.options.in)->required();
  add_folder(packing.app, "--from", packing.options.task.from, "It has RANK/FILES for every rank")
      ->required();
  packing.app.add_option("--number", packing.options.task.number, "What ranks get as $PSET_KEPT")
      ->required();
}

}  // namespace pset::cli
