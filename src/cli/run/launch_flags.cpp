#include "cli/run/launch_flags.hpp"

#include <uv.h>

#include <algorithm>
#include <map>

#include "base/duration.hpp"
#include "base/option_values.hpp"
#include "cli/commands.hpp"
#include "cli/run/child.hpp"
#include "cli/words.hpp"
#include "launch/environment/linked_libraries.hpp"
#include "launch/environment/mpi_settings.hpp"
#include "launch/stdio/input_recording.hpp"
#include "os/spawn.hpp"

namespace pset::cli {
namespace {

// Each set's are in rising order.
using RanksBySet = std::map<std::string, Runs>;

RanksBySet ranks_by_set(const Layout& layout) {
  RanksBySet sets;
  for (const LayoutSet& set : layout.sets) {
    std::vector<uint32_t> ranks = expand(set.ranks);
    for (const std::string& parent : set.parents) {
      for_each_number(sets[parent], [&](uint32_t rank) { ranks.push_back(rank); });
    }
    if (!std::ranges::is_sorted(ranks)) std::ranges::sort(ranks);
    ranks.erase(std::unique(ranks.begin(), ranks.end()), ranks.end());
    sets[set.name] = to_runs(ranks);
  }
  return sets;
}

Runs without(const Runs& ranks, const Runs& others) {
  std::vector<uint32_t> left;
  std::ranges::set_difference(expand(ranks), expand(others), std::back_inserter(left));
  return to_runs(left);
}

std::string widest_set(const Layout& layout, const RanksBySet& sets) {
  std::vector<bool> named(named_ranks(layout));
  for (const LayoutSet& set : layout.sets) {
    for_each_number(set.ranks, [&](uint32_t rank) { named[rank] = true; });
  }
  const uint64_t count = std::count(named.begin(), named.end(), true);
  for (auto set = layout.sets.rbegin(); set != layout.sets.rend(); ++set) {
    if (length(sets.at(set->name)) == count) return set->name;
  }
  throw Failure(PSET_BAD_ARGUMENT,
                "no set of the layout holds every rank, to be MPI_COMM_WORLD; add a union, or "
                "choose a set with --set");
}

// A set that the layout does not name may be published later, but then the world's set is too.
void check_programs(const std::string& world, const std::vector<launch::Program>& programs,
                    const launch::Plan& plan, const RanksBySet& sets) {
  if (!sets.contains(world)) return;
  Runs left = sets.at(world);
  for (const launch::Program& program : programs) {
    if (program.set.empty()) return;
    if (!sets.contains(program.set)) throw unknown_name("set", program.set, plan.layout_sets);
    left = without(left, sets.at(program.set));
  }
  if (left.empty()) return;
  throw Failure(PSET_BAD_ARGUMENT, "there is no program for the layout's ranks {}",
                format_ranges(left));
}

// A loss in such a set gives its other members new ranks in it, and so costs the checkpoint.
void check_no_set_shrinks(const std::string& world, const Layout& layout, const RanksBySet& sets) {
  if (!sets.contains(world)) return;
  for (const LayoutSet& set : layout.sets) {
    const Runs& ranks = sets.at(set.name);
    if (set.repair != PSET_REPAIR_SHRINK || !set.parents.empty() ||
        length(without(ranks, sets.at(world))) == length(ranks)) {
      continue;
    }
    throw Failure(PSET_BAD_ARGUMENT,
                  "--keep can't restore a checkpoint once {0} has shrunk, since {0} has ranks of "
                  "the world; give it on_failure = \"replace\"",
                  set.name);
  }
}

std::set<std::string> sets_that_span_worlds(const Layout& layout, const RanksBySet& sets) {
  std::vector<const WorldTerms*> world_of(named_ranks(layout));
  for (const WorldTerms& world : layout.worlds)
    for_each_number(sets.at(world.set), [&](uint32_t rank) { world_of[rank] = &world; });
  std::set<std::string> spanning;
  for (const auto& [name, ranks] : sets) {
    std::set<const WorldTerms*> worlds;
    for_each_number(ranks, [&](uint32_t rank) { worlds.insert(world_of[rank]); });
    if (worlds.size() > 1) spanning.insert(name);
  }
  return spanning;
}

// A world whose --program is misspelt would run the command after -- in its place.
void check_program_names(const std::vector<launch::Program>& programs, const Layout& layout) {
  std::set<std::string> known(layout.programs.begin(), layout.programs.end());
  for (const LayoutSet& set : layout.sets) known.insert(set.name);
  for (const WorldTerms& world : layout.worlds) known.insert({world.group, world.program});
  for (const auto& [world, ranks] : layout.finished)
    known.insert({world.set, world.group, world.program});
  known.erase("");
  for (const launch::Program& program : programs) {
    if (program.set.empty() || known.contains(program.set)) continue;
    throw Failure(
        PSET_BAD_ARGUMENT,
        "--program: {}. If only pset start uses that name, put programs = [{:?}] at the "
        "top of the layout",
        unknown_name("set or program", program.set, std::vector(known.begin(), known.end())).what(),
        program.set);
  }
}

void plan_worlds(launch::Plan& plan, const Layout& layout, const RanksBySet& sets,
                 uint64_t keep_bytes) {
  if (plan.in_place) {
    throw Failure(PSET_BAD_ARGUMENT,
                  "a program that is linked to the MPI library runs as its job's only world, so "
                  "its layout can't have [[world]]");
  }
  plan.many_worlds = true;
  plan.spanning_sets = sets_that_span_worlds(layout, sets);
  for (const WorldTerms& world : layout.worlds) {
    for (const launch::Program& program : plan.programs) {
      const auto part = sets.find(program.set);
      if (part == sets.end() ||
          length(without(part->second, sets.at(world.set))) == length(part->second))
        continue;
      plan.parts_of_worlds[world.set].insert(program.set);
      // For a world that is started like the whole group, which one copy's own command is not for.
      if (!world.group.empty() && program.set != world.set)
        plan.parts_of_worlds[world.group].insert(program.set);
    }
    const std::vector<launch::Program> programs = plan.programs_for(world);
    if (programs.empty() && !world.program.empty()) {
      throw Failure(PSET_BAD_ARGUMENT, "the world {} needs --program {}=COMMAND", world.set,
                    world.program);
    }
    if (programs.empty()) {
      throw Failure(PSET_BAD_ARGUMENT, "the world {} names no program, so give a command after --",
                    world.set);
    }
    check_programs(world.set, programs, plan, sets);
    if (world.limits.keep.value_or(keep_bytes) != 0) check_no_set_shrinks(world.set, layout, sets);
  }
  check_program_names(plan.programs, layout);
}

bool is_linked_to_library(const launch::Program& program) {
  return launch::find_program(program.file).map(launch::has_library_note).value_or(false);
}

// Empty in a build without PMIx, where Open MPI would abort with words that don't name the cause.
std::filesystem::path pmix_helper_for(const launch::Plan& plan) {
  std::filesystem::path helper = program_beside_us("pset-pmix");
  if (exists(helper)) return helper;
  if (!plan.in_place && std::ranges::none_of(plan.programs, launch::is_linked_to_open_mpi))
    return {};
  throw Failure(PSET_BAD_ARGUMENT, "an Open MPI program needs {}; build pset with -DPSET_PMIX=ON",
                helper.string());
}

// Turns "16M" into its number of bytes. Returns why it can't, or nothing.
std::string to_bytes(std::string& size) {
  const Result<uint64_t> bytes = parse_size(size);
  if (!bytes) return bytes.error().message;
  size = std::to_string(*bytes);
  return "";
}

launch::Program parse_program(const std::string& text) {
  const size_t mark = text.find('=');
  if (mark == std::string::npos || text.find_first_not_of(' ', mark + 1) == std::string::npos) {
    throw Failure(PSET_BAD_ARGUMENT, "--program takes SET=COMMAND, not {:?}", text);
  }
  must(check_name(text.substr(0, mark)));
  const std::string command = text.substr(mark + 1);
  return {text.substr(0, mark),
          {launch::users_shell(), "-c", command},
          command.substr(0, command.find(' '))};
}

}  // namespace

void LaunchFlags::add_wrapper_flags(CLI::App& app) {
  add_duration(app, "--linger", linger, "How long what a rank leaves running may go on");
  app.add_flag("--warn-wrapper", warn_wrapper,
               "Pass SIGUSR1 and its like to a rank's wrapper, not to its program");
  app.add_flag("--trust-wrapper", trust_wrapper,
               "Take a wrapper's status where pset can't see how its program ended");
  app.add_option_function<std::string>(
         "--wrapper",
         [this](const std::string& mode) {
           trust_wrapper = mode != "inspect";
           preloads = mode != "off";
         },
         "trust is --trust-wrapper, and off also preloads no library [inspect]")
      ->check(CLI::IsMember({"inspect", "trust", "off"}))
      ->excludes("--trust-wrapper");
}

std::vector<CLI::Option*> LaunchFlags::add_flags(CLI::App& app, const std::string& default_slots) {
  add_wrapper_flags(app);
  std::vector<CLI::Option*> options{
      app.add_option("--slots", slots, fmt::format("Ranks that a node can run [{}]", default_slots))
          ->check(CLI::Range(1U, launch::kMaxSlots)),
      app.add_option("--set", set, "MPI_COMM_WORLD [the layout's last set that holds every rank]")
          ->type_name("NAME"),
      app.add_option(
             "--program", programs,
             "A shell command for a set's ranks, or for the worlds that name it; may be repeated")
          ->type_name("SET=COMMAND")
          ->allow_extra_args(false),
      app.add_option("--keep", keep_bytes,
                     "Keep checkpoints in memory, of up to this size for each rank, such as 16M")
          ->transform(CLI::Validator(to_bytes, ""))
          ->type_name("SIZE"),
      app.add_option("--wrapped", wrapped, "The MPI program, if a script or a tool starts it")
          ->type_name("FILE"),
      app.add_flag("--label", label, "Begin each line of output with its rank"),
      app.add_flag(
          "--start-early", start_early,
          "After a node's loss, let ranks run up to MPI_Init while old ones may still run"),
      app.add_option("--max-crashes", max_crashes, "Crashes without progress that end the job")
          ->check(CLI::Range(1U, 1'000'000U))
          ->capture_default_str(),
      add_duration(app, "--init-limit", init_limit,
                   "How long a static MPI program may take to reach MPI_Init; 0 for ever")};
  std::ranges::copy(paths.add_to(app), std::back_inserter(options));
  std::ranges::copy(flush.add_to(app), std::back_inserter(options));
  std::ranges::copy(unattended.add_to(app), std::back_inserter(options));
  std::ranges::copy(binding.add_to(app), std::back_inserter(options));
  return options;
}

std::vector<std::string> LaunchFlags::words() const {
  std::vector<std::string> words{"--slots",       std::to_string(slots),
                                 "--max-crashes", std::to_string(max_crashes),
                                 "--init-limit",  format_duration(init_limit)};
  // The launchers that one process starts share its input and output.
  static const Descriptor shared = must(launch::record_input());
  words.push_back("--shared-file=" + launch::path_of(shared));
  if (keep_bytes != 0) words.push_back(fmt::format("--keep={}", keep_bytes));
  if (!set.empty()) words.push_back("--set=" + set);
  for (const std::string& program : programs) words.push_back("--program=" + program);
  words.push_back("--linger=" + format_duration(linger));
  if (warn_wrapper) words.emplace_back("--warn-wrapper");
  if (trust_wrapper) words.emplace_back(preloads ? "--trust-wrapper" : "--wrapper=off");
  if (!wrapped.empty()) words.push_back("--wrapped=" + wrapped);
  if (label) words.emplace_back("--label");
  if (start_early) words.emplace_back("--start-early");
  std::ranges::copy(paths.words(), std::back_inserter(words));
  std::ranges::copy(flush.words(), std::back_inserter(words));
  std::ranges::copy(unattended.words(), std::back_inserter(words));
  std::ranges::copy(binding.words(), std::back_inserter(words));
  return words;
}

std::vector<launch::Program> LaunchFlags::all_programs(const std::vector<std::string>& program,
                                                       bool many_worlds) const {
  std::vector<launch::Program> all;
  for (const std::string& text : programs) {
    launch::Program next = parse_program(text);
    if (std::ranges::count(all, next.set, &launch::Program::set) > 0) {
      throw Failure(PSET_BAD_ARGUMENT, "--program names {} twice", next.set);
    }
    all.push_back(std::move(next));
  }
  if (!program.empty()) {
    must(launch::find_program(program[0]));
    all.push_back({"", program, program[0]});
  }
  if (all.empty()) throw Failure(PSET_BAD_ARGUMENT, "give a program after --, or --program");
  for (launch::Program& one : all) {
    paths.anchor(one);
    if (!wrapped.empty() && (!many_worlds || one.set.empty()))
      one.file = must(launch::find_program(wrapped));
  }
  if (all.size() > 1 && std::ranges::any_of(all, is_linked_to_library)) {
    throw Failure(PSET_BAD_ARGUMENT,
                  "the MPI library needs one program for all ranks, since a spare starts before it "
                  "has a set");
  }
  unattended.check(is_linked_to_library(all[0]));
  binding.check();
  return all;
}

launch::Plan LaunchFlags::plan(const Layout& layout,
                               const std::vector<std::string>& program) const {
  const RanksBySet sets = ranks_by_set(layout);
  const bool many_worlds = layout.declares_worlds();
  if (many_worlds && !set.empty())
    throw Failure(PSET_BAD_ARGUMENT, "--set is for a layout that has no [[world]]");
  if (many_worlds && !wrapped.empty() && program.empty())
    throw Failure(PSET_BAD_ARGUMENT, "with [[world]], --wrapped is for the command after --");
  launch::Plan plan{.set = set.empty() && !many_worlds ? widest_set(layout, sets) : set,
                    .layout_ranks = named_ranks(layout),
                    .slots = slots,
                    .programs = all_programs(program, many_worlds),
                    .label = label,
                    .policy = {.max_crashes = max_crashes, .starts_early = start_early},
                    .init_limit = init_limit,
                    .linger = linger,
                    .is_wrapped = !wrapped.empty(),
                    .warn_wrapper = warn_wrapper,
                    .trust_wrapper = trust_wrapper};
  plan.in_place = is_linked_to_library(plan.programs[0]);
  plan.pmix_helper = pmix_helper_for(plan);
  unattended.fill(plan, layout.worlds);
  plan.files = paths.paths();
  for (const LayoutSet& named : layout.sets) plan.layout_sets.push_back(named.name);
  if (many_worlds) {
    plan_worlds(plan, layout, sets, keep_bytes);
    return plan;
  }
  must(check_name(plan.set));
  check_programs(plan.set, plan.programs, plan, sets);
  if (keep_bytes != 0) check_no_set_shrinks(plan.set, layout, sets);
  return plan;
}

uint32_t core_count() { return uv_available_parallelism(); }

}  // namespace pset::cli
