#include "machines/part.hpp"

#include <set>

#include "history/journal.hpp"
#include "machines/logbook.hpp"

namespace pset::drill {
namespace {

void retime(History& history, const Clock& clock) {
  const auto convert = [&](auto&... times) {
    ((times = times == Nanos{} || times == kForever ? times : clock.to_common(times)), ...);
  };
  convert(history.job.launched, history.job.daemons_up, history.job.ready);
  for (Fault& one : history.faults) convert(one.from, one.sure_from, one.sure_until, one.until);
  for (Strike& strike : history.strikes) convert(strike.began, strike.time);
  for (Proposal& proposal : history.proposals) convert(proposal.time);
  for (Sample& sample : history.samples) convert(sample.time);
  for (Crash& crash : history.crashes) convert(crash.time);
  for (Call& call : history.calls) {
    convert(call.begin, call.end);
    call.begin -= call.begin % kTick;
    call.end += kTick - call.end % kTick;
  }
}

// Keeps one of those with each key: one that has a list, if any has.
template <class Seen, class Key, class HasList>
void keep_one_of_each(std::vector<Seen>& all, Key key, HasList has_list) {
  std::ranges::sort(all, {},
                    [&](const Seen& seen) { return std::pair(key(seen), !has_list(seen)); });
  const auto same = [&](const Seen& one, const Seen& other) { return key(one) == key(other); };
  all.erase(std::unique(all.begin(), all.end(), same), all.end());
}

void thin_out(History& history, bool lists_members) {
  keep_one_of_each(
      history.sets,
      [](const SetSeen& seen) {
        return std::tuple(seen.set, seen.version, seen.epoch, seen.digest);
      },
      [](const SetSeen& seen) { return seen.listed; });
  keep_one_of_each(
      history.views, [](const ViewSeen& seen) { return std::pair(seen.epoch, seen.digest); },
      [](const ViewSeen& seen) { return !seen.versions.empty(); });
  if (lists_members) return;
  for (SetSeen& seen : history.sets)
    seen = {seen.slot, seen.set, seen.version, seen.epoch, seen.digest};
  for (ViewSeen& seen : history.views) seen.versions.clear();
}

Result<Sitting> gather_sitting(const std::filesystem::path& folder, const Logbook& logbook) {
  const Clock clock = logbook.clock();
  Sitting sitting{clock.to_common(logbook.began), clock.to_common(logbook.alive), logbook.is_late,
                  logbook.finished, clock.error(logbook.began, logbook.alive)};
  sitting.has_empty_disks = logbook.has_empty_disks;
  return read_journals(folder / "journals", sitting.history)
      .and_then([&] { return sitting.history.arrange(); })
      .map([&] {
        retime(sitting.history, clock);
        thin_out(sitting.history, logbook.lists_members);
        return std::move(sitting);
      });
}

}  // namespace

Result<Part> gather_part(const std::filesystem::path& records) {
  Part part;
  for (size_t number = 0; std::filesystem::exists(records / std::to_string(number)); ++number) {
    const std::filesystem::path folder = records / std::to_string(number);
    if (!std::filesystem::exists(folder / Logbook::kFileName)) continue;
    const Mapping file = Mapping::open(folder / Logbook::kFileName);
    if (file.size() != sizeof(Logbook))
      return fail(PSET_BAD_ARGUMENT, "{} is damaged", folder.string());
    const Logbook& logbook = *file.at<Logbook>(0);
    if (logbook.alive.load() == logbook.began) continue;  // it started nothing
    auto sitting = gather_sitting(folder, logbook);
    if (!sitting) return tl::unexpected(sitting.error());
    part = {logbook.run,   logbook.machine, logbook.machines,        logbook.occurrences,
            logbook.start, logbook.end,     std::move(part.sittings)};
    part.sittings.push_back(std::move(*sitting));
  }
  if (part.sittings.empty()) return fail(PSET_BAD_ARGUMENT, "{} holds no record", records.string());
  return part;
}

}  // namespace pset::drill
